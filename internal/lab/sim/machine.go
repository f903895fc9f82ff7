package sim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/statemachine"
	"github.com/afloat-raft/afloat/status"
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
	// History is a hash of every command so far, so that two replicas which have once differed never look equal again.
	History uint64
	Values  [keys]uint64
}

// padding returns the bytes that follow the image in a snapshot. They differ for each state and offset, so that a chunk
// which is out of order, or from another snapshot, is detected.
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
	// files is the present state, which the machine saves as its files.
	files
	process *process
	id      backend.GroupID
	// group is the history of its replica, whose incarnation may be one that is not stored yet.
	group       *group
	incarnation backend.Incarnation
	openedAt    uint64
	closed      bool
	// foreign means that it was opened on another history's files, which nothing but SetAside may touch.
	foreign bool
	// aheadOfStaleStore means that its files are ahead of the stale replica that the process found, as after an import.
	aheadOfStaleStore bool
}

func (p *process) openMachine(id backend.GroupID, kind string) *machine {
	m := &machine{process: p, id: id, incarnation: cmp.Or(p.lastHeld[id], p.found[id].Incarnation)} // a replica that has been removed opens its machine to delete it
	m.findHistory()
	if p.opened[id] = m; kind == diskKind {
		m.files = p.files[id]
		m.foreign = m.isForeignTo(id, m.incarnation)
		st, _ := p.shard.Status(id)
		found := p.found[id]
		m.aheadOfStaleStore = (found.Standing == backend.Stale || st.Standing == status.Stale) && found.Last > 0 && m.stampedAt > found.Last
	}
	if m.openedAt = m.stampedAt; m.group.survivor == p.host {
		m.group.filesAt = m.openedAt
	}
	return m
}

func (p *process) kinds() []replica.Kind {
	w := p.world
	// Most processes leave the state to the machine's own disk. The rest stand for builds that do not.
	var sync func(replica.StateMachine, replica.Point) (statemachine.Stamp, error)
	if p.syncsFiles = w.chance(0.85); p.syncsFiles {
		sync = func(sm replica.StateMachine, at replica.Point) (statemachine.Stamp, error) {
			m, _ := sm.(*machine)
			return m.sync(at)
		}
	}
	return []replica.Kind{{
		Name: memoryKind, Level: p.release.appLevel, Close: closeMachine,
		New: func(id backend.GroupID) replica.StateMachine { return p.openMachine(id, memoryKind) },
	}, {
		Name: diskKind, Level: p.release.appLevel, Close: closeMachine, Sync: sync, SetAside: p.setAside, ConcurrentQueries: true,
		Open: func(id backend.GroupID) (replica.StateMachine, statemachine.Stamp, error) {
			if err := p.machineError("Open"); err != nil {
				return nil, statemachine.Stamp{}, err
			}
			if p.files[id].damaged && w.chance(0.5) {
				return nil, statemachine.Stamp{}, errDamagedFiles
			}
			m := p.openMachine(id, diskKind)
			p.jobTakes = p.restoreTime(m.group)
			if m.Index > 0 {
				w.reach("state machine opens from its own disk")
			}
			if m.Index > 0 && !m.foreign && p.found[id].Group == 0 && p.lost {
				w.reach("files outlast their store")
			}
			return m, m.stamp, nil
		},
	}}
}

// closeMachine implements Kind.Close. It deletes the files if removed is set, and fails the run unless the replica has
// really left its group.
func closeMachine(sm replica.StateMachine, removed bool) {
	m, _ := sm.(*machine)
	m.findHistory()
	p, g := m.process, m.group
	if m.closed {
		p.world.fail("host %d closed the state machine of group %d twice", p.id, m.id)
	}
	if m.closed = true; !removed {
		return
	}
	left := slices.ContainsFunc(g.committed[1:], func(e *entry) bool { return !isMember(e.members, p.id) })
	unstamped := g.kind == diskKind && m.predateGroup() && p.files[m.id].predateGroup() // a machine in memory has no stamp, and opens no files
	if m.foreign || unstamped || !(left || g.dissolved) {
		p.world.fail("host %d deletes the files of group %d without cause", p.id, m.id)
	}
	delete(p.files, m.id)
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

// failMachine makes one of a state machine's next calls fail. Half of the time it also restarts the host, so that the
// call may be Open or Restore.
func (w *world) failMachine() {
	h := w.victim()
	if h.callsToMachineError = 1 + w.random.IntN(3); w.chance(0.5) {
		h.crash(killed)
	}
}

func (m *machine) findHistory() {
	if st, err := m.process.shard.Status(m.id); err == nil {
		m.incarnation = st.Incarnation
	}
	m.group = m.process.world.history(m.id, m.incarnation)
}

// use is called at the start of each method. It fails the run if the machine is closed or has another history's files,
// and returns an error if the files are damaged.
func (m *machine) use() error {
	switch m.findHistory(); {
	case m.closed:
		m.process.world.fail("host %d used the state machine of group %d after closing it", m.process.id, m.id)
	case m.foreign:
		m.process.world.fail("host %d used another history's files for group %d", m.process.id, m.id)
	case m.damaged:
		return errDamagedFiles
	}
	return nil
}

// stampWith notes the last entry that the state reflects.
func (m *machine) stampWith(stamp statemachine.Stamp, index uint64, level uint16) {
	m.stamp, m.stampedAt, m.level = stamp, index, level
	m.files.group, m.files.incarnation = m.id, m.incarnation
}

func (m *machine) Apply(batch []*replica.Command) error {
	if err := m.use(); err != nil {
		return err
	}
	w := m.process.world
	if len(batch) > 1 {
		w.reach("batch of several commands")
	}
	m.process.jobTakes += m.process.delay(m.process.commandDelay * time.Duration(len(batch)))
	for _, cmd := range batch {
		cmd.Result = m.apply(*cmd)
		// Apply is called so often that most calls must be skipped here, or no other method would ever be the one to
		// fail.
		if m.process.callsToMachineError > 0 && w.chance(0.2) {
			if err := m.process.machineError("Apply"); err != nil {
				return err // the rest of the batch is left out, and its start may be on disk
			}
		}
	}
	return nil
}

// apply runs a command, which is the number of an attempt and then padding, and returns the register's former value.
func (m *machine) apply(cmd replica.Command) []byte {
	w := m.process.world
	a := w.attempts[binary.LittleEndian.Uint64(cmd.Data)]
	old := m.Values[a.key]
	m.Values[a.key], m.Index, m.History = a.value, cmd.Index, mixed(m.History, cmd.Index<<32|a.value)
	m.checkApply(cmd, a, old)
	if m.group.kind == diskKind && m.process.syncsFiles && cmd.Level > m.level {
		w.fail("host %d applied entry %d of group %d at a level that Sync was not told of", m.process.id, cmd.Index, m.id)
	}
	m.stampWith(cmd.Stamp, cmd.Index, cmd.Level)
	m.maybeSave()
	return binary.LittleEndian.AppendUint64(nil, old)
}

func (m *machine) maybeSave() {
	if p := m.process; m.group.kind == diskKind && !p.dying && p.world.chance(0.3) {
		p.files[m.id] = m.files
	}
}

func (m *machine) sync(at replica.Point) (statemachine.Stamp, error) {
	p := m.process
	err := m.use()
	if err == nil {
		err = p.machineError("Sync")
	}
	if err != nil {
		return statemachine.Stamp{}, err
	}
	if at.Level > m.level {
		p.world.reach("state machine learns of a level")
	}
	if m.checkPoint(at); at.Level > m.level || p.world.chance(0.5) { // or else it keeps the stamp of its last command
		m.stampWith(at.Stamp, at.Index, at.Level)
	}
	if !p.dying {
		p.world.reach("state machine makes itself durable")
		p.files[m.id] = m.files
	}
	return m.stamp, nil
}

func (m *machine) Query(_ context.Context, query []byte) ([]byte, error) {
	if err := m.use(); err != nil {
		return nil, err
	}
	if p := m.process; p.callsToMachineError > 0 && p.world.chance(0.2) {
		if err := p.machineError("Query"); err != nil {
			return nil, err
		}
	}
	return binary.LittleEndian.AppendUint64(nil, m.Values[query[0]]), nil
}

// checkPoint checks the index and level that the engine has given the machine against the committed log, and against
// the machine's state. It allows for a bootstrap and a recovery, which take snapshots of states that are not committed.
func (m *machine) checkPoint(at replica.Point) {
	g := m.group
	if at.Index < m.Index || (at.Index > 0 && g.survivor != m.process.host && (at.Index > g.commit() || at.Level != g.committed[at.Index].active.App)) {
		m.process.world.fail("host %d names entry %d at level %d for group %d, whose last command is %d", m.process.id, at.Index, at.Level, g.id, m.Index)
	}
}

func (m *machine) Snapshot(at replica.Point) func(io.Writer) error {
	damage := m.use()
	m.checkPoint(at)
	p, captured, written := m.process, m.image, false
	if m.group.survivor == p.host {
		m.group.captured, m.group.capturedAt = captured, at.Index
	}
	p.captures++
	return func(w io.Writer) error {
		if written {
			p.world.fail("host %d wrote one capture of group %d twice", p.id, m.id)
		}
		written = true
		if p.captures--; damage != nil {
			return damage
		}
		return p.writeImage(captured, w)
	}
}

func (p *process) writeImage(state image, w io.Writer) error {
	b, err := binary.Append(nil, binary.LittleEndian, state)
	if err == nil {
		_, err = w.Write(b)
	}
	if err == nil {
		err = p.machineError("a snapshot") // when half of it is written
	}
	if err == nil {
		_, err = w.Write(state.padding(p.world.snapshotPaddedBytes))
	}
	return err
}

func (m *machine) Restore(at replica.Point, r io.Reader) error {
	if err := m.use(); err != nil {
		return err
	}
	p, g := m.process, m.group
	if c := p.world.wanted[m.id-1]; g.kind == diskKind && p.files[m.id].predateGroup() && (p.id != c.founders[0] || c.given != nil) {
		p.world.fail("host %d overwrites files that group %d was not founded on", p.id, m.id)
	}
	p.jobTakes = p.restoreTime(g)
	if err := binary.Read(r, binary.LittleEndian, &m.image); err != nil {
		return err
	}
	if err := p.machineError("Restore"); err != nil {
		m.Values = [keys]uint64{} // it is left with half of the state
		return err
	}
	padding, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	p.world.reach("state machine restored")
	m.checkPoint(at)
	if p.stateLost && g.kind == diskKind {
		p.world.reach("state machine that lost its own disk is refilled")
	}
	want := g.stateAt(m.Index)
	if m.incarnation != g.incarnation { // its recovery is not stored yet
		want = g.captured
	}
	if m.image != want || !bytes.Equal(padding, m.padding(p.world.snapshotPaddedBytes)) {
		p.world.fail("host %d restored group %d to a state that it never had: %+v", p.id, m.id, m.image)
	}
	m.stampWith(at.Stamp, at.Index, at.Level)
	m.tentative = false
	m.maybeSave()
	return nil
}
