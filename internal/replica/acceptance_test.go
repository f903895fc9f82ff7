package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// refilledTrio returns a trio whose host 3 has been refilled on a store that is not accepted.
func refilledTrio(t *testing.T) *trio {
	c := newTrio(t)
	c.beneath(t, 3)
	c.wantOneGroup(t)
	return c
}

func TestAChangeThatNeedsAnAcceptanceSaysSoThroughAnyHost(t *testing.T) {
	for through := 1; through <= 3; through++ {
		for _, change := range []raft.Change{{Remove: []backend.HostID{2}}, {Demote: []backend.HostID{2}}} {
			c := refilledTrio(t)
			refused := c.finish(t, c.start(through, ChangeMembers(change)))
			refused.want(t, raft.ErrNotAccepted)
			if err := refused.err; !strings.Contains(err.Error(), "afloat host accept --host 3") || errors.Is(err, ErrUnknown) || errors.Is(err, ErrRefused) {
				t.Errorf("through host %d, %+v gives %v", through, change, err)
			}
			must(t, c.hosts[2].shard.store.Accept())
			c.await(t, "its seat is accepted", func() bool { return !c.hosts[2].shard.AwaitsOwnAcceptance() })
			c.finish(t, c.start(through, ChangeMembers(change))).want(t, nil)
		}
	}
}

func TestALearnerThatCannotBePromotedForWantOfAnAcceptanceStays(t *testing.T) {
	c := emptyTrio(t)
	c.beneath(t, 2)
	c.finish(t, c.create(1)).want(t, nil)
	refused := c.finish(t, c.start(1, ChangeMembers(raft.Change{Add: []backend.HostID{2}, Promote: []backend.HostID{2}})))
	refused.want(t, raft.ErrNotAccepted)
	if m, member := c.replica(1).node.Members().Find(2); !member || m.Role != backend.Learner || errors.Is(refused.err, ErrUnknown) {
		t.Fatalf("after %v, the members are %v", refused.err, c.replica(1).node.Members())
	}
}

func TestARestingLeaderAcceptsItsOwnSeatAtOnce(t *testing.T) {
	c := refilledTrio(t)
	c.finish(t, c.start(1, Transfer(3))).want(t, nil)
	c.pass(2 * time.Second)
	s := c.hosts[2].shard
	awaited := s.AwaitsOwnAcceptance()
	must(t, s.store.Accept())
	if c.settle(); !awaited || s.AwaitsOwnAcceptance() {
		t.Fatalf("it is %+v", c.replica(3).status())
	}
}

func TestAReplicaThatWaitsForASeatAnswersNoReadAndSaysOnceWhatToRun(t *testing.T) {
	c := refilledTrio(t)
	c.beneath(t, 2)
	var log bytes.Buffer
	var counts Counts
	s := c.hosts[1].shard
	s.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	c.pass(4 * time.Second)
	s.Count(&counts)
	if counts.Waiting != 1 || counts.Stale != 1 || !slices.Equal(counts.AwaitsAcceptance, []backend.HostID{3}) || strings.Count(log.String(), "afloat host accept --host 3") != 1 {
		t.Fatalf("it counts %+v, and has logged:\n%s", counts, &log)
	}
	stale := c.read(2, Read{Stale: true})
	if read := c.readThrough(2); read.given || !errors.Is(stale.err, ErrUnavailable) {
		t.Fatalf("a read has ended with %+v, and a stale one with %+v", read, stale)
	}
	must(t, c.hosts[2].shard.store.Accept())
	c.wantOneGroup(t)
}

// The replicas of a store are started before its shard's first round, and must know by then whether it is accepted.
func TestAStoreThatIsCopiedBetweenARejoinAndItsTicketKeepsItsSeat(t *testing.T) {
	c := newTrio(t)
	restart := func() backend.Replica {
		c.crash(t, 3)
		return c.hosts[2].shard.store.Replicas()[0]
	}
	startIn := func(folder uint64, stored backend.Replica) {
		d := c.hosts[2]
		config := d.shard.config
		config.Boot, stored.Standing = raft.NewBoot(folder, 0), backend.Unproven
		d.shard = NewShard(config, d, d.shard.store)
		d.shard.Restart(stored)
		c.await(t, "it is proven", func() bool { return c.replica(3).node.Standing() == backend.Proven })
		c.settle()
	}
	first := restart()
	startIn(1, first)
	copied := restart()
	copied.Ticket = first.Ticket
	startIn(2, copied)
	if ticket := restart().Ticket; ticket.Began != first.Ticket.Began || !c.hosts[2].shard.store.Accepted() {
		t.Fatalf("its ticket is %+v, and it is accepted: %v", ticket, c.hosts[2].shard.store.Accepted())
	}
}

// Such a store is only unproven, though it shows that only after its first write. Files that are ahead of its log are the group's own.
func TestAStoreThatIsCopiedBetweenARejoinAndItsTicketKeepsItsMachinesFiles(t *testing.T) {
	c, folders := inheritingBeside(t, func(*trio, *folder) {})
	if c.pass(time.Second); len(folders[3].aside) > 0 {
		t.Fatalf("its files were set aside: %+v", folders[3].aside)
	}
}

// The files that it keeps are still checked against the group's log, as those of any unproven replica are.
func TestAStoreThatInheritsItsRecordDoesNotServeFromAbandonedFiles(t *testing.T) {
	for name, abandon := range map[string]func(*machine.Stamp){
		"they end in another term":  func(s *machine.Stamp) { s.Term++ },
		"they are beyond the group": func(s *machine.Stamp) { s.Index += 5 },
	} {
		t.Run(name, func(t *testing.T) {
			c, folders := inheritingBeside(t, func(c *trio, f *folder) {
				s := c.stampOf(t, 1, f)
				abandon(&s)
				f.files = files{"abandoned", s.Encode()}
			})
			c.deaf = 0
			c.wantState(t, folders, "abc")
			if aside := folders[3].aside; len(aside) != 1 || aside[0].state != "abandoned" {
				t.Fatalf("%+v were set aside", aside)
			}
		})
	}
}

// inheritingBeside starts host 3, deaf, on a store that inherits its record. Its files are ahead of its log, and may first be changed.
func inheritingBeside(t *testing.T, change func(*trio, *folder)) (*trio, map[int]*folder) {
	c, folders := foundedOnDisk(t, false)
	d := c.hosts[2]
	restart := func() backend.Replica {
		c.crash(t, 3)
		d = c.hosts[2]
		return d.shard.store.Replicas()[0]
	}
	startIn := func(folder uint64, stored backend.Replica) {
		config := d.shard.config
		config.Boot, stored.Standing = raft.NewBoot(folder, 0), backend.Unproven
		d.shard = NewShard(config, d, d.shard.store)
		d.shard.Restart(stored)
	}
	first := restart()
	startIn(1, first)
	c.await(t, "it is proven", func() bool { return c.replica(3).node.Standing() == backend.Proven })
	c.writeThrough(1, "c")
	c.wantState(t, folders, "abc")
	copied := restart()
	copied.Ticket, copied.Last, c.deaf, folders[3].open = first.Ticket, copied.Last-1, 3, false
	change(c, folders[3])
	startIn(2, copied)
	return c, folders
}
