// Package book is the ledger's state machine: accounts and transfers in a bbolt file.
package book

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"

	"github.com/afloat-raft/afloat"
)

// Command is what the log holds. Its ID makes it take effect once, however often it is sent.
type Command struct {
	Verb  string `json:"verb"`
	ID    string `json:"id"`
	Entry Entry  `json:"entry,omitzero"`
}

// Entry debits one account, and credits another by as much.
type Entry struct {
	Debit  string `json:"debit"`
	Credit string `json:"credit"`
	Cents  int64  `json:"cents"`
}

// Account has the totals of an account's debits and credits.
type Account struct {
	Debits  int64 `json:"debits"`
	Credits int64 `json:"credits"`
}

const maxNameBytes = 200

// Apply answers each command with the reason for a refusal, or with nothing. The whole batch and its last stamp are
// stored in one transaction, so a crash keeps all of it or none, and it needs only one sync.
func (b *Book) Apply(batch []*afloat.Command) error {
	return b.update(func(r *records) {
		for _, cmd := range batch {
			if refusal := r.apply(cmd); refusal != nil {
				cmd.Result = []byte(refusal.Error())
			}
		}
		r.put(stampKey, batch[len(batch)-1].Stamp)
	})
}

func (r *records) apply(cmd *afloat.Command) error {
	var c Command
	if json.Unmarshal(cmd.Data, &c) != nil || len(c.ID) > maxNameBytes {
		return errors.New("the command is malformed")
	}
	// What a command does depends on the level in the log, never on the version that runs.
	if v, ok := verbs[c.Verb]; ok && cmd.Level >= v.level {
		return v.apply(r, c)
	}
	return errors.New("the command is unknown")
}

// verb is a kind of command, and the application level that it needs.
type verb struct {
	level uint16
	apply func(*records, Command) error
}

// verbs are the commands of version 1. Later versions add theirs.
var verbs = map[string]verb{
	"transfer": {1, func(r *records, c Command) error { return r.post(transferPrefix+c.ID, c.Entry) }},
}

// LevelOf returns the application level that a verb needs, and whether this version knows the verb.
func LevelOf(verb string) (level uint16, known bool) {
	v, known := verbs[verb]
	return v.level, known
}

// post books an entry under a key, unless it is there already. A refusal changes nothing.
func (r *records) post(key string, e Entry) error {
	var earlier Entry
	if r.get(key, &earlier) {
		if earlier != e {
			return errors.New("that id was used for another entry")
		}
		return nil
	}
	if e.Cents <= 0 || e.Debit == e.Credit || max(len(e.Debit), len(e.Credit)) > maxNameBytes {
		return errors.New("an entry needs a positive amount, and two accounts with short names")
	}
	var debited, credited Account
	r.get(accountPrefix+e.Debit, &debited)
	r.get(accountPrefix+e.Credit, &credited)
	if max(debited.Debits, credited.Credits) > math.MaxInt64-e.Cents {
		return errors.New("an account would overflow")
	}
	debited.Debits += e.Cents
	credited.Credits += e.Cents
	r.put(accountPrefix+e.Debit, debited)
	r.put(accountPrefix+e.Credit, credited)
	r.put(key, e)
	return nil
}

// Query answers with every account, by name. It runs concurrently with Apply, in a read transaction.
func (b *Book) Query(context.Context, []byte) ([]byte, error) {
	r, accounts := b.begin(false), map[string]json.RawMessage{}
	defer r.end()
	r.each(accountPrefix, func(key, value []byte) error {
		accounts[string(key[len(accountPrefix):])] = bytes.Clone(value)
		return nil
	})
	if r.err != nil {
		return nil, r.err
	}
	return json.Marshal(accounts)
}
