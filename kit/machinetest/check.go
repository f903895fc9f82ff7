package machinetest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/afloat-raft/afloat"
)

// check runs all trials on one random history of commands.
type check struct {
	Suite
	dir    string
	random *rand.Rand
	// doing names the trial that is under way.
	doing string
	// log[i] is the entry at index i. Indexes 0 and 1 hold no command, and the first snapshot is at 1.
	log     []entry
	running map[*replica]bool
}

// entry is a command or a raise of the level, with the result and the state that the reference run had after it.
type entry struct {
	afloat.Command
	isCommand bool
	state     state
}

// broken is the panic value with which failf ends a check.
type broken struct{ error }

func failf(format string, args ...any) { panic(broken{fmt.Errorf(format, args...)}) }

func must(call string, err error) {
	if err != nil {
		failf("%s has failed: %w", call, err)
	}
}

func (c *check) run() (err error) {
	defer func() {
		value := recover()
		if b, isBroken := value.(broken); isBroken {
			err = b.error
			c.begin(c.doing)
		} else if value != nil {
			panic(value)
		}
	}()
	c.running = map[*replica]bool{}
	c.begin("one command at a time")
	kind := c.start(c.Build).kind
	c.record(c.Build, kind.MinLevel, kind.Level)
	c.begin("the same commands again")
	c.start(c.Build).advance(c.last(), 1)
	c.begin("other batches")
	c.start(c.Build).advance(c.last(), c.last())
	c.start(c.Build).advance(c.last(), maxBatch)
	c.begin("snapshots and restores")
	c.leapfrog(c.Build, c.Build)
	if kind.Open != nil {
		c.begin("restarts")
		c.alternate(c.Build, c.Build)
		c.begin("power cuts")
		c.cutPower()
		c.cutPowerAfterSync()
		c.cutPowerInRestore()
		c.begin("setting aside and removing")
		c.discard()
	}
	if c.Old != nil {
		c.begin("the old build against the new")
		level := c.start(c.Old).kind.Level
		c.record(c.Old, level, level)
		c.start(c.Build).advance(c.last(), 1)
		c.leapfrog(c.Old, c.Build)
		c.alternate(c.Old, c.Build)
	}
	c.begin("closing")
	return nil
}

// begin starts a named trial, and stops the replicas of the previous one.
func (c *check) begin(trial string) {
	for r := range c.running {
		r.stop()
	}
	c.doing = trial
}

// maxBatch is the largest random batch of commands. maxStride is the most entries that a replica applies between two
// injected faults.
const maxBatch, maxStride = 16, 24

func (c *check) last() int { return len(c.log) - 1 }

// ahead returns a random index after the given one, and no later than the end of the log.
func (c *check) ahead(index int) int { return min(index+1+c.random.IntN(maxStride), c.last()) }

// record generates a history whose level rises evenly from one level to another. It then runs build on it, and keeps
// the results and states as the reference.
func (c *check) record(build Build, from, to uint16) {
	from, to = max(from, 1), max(to, 1)
	c.log = []entry{{}, {Command: afloat.Command{Index: 1, Level: from, Stamp: stampAt(1)}}}
	next := afloat.Command{Term: 1, Level: from}
	clock := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	add := func(data []byte, isCommand bool) {
		next.Index, next.Stamp, next.Data = uint64(len(c.log)), stampAt(len(c.log)), data
		c.log = append(c.log, entry{Command: next, isCommand: isCommand})
	}
	for i := range c.Length {
		if level := from + uint16(i*int(to-from+1)/c.Length); level > next.Level {
			next.Level = level
			add(nil, false)
		}
		if req := c.Command(c.random); req.Level <= next.Level {
			if clock = clock.Add(time.Duration(float64(c.MaxPause) * math.Pow(c.random.Float64(), 4))); req.Timed {
				next.Time = clock
			}
			add(req.Command, true)
		}
	}
	r := c.start(build)
	for r.applied = 1; ; {
		if c.log[r.applied].state = r.state(); r.applied == c.last() {
			return
		}
		for _, command := range r.apply(r.applied + 1) {
			c.log[command.Index].Result = append([]byte{}, command.Result...)
		}
	}
}

// leapfrog has two replicas take turns. Each runs ahead, and the other is then restored from its snapshot.
func (c *check) leapfrog(first, second Build) {
	ahead, behind := c.start(first), c.start(second)
	for ahead.applied < c.last() {
		ahead.advance(c.ahead(max(ahead.applied, behind.applied)), maxBatch)
		at := ahead.applied
		write := ahead.machine.Snapshot(ahead.point(at))
		snapshot := func() (written []byte) {
			defer func() { written = collect("Snapshot", write) }()
			ahead.advance(min(at+c.random.IntN(maxBatch), c.last()), maxBatch) // The snapshot must not show these.
			return nil
		}()
		behind.restore(at, snapshot)
		ahead, behind = behind, ahead
	}
}

// alternate stops a replica cleanly at random points, and each time starts the other build on its files.
func (c *check) alternate(running, other Build) {
	for r, goal := c.start(running), 1; goal < c.last(); running, other = other, running {
		goal = c.ahead(goal)
		r.advance(goal, maxBatch)
		if c.random.IntN(2) == 0 {
			r.sync()
		}
		r.stop()
		r = c.reopen(other, r.disk.asItIs(), goal)
	}
}

func (c *check) cutPower() {
	for r, goal := c.start(c.Build), 1; goal < c.last(); {
		goal = c.ahead(goal)
		r.disk.cutAfter(c.random.IntN(1<<c.random.IntN(7)), 50*c.random.IntN(3))
		if c.random.IntN(4) == 0 {
			r.restore(goal, c.log[goal].state.snapshot)
		}
		if r.advance((r.applied+goal)/2, maxBatch); c.random.IntN(2) == 0 {
			r.sync()
		}
		r.advance(goal, maxBatch)
		left := r.disk.cut()
		r.stop()
		r = c.reopen(c.Build, left, goal)
	}
}

// cutPowerAfterSync cuts the power right after a Sync, and keeps only what that has made durable. A random cut seldom
// hits that moment.
func (c *check) cutPowerAfterSync() {
	r := c.start(c.Build)
	r.advance(c.ahead(1), maxBatch)
	r.sync()
	r.disk.cutAfter(0, 0)
	left := r.disk.cut()
	r.stop()
	c.reopen(c.Build, left, r.applied).stop()
}

// cutPowerInRestore cuts the power during the first steps of a Restore over an older state, and keeps all that was
// written.
func (c *check) cutPowerInRestore() {
	for _, steps := range []int{1, 2, 3, 5, 8, 13} {
		r := c.start(c.Build)
		r.advance(c.ahead(1), maxBatch)
		r.disk.cutAfter(steps, 100)
		r.restore(c.last(), c.log[c.last()].state.snapshot)
		left := r.disk.cut()
		r.stop()
		c.reopen(c.Build, left, c.last()).stop()
	}
}

func (c *check) discard() {
	r := c.start(c.Build)
	for _, removed := range []bool{false, true} {
		r.advance(c.ahead(1), maxBatch)
		r.sync()
		if r.closeMachine(removed); !removed {
			must("SetAside", r.kind.SetAside(group))
			must("SetAside without any files", r.kind.SetAside(group))
		}
		r.disk.promise(0)
		r.disk.cutAfter(0, 0)
		left := r.disk.cut()
		if r.stop(); removed { // A removal need not be durable.
			left = r.disk.asItIs()
		}
		r = c.reopen(c.Build, left, 0)
	}
}
