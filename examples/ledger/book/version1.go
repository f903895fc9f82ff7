//go:build ledger_v1

package book

// Version 1 can only transfer.
const Version, Level = "v1", 1
