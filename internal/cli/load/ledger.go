package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv"
)

// maxExamples is how many wrong answers a report describes.
const maxExamples = 20

// ledger records which requests were sent and acknowledged, and checks each answer against the answers that are
// possible. It may miss a rare anomaly among concurrent requests, but it never rejects a linearizable history.
type ledger struct {
	name string
	run  uint32

	mu       sync.Mutex
	accounts []account
	values   values
	found    Checks
}

// account is a counter that starts at 0 and only grows.
type account struct {
	acknowledged int64 // the sum of the adds that succeeded
	possible     int64 // acknowledged, plus the adds that are in flight or of unknown outcome
	seen         int64 // the most that any answer has shown
	used         bool  // an add was sent, even if it was refused
}

// promise records what was known when a request began, which bounds the answers that it may get.
type promise struct {
	request
	key   string
	floor int64 // the lowest balance, or the oldest version, that it may find
	stamp stamp // of a set
}

func newLedger(o Options) *ledger {
	return &ledger{name: o.Name, run: rand.Uint32(), accounts: make([]account, o.Accounts), values: newValues(o.Keys)}
}

// begin records the start of a request, and returns the operation to send. It must not be called concurrently.
func (l *ledger) begin(r request) (kv.Op, promise) {
	p := promise{request: r}
	if r.kind == add || r.kind == balance {
		// Accounts belong to one run, so that each is known to start at 0.
		p.key = l.name + ":account:" + strconv.FormatUint(uint64(l.run), 36) + ":" + strconv.Itoa(r.index)
	} else {
		p.key = l.name + ":value:" + strconv.Itoa(r.index)
	}
	l.note(&p)
	switch r.kind {
	case add:
		return kv.IncrBy(p.key, r.amount), p
	case set:
		return kv.Set(p.key, l.values.make(p.key, p.stamp, r.size)), p
	default:
		return kv.Get(p.key), p
	}
}

func (l *ledger) note(p *promise) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch p.kind {
	case add, balance:
		a := &l.accounts[p.index]
		p.floor = max(a.acknowledged, a.seen)
		if p.kind == add {
			a.possible += p.amount
			a.used = true
		}
	case set:
		p.stamp = l.values.beginSet(p.index, l.run)
	case get:
		p.floor = int64(l.values.keys[p.index].floor)
	}
}

func (l *ledger) end(p promise, reply kv.Reply, err error) {
	var found stamp
	intact := true
	if p.kind == get && reply.OK {
		found, intact = readStamp(p.key, reply.Value)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var wrong error
	switch {
	case errors.Is(err, afloat.ErrInvalid):
		wrong = fmt.Errorf("a valid request was refused: %w", err)
	case p.kind == set:
		l.values.endSet(p.index, p.stamp, err)
	case p.kind == add && notApplied(err):
		l.accounts[p.index].possible -= p.amount
	case err != nil:
	case p.kind == add:
		a := &l.accounts[p.index]
		a.acknowledged += p.amount
		wrong = a.check(reply.N, p.floor+p.amount)
	case p.kind == balance:
		wrong = l.accounts[p.index].checkRead(reply, p.floor)
	case !intact:
		wrong = errors.New("the value is damaged, or is another key's")
	default:
		if found.run != l.run {
			found = stamp{} // version 0 is whatever was there before this run
		}
		wrong = l.values.check(p.index, found, uint32(p.floor))
	}
	if err == nil {
		l.found.Answers++
	}
	if wrong != nil {
		l.found.Wrong++
		if len(l.found.Examples) < maxExamples {
			l.found.Examples = append(l.found.Examples, p.key+": "+wrong.Error())
		}
	}
}

func (a *account) checkRead(reply kv.Reply, floor int64) error {
	if !reply.OK {
		return a.check(0, floor)
	}
	sum, err := strconv.ParseInt(string(reply.Value), 10, 64)
	if err != nil {
		return errors.New("the balance is not a number")
	}
	return a.check(sum, floor)
}

// check verifies that a balance lies between floor and the sum of all adds that may have been applied. Once no add is
// in flight or of unknown outcome, only one value passes.
func (a *account) check(sum, floor int64) error {
	switch {
	case sum < floor:
		return fmt.Errorf("the balance is %d, but must be at least %d: an add was lost, or the answer is stale", sum, floor)
	case sum > a.possible:
		return fmt.Errorf("the balance is %d, but only %d can have been added: an add ran twice, or after it was refused", sum, a.possible)
	}
	a.seen = max(a.seen, sum)
	return nil
}

// written returns a read request for every key that this run may have changed.
func (l *ledger) written() (reads []request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, a := range l.accounts {
		if a.used {
			reads = append(reads, request{kind: balance, index: i})
		}
	}
	for i, k := range l.values.keys {
		if k.latest > 0 {
			reads = append(reads, request{kind: get, index: i})
		}
	}
	return reads
}

func (l *ledger) checks() Checks {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.found
}
