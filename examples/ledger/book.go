package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	bolt "go.etcd.io/bbolt"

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

// Account has the sums of its two sides.
type Account struct {
	Debits  int64 `json:"debits"`
	Credits int64 `json:"credits"`
}

const maxNameBytes = 200

// book is one group's state machine. It keeps its state in a file of its own, so
// a restart replays only the commands that the file lacks.
type book struct{ db *bolt.DB }

func bookKind(dir string) afloat.Kind {
	path := func(group afloat.GroupID) string { return filepath.Join(dir, fmt.Sprint("book-", group)) }
	return afloat.Kind{
		Name: "ledger", Level: level, ConcurrentQueries: true,
		Open: func(group afloat.GroupID) (afloat.StateMachine, uint64, error) { return openBook(path(group)) },
		Close: func(sm afloat.StateMachine, removed bool) {
			db := sm.(book).db
			if file := db.Path(); db.Close() == nil && removed {
				_ = os.Remove(file) // if it stays, a later replica stops and says so
			}
		},
	}
}

func openBook(path string) (b book, applied uint64, err error) {
	// A large map lets Apply grow the file while a snapshot reads it.
	if b.db, err = bolt.Open(path, 0o600, &bolt.Options{InitialMmapSize: 1 << 30}); err != nil {
		return b, 0, err
	}
	err = b.db.Update(func(tx *bolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(bucketName)
		if err != nil {
			return err
		}
		r := records{bucket: bucket}
		r.get(appliedKey, &applied)
		return r.err
	})
	if err != nil {
		err = errors.Join(err, b.db.Close())
	}
	return b, applied, err
}

// Apply answers each command with the reason for a refusal, or with nothing. The batch's entries,
// both their sides and its last index are one transaction, so a crash keeps all or none, and they share one sync.
func (b book) Apply(batch []*afloat.Command) error {
	return b.db.Update(func(tx *bolt.Tx) error {
		r := recordsOf(tx)
		for _, cmd := range batch {
			if refusal := r.apply(cmd); refusal != nil {
				cmd.Result = []byte(refusal.Error())
			}
		}
		r.put(appliedKey, batch[len(batch)-1].Index)
		return r.err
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

// verb is a kind of command, and the application level that brought it.
type verb struct {
	level uint16
	apply func(*records, Command) error
}

// verbs are those of version 1. Later versions add theirs.
var verbs = map[string]verb{
	"transfer": {1, func(r *records, c Command) error { return r.post(transferPrefix+c.ID, c.Entry) }},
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

// Query answers with every account, by name. It runs beside Apply, in a read transaction.
func (b book) Query(context.Context, []byte) (answer []byte, err error) {
	err = b.db.View(func(tx *bolt.Tx) (err error) {
		answer, err = json.Marshal(recordsOf(tx).under(accountPrefix))
		return err
	})
	return answer, err
}

// Snapshot holds a read transaction, which sees the book as it is now however Apply goes on.
func (b book) Snapshot(afloat.Point) func(io.Writer) error {
	tx, err := b.db.Begin(false)
	return func(w io.Writer) error {
		if err != nil {
			return err
		}
		return errors.Join(recordsOf(tx).writeTo(w), tx.Rollback())
	}
}

// Restore replaces everything, the applied index too, in one transaction.
func (b book) Restore(_ afloat.Point, from io.Reader) error {
	return b.db.Update(func(tx *bolt.Tx) error {
		if err := tx.DeleteBucket(bucketName); err != nil {
			return err
		}
		bucket, err := tx.CreateBucket(bucketName)
		if err != nil {
			return err
		}
		return (&records{bucket: bucket}).readFrom(from)
	})
}
