package kit

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

// deeds are what the command of a build can do.
type deeds struct {
	table   *Table[int]
	message *Message[int]
	timer   *Timer
	feed    *Feed[int]
}

// checksumAfter runs a command, undoes all that it has left in the rows of group 1, and returns that group's checksum.
func checksumAfter(t *testing.T, command func(deeds, *Tx) int) string {
	s := &Service{Name: "deeds", KeepIDs: time.Hour}
	d := deeds{NewTable[int](s, "table"), NewMessage(s, "message", func(*Tx, int) {}), NewTimer(s, "timer", func(*Tx, string) {}), NewFeed[int](s, "feed")}
	do := NewCommand(s, "do", func(tx *Tx, _ int) (int, error) { return command(d, tx), nil })
	cover := NewCommand(s, "cover", func(tx *Tx, _ int) (int, error) {
		d.table.Put(tx, "a", 0)
		d.timer.Stop(tx, "a")
		d.feed.Publish(tx, 0)
		return 0, nil
	})
	f := newMemoryFleet(s, newYear, func(afloat.GroupID, state.Work) {})
	defer f.close()
	client, key := &Client{groups: f}, keyIn(1, sandboxGroups)
	f.apply(1, state.Retain(sandboxSlots, "feed", 1))
	must(do.Do(t.Context(), client, key, "1", 0))
	for _, sent := range f.work[1].Sent {
		f.apply(1, state.Forget(sandboxSlots, 0, []state.Ref{sent.Ref}))
	}
	must(cover.Do(t.Context(), client, key, "2", 0))
	f.now, f.elapsed = f.now.Add(3*time.Hour), 3*time.Hour
	for f.work[1].Due != state.Never {
		f.apply(1, state.Tick(sandboxSlots, f.work[1].Horizon))
	}
	var checksum bytes.Buffer
	check(t, f.machines[1].Checksum()(&checksum))
	return checksum.String()
}

func TestTheChecksumKeepsAllThatACommandHasDone(t *testing.T) {
	for name, deed := range map[string]func(d deeds, tx *Tx, n int){
		"a value that is overwritten":    func(d deeds, tx *Tx, n int) { d.table.Put(tx, "a", n) },
		"a message that is delivered":    func(d deeds, tx *Tx, n int) { d.message.Send(tx, keyIn(2, sandboxGroups), n) },
		"a message within the group":     func(d deeds, tx *Tx, n int) { d.message.Send(tx, tx.Key(), n) },
		"a timer that is stopped":        func(d deeds, tx *Tx, n int) { d.timer.Set(tx, "a", tx.Now().Add(time.Duration(n)*time.Minute)) },
		"an event that is dropped":       func(d deeds, tx *Tx, n int) { d.feed.Publish(tx, n) },
		"a result whose key has expired": func(deeds, *Tx, int) {},
	} {
		build := func(n int) func(deeds, *Tx) int {
			return func(d deeds, tx *Tx) int {
				if deed(d, tx, n); strings.HasPrefix(name, "a result") {
					return n
				}
				return 0
			}
		}
		if right := checksumAfter(t, build(1)); right == checksumAfter(t, build(2)) || right != checksumAfter(t, build(1)) {
			t.Errorf("the checksum does not follow from %s", name)
		}
	}
}

func TestBuildsAgreeThoughOneWritesItsRowsInAnotherOrderOrTwice(t *testing.T) {
	old := checksumAfter(t, func(d deeds, tx *Tx) int {
		d.table.Put(tx, "a", 1)
		d.table.Put(tx, "b", 2)
		return 0
	})
	if old != checksumAfter(t, func(d deeds, tx *Tx) int {
		d.table.Put(tx, "b", 0)
		d.table.Put(tx, "b", 2)
		d.table.Put(tx, "a", 1)
		return 0
	}) {
		t.Fatal("the checksums differ")
	}
}
