//go:build ledger_v1

package main

// Version 1 can only transfer.
const version, level = "v1", 1
