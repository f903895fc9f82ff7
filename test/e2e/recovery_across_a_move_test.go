package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// Groups 1 and 2 share no host. One replica misses a whole move from the first to the second, and is then all that is left of its group.
// Group 3 shares the hosts of one of them, and is then recovered too.
func TestEachSlotHasOneGroupAfterARecoveryFromBeforeAMove(t *testing.T) {
	for name, recovered := range map[string]afloat.GroupID{"giver": 1, "taker": 2} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, local.Options{Hosts: 6, Zones: 3, Replicas: 3, Groups: 2, Release: local.New})
			moved := route.Range{First: kv.Slots / 4, Last: kv.Slots/2 - 1}
			owners := route.Map{Founded: 2, Moves: route.Moves{{Slots: moved, Group: 2}, {Slots: route.Range{First: 3 * kv.Slots / 4, Last: kv.Slots - 1}, Group: 3}}}
			addToAll := func(client *kv.Client, want func(route.Slot) int64) {
				ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
				defer cancel()
				for i := range 64 {
					key := fmt.Sprint("key-", i)
					slot := route.Slot(kv.Slot([]byte(key)))
					if sum, err := client.IncrBy(ctx, key, 1); err != nil || sum != want(slot) {
						t.Fatalf("%s, in slot %d, is %d (%v), want %d", key, slot, sum, err, want(slot))
					}
				}
			}
			growth, err := kv.NewGrowth(r.ctx, r.Fleet())
			r.check(err)
			if _, err := growth.Do(r.ctx, move.Move{Slots: moved, From: 1, To: 2}); !errors.Is(err, afloat.ErrInvalid) {
				t.Fatalf("a move in a fleet that has never grown gives %v", err)
			}
			r.operate("grow", "--split", 2, "--yes")
			dir, err := r.Fleet().Directory(r.ctx)
			r.check(err)
			hosts := dir.Groups[recovered-1].Hosts
			addToAll(r.dial(), func(route.Slot) int64 { return 1 })
			r.operate("group checksum", "--group", recovered) // Every replica has those writes.
			r.check(r.Stop(r.ctx, hosts[0]))
			_, err = growth.Do(r.ctx, move.Move{Slots: moved, From: 1, To: 2})
			r.check(err)
			addToAll(r.dial(), func(route.Slot) int64 { return 2 })

			r.kill(hosts[1:]...)
			r.check(r.Start(r.ctx, hosts[0], ""))
			for _, p := range dir.Groups {
				if !p.Has(hosts[0]) {
					continue
				}
				args := []any{"--group", p.Group, "--dead", fmt.Sprint(hosts[1], ",", hosts[2]), "--yes"}
				r.eventually("the recovery can be planned", func() bool {
					return r.command(newProgram, r.operatorArgs("group recover --dry-run", args...)...).Run() == nil
				})
				r.operate("group recover", args...)
			}

			growth, err = kv.NewGrowth(r.ctx, r.Fleet())
			r.check(err)
			layout, err := growth.Settled(r.ctx)
			r.check(err)
			if layout.Count(1) != kv.Slots/4 || layout.Count(2) != kv.Slots/2 {
				t.Errorf("group 1 has the slots %v, and group 2 has %v", layout[1].Owned, layout[2].Owned)
			}
			groups, err := route.Dial(r.ctx, r.Fleet())
			r.check(err)
			for i := range 64 {
				if key := fmt.Append(nil, "key-", i); moved.Has(route.Slot(kv.Slot(key))) {
					if got, err := groups.Read(r.ctx, 1, key); err != nil || !bytes.HasPrefix(got, []byte("-TRYAGAIN")) {
						t.Fatalf("the giver answers %q for %s (%v)", got, key, err)
					}
				}
			}
			if recovered == 2 {
				reopenTaker(t, r, groups, moved)
			}
			addToAll(r.dial(), func(slot route.Slot) int64 {
				switch {
				case !dir.Groups[owners.GroupOf(slot)-1].Has(hosts[0]):
					return 3
				case moved.Has(slot): // The keys came in entries that the recovery has lost.
					return 1
				}
				return 2
			})
		})
	}
}

// reopenTaker demands that group 2 serves none of the slots whose rows it has lost, and that status says so, until the operator gives them up.
func reopenTaker(t *testing.T, r rig, groups *route.Client, lost route.Range) {
	for i := range 64 {
		if key := fmt.Append(nil, "key-", i); lost.Has(route.Slot(kv.Slot(key))) {
			if got, err := groups.Read(r.ctx, 2, key); err != nil || !bytes.HasPrefix(got, []byte("-TRYAGAIN")) {
				t.Fatalf("the taker answers %q for %s (%v)", got, key, err)
			}
		}
	}
	named := fmt.Sprintf("slots %d-%d", lost.First, lost.Last)
	r.eventually("status names the slots and the command", func() bool {
		out, _ := r.command(newProgram, r.operatorArgs("status")...).CombinedOutput()
		return bytes.Contains(out, []byte(named)) && bytes.Contains(out, []byte("afloat group reopen --group 2"))
	})
	if out, err := r.command(newProgram, r.operatorArgs("group reopen", "--group", 2)...).CombinedOutput(); err == nil || !bytes.Contains(out, []byte(named)) {
		t.Fatalf("without an answer to its question, the command gives %v: %s", err, out)
	}
	r.operate("group reopen", "--all", "--yes")
}
