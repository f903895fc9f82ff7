package machine

import (
	"fmt"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/statemachine"
)

// Refusal says why an entry's command has no result. Every replica refuses the same entries.
type Refusal uint8

// The refusals. After ResultLost the request has certainly run, and after TooOld it may have. After any other refusal
// it has not.
const (
	NotRefused Refusal = iota
	Dissolved          // The group had ended before the entry.
	Malformed          // The entry's data is not a request.
	AfterAhead         // The After of the request id is not before the entry's index.
	TooOld             // The session table no longer knows whether the request has run.
	IDReused           // The request id was used before, for another command.
	ResultLost         // The request has run earlier, and its result was dropped.
)

// Outcome is the result of applying the entry at an index, or the reason why it has none.
type Outcome struct {
	statemachine.Result
	Refusal Refusal
}

// set records a result or a refusal. o is nil for an entry that nobody on this host waits for, and set then does
// nothing.
func (o *Outcome) set(data []byte, refusal Refusal) {
	if o != nil {
		o.Data, o.Refusal = data, refusal
	}
}

// commandBatch gathers the commands for one call of a state machine's Apply.
//
// Whether a request runs never depends on any result, so the session table decides that
// as each command is gathered. The table is given the results after the call.
type commandBatch struct {
	commands []statemachine.Command
	pointers []*statemachine.Command
	// owners has one element for each command.
	owners []owner
	bytes  int
	// spare is the buffer that is reused for the commands of state machines that set ReuseData, and so keep no
	// command's bytes after Apply.
	spare []byte
}

// owner says where a command's result goes: to its session's record, and to a caller that waits on this host. Either
// pointer may be nil.
type owner struct {
	session *session
	seq     uint64
	outcome *Outcome
}

// batches is a pool shared by all machines, since a host has thousands of replicas and few of them apply at once.
var batches = sync.Pool{New: func() any { return new(commandBatch) }}

func (b *commandBatch) reset() {
	*b = commandBatch{commands: emptied(b.commands), pointers: emptied(b.pointers), owners: emptied(b.owners), spare: b.spare}
}

// maxSpareBytes is the largest buffer that is kept, since steady traffic would keep a huge one alive for ever.
const maxSpareBytes = 2 << 20

// buffer returns room for a copy of the batch's commands.
func (b *commandBatch) buffer(reuse bool) []byte {
	if !reuse || b.bytes > maxSpareBytes {
		return make([]byte, 0, b.bytes)
	}
	b.spare = slices.Grow(b.spare, b.bytes)
	return b.spare
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// Apply applies the committed entries that follow [Machine.Applied]. The outcomes name some of those entries by
// index, in order, and Apply fills them in. The machine must be open. After an error, neither the outcomes nor the
// machine may be used.
func (m *Machine) Apply(entries []backend.Entry, outcomes []Outcome) error {
	b := batches.Get().(*commandBatch) //nolint:forcetypeassert // the pool holds nothing else
	defer batches.Put(b)
	defer b.reset()
	prefetch(entries)
	for i := range entries {
		var outcome *Outcome
		if len(outcomes) > 0 && outcomes[0].Index == entries[i].Index {
			outcome, outcomes = &outcomes[0], outcomes[1:]
		}
		if err := m.gather(b, &entries[i], outcome); err != nil {
			return err
		}
		if b.bytes >= m.sessions.limits.ApplyBytes { // Compressed entries can hold far more than their size.
			if err := m.flush(b); err != nil {
				return err
			}
		}
	}
	return m.flush(b)
}

// prefetch reads the first byte of each entry, which is usually no longer in the processor's cache. In so short a loop
// the cache misses overlap, whereas gather would wait for each in turn.
//
//go:noinline
func prefetch(entries []backend.Entry) (unused byte) {
	for i := range entries {
		if data := entries[i].Data; len(data) > 0 {
			unused |= data[0]
		}
	}
	return unused
}

// gather processes the next entry, and adds its command to the batch if the command is to run.
func (m *Machine) gather(b *commandBatch, e *backend.Entry, outcome *Outcome) error {
	at := backend.Position{Index: e.Index, Term: e.Term}
	if err := m.kept.checkAgainst(at); err != nil {
		return err
	}
	if outcome != nil && e.Index <= m.kept.Index { // To go on would skip the write, and yet acknowledge it.
		return Foreign("they end with entry %d, and the group has only now made entry %d", m.kept.Index, e.Index)
	}
	if m.dissolved {
		outcome.set(nil, Dissolved)
		return nil
	}
	level := m.levels.Active.App
	m.levels = raft.NextLevels(m.levels, e)
	if e.Index != m.applied+1 || !m.levels.Active.Covers(e.Level) {
		return fmt.Errorf("entry %d of level %v cannot follow entry %d at level %v", e.Index, e.Level, m.applied, m.levels.Active)
	}
	m.applied, m.appliedTerm = e.Index, e.Term
	m.dissolved = e.Kind == backend.EntryDissolve && !m.isTentative(e.Index)
	if m.levels.Active.App > level && e.Index > m.kept.Index && m.kind.Sync != nil {
		return m.announceLevel(b)
	}
	if !IsCommand(e) {
		return m.runSampled(b, e)
	}
	id, data, err := DecodeRequest(e)
	if err != nil || e.Data[0]&flagTime != 0 && e.Level.Protocol < raft.LevelTime { // Earlier builds refuse that flag.
		outcome.set(nil, Malformed)
		return nil
	}
	m.sessions.time = max(m.sessions.time, timeOf(e.Data))
	screening, err := m.screen(data)
	switch {
	case err != nil:
		return err
	case screening.Declined != nil && (id.Client == 0 || !m.sessions.mayHaveRun(m.inTable(id, screening.Origin))): // Otherwise the session table answers, and runs nothing.
		outcome.set(slices.Clone(screening.Declined), NotRefused)
		return nil
	case screening.Alone:
		return m.runAlone(b, e, id, data, outcome)
	}
	return m.add(b, e, id, screening.Origin, data, outcome)
}

// runAlone applies a command in a batch of its own, and lets it export or import the session table.
func (m *Machine) runAlone(b *commandBatch, e *backend.Entry, id RequestID, data []byte, outcome *Outcome) error {
	if err := m.flush(b); err != nil {
		return err
	}
	if err := m.add(b, e, id, 0, data, outcome); err != nil || len(b.commands) == 0 {
		return err
	}
	b.commands[0].Requests = requests{m, e.Index}
	return m.flush(b)
}

// add adds an entry's command to the batch, unless the session table refuses the request or knows that it has already
// run.
func (m *Machine) add(b *commandBatch, e *backend.Entry, id RequestID, origin backend.GroupID, data []byte, outcome *Outcome) error {
	at, level := backend.Position{Index: e.Index, Term: e.Term}, m.levels.Active.App
	var s *session
	if id.Client != 0 {
		m.sessions.reserves = m.reserves()
		if id = m.inTable(id, origin); origin != 0 {
			m.leapPast(id.After, e.Index)
		}
		var earlier []byte
		var refusal Refusal
		if s, earlier, refusal = m.sessions.begin(id, data, e.Index); refusal == ResultLost && outcome != nil {
			// The request's first attempt may be in this very batch, and have no result yet. Apply the batch, and look
			// again.
			if err := m.flush(b); err != nil {
				return err
			}
			s, earlier, refusal = m.sessions.begin(id, data, e.Index)
		}
		if s == nil {
			outcome.set(slices.Clone(earlier), refusal)
			return nil
		}
	}
	if e.Index > m.kept.Index { // An entry that the files already hold is replayed only for the session table.
		if err := m.checkLevel(m.levels.Active.App, e.Index); err != nil {
			return err
		}
		b.commands = append(b.commands, statemachine.Command{Index: e.Index, Term: e.Term, Time: m.now(), Level: level, Base: m.sessions.base, Stamp: m.pointAt(at, level).Stamp, Data: data})
		b.owners = append(b.owners, owner{session: s, seq: id.Seq, outcome: outcome})
		b.bytes += len(data)
	}
	return nil
}

// announceLevel tells a state machine that keeps its own files that the application's feature level has risen, by
// calling its Sync. It does not wait for the next command, since there may never be one, and the files must be
// converted anyway.
func (m *Machine) announceLevel(b *commandBatch) error {
	err := m.flush(b)
	if err == nil {
		m.layout.Lock()
		defer m.layout.Unlock()
		_, err = m.sync()
	}
	return err
}

// flush applies the batch, hands out its results, and empties it.
func (m *Machine) flush(b *commandBatch) error {
	if len(b.commands) == 0 {
		return nil
	}
	// The log's own bytes may still be on their way to the disk or to a follower, so the machine gets a copy.
	copies := b.buffer(m.kind.ReuseData)
	for i := range b.commands {
		c, start := &b.commands[i], len(copies)
		copies = append(copies, c.Data...)
		c.Data = slices.Clip(copies[start:])
		b.pointers = append(b.pointers, c)
	}
	last := b.commands[len(b.commands)-1].Index
	if err := guard("Apply", func() error { return m.callApply(b.pointers) }); err != nil {
		return err
	}
	m.lastCommand = last
	// A result may be part of the state machine's state, or a constant that it returns to everyone. So each receiver
	// gets its own copy.
	for i, o := range b.owners {
		if b.commands[i].Requests == nil { // An export may differ between replicas, since it depends on where batches have ended.
			m.results.add(b.commands[i].Index, b.commands[i].Result)
		}
		if o.session != nil {
			m.sessions.end(o.session, o.seq, slices.Clone(b.commands[i].Result))
		}
		if o.outcome != nil {
			o.outcome.set(slices.Clone(b.commands[i].Result), NotRefused)
		}
	}
	b.reset()
	return nil
}

// reserves reports whether the group has reached the application feature level (Kind.ReserveLevel) from which each
// client's newest requests have reserved room in the session table.
func (m *Machine) reserves() bool {
	return m.kind.ReserveLevel != 0 && m.levels.Active.App >= m.kind.ReserveLevel
}
