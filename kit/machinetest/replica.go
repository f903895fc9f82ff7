package machinetest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/statemachine"
)

const group afloat.GroupID = 1

// stampAt returns a fake [afloat.Stamp], the label that a state machine stores with its files, from which the entry's
// index can be read back.
func stampAt(index int) (s afloat.Stamp) {
	for i := range s {
		s[i] = byte(index + i)
	}
	binary.BigEndian.PutUint64(s[:], uint64(index))
	return s
}

// replica is one run of a build's process, with one state machine.
type replica struct {
	*check
	disk    *device
	kind    afloat.Kind
	shared  io.Closer
	machine afloat.StateMachine
	applied int
}

// start starts a build on an empty disk.
func (c *check) start(build Build) *replica {
	r, _ := c.open(build, c.newDisk())
	return r
}

func (c *check) open(build Build, d *device) (r *replica, stamp afloat.Stamp) {
	kind, shared, err := build(Disk{Dir: d.dir, FS: d.memory})
	must("the Build", err)
	kind = kind.Bind(context.Background(), func(g afloat.GroupID) statemachine.Replica {
		return statemachine.Replica{Cluster: 1, Host: 1, Group: g}
	})
	r = &replica{check: c, disk: d, kind: kind, shared: shared, applied: 1}
	if c.running[r] = true; kind.Open == nil {
		r.machine = kind.New(group)
		return r, stamp
	}
	machine, stamp, err := kind.Open(group)
	must("Open", err)
	r.machine = machine
	return r, stamp
}

// reopen starts a build on an image. It checks that the files have the state after some entry from files.durable to
// most.
func (c *check) reopen(build Build, files image, most int) *replica {
	r, stamp := c.open(build, c.putBack(files))
	least, at := files.durable, int(binary.BigEndian.Uint64(stamp[:]))
	switch {
	case stamp != (afloat.Stamp{}) && (at < 1 || at > most || stamp != stampAt(at)):
		failf("Open has returned the stamp %x, which these files should not have", stamp)
	case at < least && r.kind.Open != nil:
		failf("Open has returned the stamp of entry %d, though Sync had made entry %d durable", at, least)
	}
	r.applied = max(at, 1)
	r.expectState("that Open has found")
	return r
}

func (r *replica) closeMachine(removed bool) {
	if r.machine != nil && r.kind.Close != nil {
		r.kind.Close(r.machine, removed)
	}
	r.machine = nil
}

func (r *replica) stop() {
	delete(r.running, r)
	if r.closeMachine(false); r.shared != nil {
		must("the Build's closer", r.shared.Close())
	}
}

func (r *replica) point(index int) afloat.Point {
	return afloat.Point{Index: uint64(index), Level: r.log[index].Level, Stamp: stampAt(index)}
}

// apply gives the machine one batch of commands, up to index upTo at most. If the next entry raises the level, it calls
// Sync at that level instead.
func (r *replica) apply(upTo int) (batch []*afloat.Command) {
	for ; r.applied < upTo && r.log[r.applied+1].isCommand; r.applied++ {
		command := r.log[r.applied+1].Command
		command.Data, command.Result = bytes.Clone(command.Data), nil
		batch = append(batch, &command)
	}
	if batch == nil {
		r.applied++
		r.sync()
		return nil
	}
	must("Apply", r.machine.Apply(batch))
	for _, command := range batch { // A host uses the bytes of a batch again.
		command.Result = bytes.Clone(command.Result)
		clear(command.Data)
	}
	return batch
}

// advance applies the log up to an index, in batches of random lengths, and compares with the reference.
func (r *replica) advance(to, longest int) {
	for r.applied < to {
		for _, got := range r.apply(min(to, r.applied+1+r.random.IntN(longest))) {
			if want := r.log[got.Index]; !bytes.Equal(got.Result, want.Result) {
				failf("entry %d, %.200q, has the result %.200q, and the reference has %.200q", got.Index, want.Data, got.Result, want.Result)
			}
		}
		r.expectState("that Apply has left")
	}
}

func (r *replica) sync() {
	if r.kind.Sync == nil {
		return
	}
	stamp, err := r.kind.Sync(r.machine, r.point(r.applied))
	at, given := int(binary.BigEndian.Uint64(stamp[:])), r.applied
	for given > 0 && !r.log[given].isCommand {
		given--
	}
	if !errors.Is(err, statemachine.ErrLags) {
		if must("Sync", err); at < given || at > r.applied {
			failf("Sync at entry %d has returned the stamp of entry %d", r.applied, at)
		}
	}
	r.disk.promise(at)
}

func (r *replica) restore(at int, snapshot []byte) {
	r.disk.promise(0) // A crash may leave no state at all.
	must("Restore", r.machine.Restore(r.point(at), &steppingReader{snapshot, r.disk}))
	r.applied = at
	r.expectState("that Restore has made")
}

// steppingReader gives a snapshot in a few parts, between which the power may fail.
type steppingReader struct {
	rest []byte
	disk *device
}

func (s *steppingReader) Read(p []byte) (int, error) {
	if s.disk.step(); len(s.rest) == 0 {
		return 0, io.EOF
	}
	n := copy(p, s.rest[:(len(s.rest)+1)/2])
	s.rest = s.rest[n:]
	return n, nil
}

// state is a machine's snapshot and checksum. The checksum is nil unless the kind has a Checksum function.
type state struct{ snapshot, checksum []byte }

func collect(call string, write func(io.Writer) error) []byte {
	b := bytes.NewBuffer([]byte{})
	must(call, write(b))
	return b.Bytes()
}

func (r *replica) state() state {
	s := state{snapshot: collect("Snapshot", r.machine.Snapshot(r.point(r.applied)))}
	if r.kind.Checksum != nil {
		s.checksum = collect("Checksum", r.kind.Checksum(r.machine, r.point(r.applied)))
	}
	return s
}

// expectState compares the replica's state with the reference, as real replicas are compared: by their checksums if
// both have one, and otherwise by their snapshots.
func (r *replica) expectState(origin string) {
	got, want := r.state(), r.log[r.applied].state
	if got.checksum != nil && want.checksum != nil {
		got.snapshot, want.snapshot = got.checksum, want.checksum
	}
	if !bytes.Equal(got.snapshot, want.snapshot) {
		failf("the state %s after entry %d, %.200q, differs from the reference's", origin, r.applied, r.log[r.applied].Data)
	}
}
