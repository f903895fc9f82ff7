//go:build !ledger_v1

package book

import "errors"

// Version 2 can also reverse a transfer. This file is all that differs. Version 1
// would not understand the command, so it waits for level 2, which the commit of
// the rollout turns on.
const Version, Level = "v2", 2

func init() { verbs["reverse"] = verb{2, reverse} }

// reverse books a transfer again with its sides exchanged, since a ledger never erases.
func reverse(r *records, c Command) error {
	var e Entry
	if !r.get(transferPrefix+c.ID, &e) {
		return errors.New("there is no such transfer")
	}
	return r.post("reversal/"+c.ID, Entry{Debit: e.Credit, Credit: e.Debit, Cents: e.Cents})
}
