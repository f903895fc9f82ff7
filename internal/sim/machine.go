package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/statemachine"
)

// The kinds of state machine. Each has its own application level and floor.
const (
	memoryKind = "memory"
	diskKind   = "disk"
)

var kinds = []string{memoryKind, diskKind}

const keys = 3

// image is the state of the simulated application: some registers, which a write swaps.
type image struct {
	Index uint64
	// History is a hash of every command so far, so that no difference ever heals.
	History uint64
	Values  [keys]uint64
}

// padding follows the image in a snapshot. It differs from one state and one place to
// the next, so that a chunk out of order, or from another snapshot, shows.
func (i *image) padding(size int) []byte {
	b := make([]byte, 0, size+8)
	for next := i.History; len(b) < size; {
		next = mixed(next, uint64(len(b)))
		b = binary.LittleEndian.AppendUint64(b, next)
	}
	return b[:size]
}

// machine is the state machine of one replica.
type machine struct {
	image
	process *process
	group   *group
	closed  bool
}

func (p *process) kinds() []replica.Kind {
	open := func(id backend.GroupID) *machine {
		return &machine{image: p.images[id], process: p, group: p.historyHere(p.world.history(id, p.lastHeld[id]))}
	}
	closeMachine := func(sm replica.StateMachine, removed bool) {
		m, _ := sm.(*machine)
		m.use()
		if m.closed = true; removed {
			delete(p.images, m.group.id)
		}
	}
	// Most processes leave the state to the machine's own disk. The rest stand for builds that do not.
	var sync func(replica.StateMachine, replica.Point) (statemachine.Stamp, error)
	if p.world.chance(0.85) {
		sync = func(sm replica.StateMachine, at replica.Point) (statemachine.Stamp, error) {
			m, _ := sm.(*machine)
			_, err := m.sync()
			return at.Stamp, err
		}
	}
	return []replica.Kind{{
		Name: memoryKind, Level: p.release.appLevel, Close: closeMachine,
		New: func(id backend.GroupID) replica.StateMachine { return open(id) },
	}, {
		Name: diskKind, Level: p.release.appLevel, Close: closeMachine, Sync: sync, ConcurrentQueries: true,
		Open: func(id backend.GroupID) (replica.StateMachine, statemachine.Stamp, error) {
			if err := p.machineError("Open"); err != nil {
				return nil, statemachine.Stamp{}, err
			}
			m := open(id)
			p.jobTakes = p.restoreTime(m.group)
			if m.Index > 0 {
				p.world.reach("state machine opens from its own disk")
			}
			return m, statemachine.Stamp{}, nil
		},
	}}
}

var errMachine = errors.New("the state machine has failed")

// machineError fails the call that was chosen for it, by an error or a panic.
func (h *host) machineError(call string) error {
	if h.callsToMachineError == 0 {
		return nil
	}
	if h.callsToMachineError--; h.callsToMachineError > 0 {
		return nil
	}
	h.note("state machine fails in "+call, "")
	if h.world.chance(0.3) {
		panic(errMachine)
	}
	return errMachine
}

// failMachine makes one of the next calls fail. A restart brings those of Open and Restore about.
func (w *world) failMachine() {
	h := w.victim()
	if h.callsToMachineError = 1 + w.random.IntN(3); w.chance(0.5) {
		h.crash(killed)
	}
}

func (m *machine) use() {
	m.group = m.process.historyHere(m.group)
	if m.closed {
		m.process.world.fail("host %d used the state machine of group %d after closing it", m.process.id, m.group.id)
	}
}

func (m *machine) Apply(batch []*replica.Command) error {
	m.use()
	w := m.process.world
	if len(batch) > 1 {
		w.reach("batch of several commands")
	}
	for _, cmd := range batch {
		cmd.Result = m.apply(*cmd)
		// Applies are so many that most must pass, or no other call would ever be the one to fail.
		if m.process.callsToMachineError > 0 && w.chance(0.2) {
			if err := m.process.machineError("Apply"); err != nil {
				return err // the rest of the batch is left out, and its start may be on disk
			}
		}
	}
	return nil
}

// A command is the number of an attempt, and then padding.
func (m *machine) apply(cmd replica.Command) []byte {
	w := m.process.world
	a := w.attempts[binary.LittleEndian.Uint64(cmd.Data)]
	old := m.Values[a.key]
	m.Values[a.key], m.Index, m.History = a.value, cmd.Index, mixed(m.History, cmd.Index<<32|a.value)
	m.checkApply(cmd, a, old)
	m.maybeSave()
	return binary.LittleEndian.AppendUint64(nil, old)
}

func (m *machine) maybeSave() {
	if p := m.process; m.group.kind == diskKind && !p.dying && p.world.chance(0.3) {
		p.images[m.group.id] = m.image
	}
}

func (m *machine) sync() (uint64, error) {
	m.use()
	p := m.process
	if err := p.machineError("Sync"); err != nil {
		return 0, err
	}
	if !p.dying {
		p.world.reach("state machine makes itself durable")
		p.images[m.group.id] = m.image
	}
	return m.Index, nil
}

func (m *machine) Query(_ context.Context, query []byte) ([]byte, error) {
	m.use()
	if p := m.process; p.callsToMachineError > 0 && p.world.chance(0.2) {
		if err := p.machineError("Query"); err != nil {
			return nil, err
		}
	}
	return binary.LittleEndian.AppendUint64(nil, m.Values[query[0]]), nil
}

// checkPoint holds a snapshot's index and level to the committed log, and to the state.
func (m *machine) checkPoint(at replica.Point) {
	if m.process.world.group(m.group.id).incarnation.Replaces(m.group.incarnation) && at.Index == m.Index {
		return // it is being set aside, at whatever level
	}
	g := m.group.owner(at.Index)
	if at.Index < m.Index || at.Index > g.commit() || (at.Index > 0 && at.Level != g.committed[at.Index].active.App) {
		m.process.world.fail("host %d names %+v for a snapshot of group %d, whose last command is %d", m.process.id, at, g.id, m.Index)
	}
}

func (m *machine) Snapshot(at replica.Point) func(io.Writer) error {
	m.use()
	m.checkPoint(at)
	p, captured, written := m.process, m.image, false
	p.captures++
	return func(w io.Writer) error {
		if written {
			p.world.fail("host %d wrote one capture of group %d twice", p.id, m.group.id)
		}
		written = true
		p.captures--
		b, err := binary.Append(nil, binary.LittleEndian, captured)
		if err == nil {
			_, err = w.Write(b)
		}
		if err == nil {
			err = p.machineError("a snapshot") // when half of it is written
		}
		if err == nil {
			_, err = w.Write(captured.padding(p.world.snapshotPaddedBytes))
		}
		return err
	}
}

func (m *machine) Restore(at replica.Point, r io.Reader) error {
	m.use()
	m.process.jobTakes = m.process.restoreTime(m.group)
	if err := binary.Read(r, binary.LittleEndian, &m.image); err != nil {
		return err
	}
	if err := m.process.machineError("Restore"); err != nil {
		m.Values = [keys]uint64{} // it is left with half of the state
		return err
	}
	padding, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	m.process.world.reach("state machine restored")
	m.checkPoint(at)
	if m.process.stateLost && m.group.kind == diskKind {
		m.process.world.reach("state machine that lost its own disk is refilled")
	}
	if m.image != m.group.owner(m.Index).images[m.Index] || !bytes.Equal(padding, m.padding(m.process.world.snapshotPaddedBytes)) {
		m.process.world.fail("host %d restored group %d to a state that it never had: %+v", m.process.id, m.group.id, m.image)
	}
	m.maybeSave()
	return nil
}
