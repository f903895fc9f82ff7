package hashicorp

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

// position identifies the last command that has run, by Afloat's term and the leader's sequence number. Seq is 0 if no
// command of that term has run.
type position struct{ Term, Seq uint64 }

// admit reports whether a command should run, and if so advances the position to it. A command runs only if it was
// accepted in the term of its entry, and is next in its leader's order: see [pipeline]. That depends on the log alone,
// so all replicas agree.
func (p *position) admit(c *command) bool {
	if c.term != p.Term || c.seq <= p.Seq || c.seq > p.Seq+1 && !c.oldest {
		return false
	}
	p.Seq = c.seq
	return true
}

// view is the replicated state that the adapter keeps beside the FSM's own. It is never changed in place.
type view struct {
	// IndexBase and TermBase are added to Afloat's indexes and terms, so that those which the application sees keep
	// rising after an import or a Restore.
	IndexBase, TermBase uint64
	// Servers is the configuration that was recorded at ServersIndex. While ServersIndex is 0, it is the configuration
	// of the bootstrap.
	Servers      []raft.Server
	ServersIndex uint64
	// History is drawn at random by each forced recovery. It is 0 before the first, and in whatever has passed through
	// a snapshot of version 0.1.0.
	History uint64 `cbor:",omitempty"`
}

// machine is the state machine that runs the FSM. The adapter cannot create a new FSM, so the same machine serves every
// replica that this host holds, one after another.
type machine struct {
	fsm      raft.FSM
	maxBatch int
	// recoversItself is NoSnapshotRestoreOnStart: the FSM starts with the state of the store's newest snapshot.
	recoversItself bool
	snaps          *snapshotStore
	pipeline       *pipeline
	// dir is the host's folder. isNew means that it had no replica at the start.
	isNew  bool
	dir    string
	logger *slog.Logger

	// persisting is held from a capture of the FSM until it is stored, and is taken before mu. mu guards the fields
	// down to outcomes against snapshotLocally and tryUpload, since Afloat's own calls take turns.
	persisting, mu sync.Mutex

	position position
	upload   upload
	holding  holding
	// holds is the application's index up to which the FSM has applied the log, and the highest term among those
	// entries. No entry up to that index is given to it again. No command is between changedAt and that index.
	holds     logEnd
	changedAt atomic.Uint64
	// capturedAt is the index of the store's newest snapshot, which the next one must not be below.
	capturedAt uint64
	// loaded means that holds describes the FSM. used means that this process has given the FSM a snapshot or an entry.
	loaded, used bool
	// tried means that the FSM has the state of a Restore that is not committed: see restore.go.
	tried bool
	// logs are the entries that have yet to be given to the FSM. outcomes have yet to be reported to the pipeline. A
	// log's outcome, if it has one, is the one with the same index.
	logs     []*raft.Log
	outcomes []outcome

	view atomic.Pointer[view]
	// applied is the index of the last command that has run.
	applied atomic.Uint64
	// doubtedUntil is the index that applied must reach before the FSM may be read again, after it has tried a Restore.
	doubtedUntil atomic.Uint64
	// replacements counts how often the FSM's state has been replaced.
	replacements atomic.Uint64
	// failure is set while the FSM's last Restore has failed, so that its state is unknown.
	failure atomic.Pointer[error]
	// nextFailedSnapshot is a future that finishes with the error of the next snapshot that fails.
	nextFailedSnapshot atomic.Pointer[future]
}

func newMachine(fsm raft.FSM, conf *raft.Config, snaps raft.SnapshotStore, l *pipeline, host afloat.Config) *machine {
	m := &machine{
		fsm: fsm, maxBatch: conf.MaxAppendEntries, recoversItself: conf.NoSnapshotRestoreOnStart,
		snaps: &snapshotStore{SnapshotStore: snaps}, pipeline: l, dir: host.Dir, logger: host.Logger,
	}
	m.view.Store(&view{})
	m.nextFailedSnapshot.Store(newFuture())
	return m
}

func (m *machine) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.upload.discard()
}

// crashOnPanic lets a panic of the FSM end the process, as it does under hashicorp/raft.
// Afloat would recover, and replay the log into the same FSM, which may be left with half a command or a held lock.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		stack := debug.Stack()
		go func() { panic(fmt.Sprintf("%v\n\n%s", cause, stack)) }()
		select {}
	}
}

func (m *machine) Apply(batch []*afloat.Command) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer crashOnPanic()
	for _, entry := range batch {
		if entry.Term != m.position.Term {
			if m.tried {
				return errNotCommitted
			}
			m.position = position{Term: entry.Term}
			m.upload.discard()
		}
		if c, ok := decodeCommand(entry.Data); ok && m.position.admit(&c) {
			if err := m.run(&c, entry.Index); err != nil {
				return err
			}
		}
	}
	m.flush()
	return nil
}

func (m *machine) run(c *command, entryIndex uint64) (err error) {
	v := m.view.Load()
	o := outcome{term: c.term, seq: c.seq, index: entryIndex + v.IndexBase}
	logOf := func(kind raft.LogType) *raft.Log {
		return &raft.Log{
			Index: o.index, Term: c.term + v.TermBase, Type: kind, AppendedAt: time.Unix(0, c.unixNanos),
			Data: append([]byte(nil), c.data...), Extensions: append([]byte(nil), c.extensions...),
		}
	}
	if m.tried && c.op != opRestore {
		return errNotCommitted
	}
	switch c.op {
	case opApply:
		err = m.enqueue(logOf(raft.LogCommand))
	case opBarrier:
		if len(c.data) > 0 {
			m.upload.endsAt = entryIndex
		}
	case opConfiguration:
		next := *v
		next.Servers, next.ServersIndex = raft.DecodeConfiguration(c.data).Servers, o.index
		m.view.Store(&next)
		err = m.enqueue(logOf(raft.LogConfiguration))
	case opChunk:
		err = m.upload.add(m.dir, c.data)
	case opRestore:
		m.flush()
		o.index, err = m.installUpload(c.data, entryIndex)
	case opDiscard:
		m.upload.discard()
	default:
		err = fmt.Errorf("entry %d has operation %d, which this build does not know", entryIndex, c.op)
	}
	if err == nil {
		m.outcomes = append(m.outcomes, o)
	}
	return err
}

// enqueue queues a log for the FSM, unless the FSM holds it already.
func (m *machine) enqueue(log *raft.Log) error {
	switch {
	case log.Index > m.holds.Index:
		m.logs = append(m.logs, log)
		if log.Type == raft.LogCommand {
			m.changedAt.Store(log.Index)
		}
	case log.Type == raft.LogCommand && m.holds.Term != 0 && log.Term > m.holds.Term: // as when a cluster goes on from old disks
		err := fmt.Errorf("the FSM's state ends at index %d in term %d, so it cannot have entry %d of term %d, and is rebuilt", m.holds.Index, m.holds.Term, log.Index, log.Term)
		return errors.Join(err, m.disown()) // even after a failure
	}
	return nil
}

// flush gives the waiting logs to the FSM, and then the outcomes to the pipeline.
func (m *machine) flush() {
	rest := m.outcomes
	for logs := range slices.Chunk(m.logs, m.maxBatch) {
		n := 0
		for i, response := range m.applyLogs(logs) {
			for ; n < len(rest) && rest[n].index <= logs[i].Index; n++ {
				if rest[n].index == logs[i].Index {
					rest[n].response = response
				}
			}
		}
		last := logs[len(logs)-1]
		m.holds, m.used = logEnd{last.Term, last.Index}, true
		m.report(rest[:n], 0)
		rest = rest[n:]
	}
	m.report(rest, m.position.Term)
	clear(m.logs)
	clear(m.outcomes)
	m.logs, m.outcomes = m.logs[:0], m.outcomes[:0]
}

func (m *machine) report(outcomes []outcome, term uint64) {
	if len(outcomes) > 0 {
		m.applied.Store(outcomes[len(outcomes)-1].index)
	}
	m.pipeline.applied(outcomes, term)
}

// applyLogs returns one response for each log.
func (m *machine) applyLogs(logs []*raft.Log) []any {
	if batching, ok := m.fsm.(raft.BatchingFSM); ok {
		responses := batching.ApplyBatch(slices.Clone(logs))
		if len(responses) != len(logs) {
			panic(fmt.Sprintf("ApplyBatch has returned %d responses for %d logs", len(responses), len(logs)))
		}
		return responses
	}
	responses := make([]any, len(logs))
	for i, log := range logs {
		if log.Type == raft.LogCommand {
			responses[i] = m.fsm.Apply(log)
		} else if store, ok := m.fsm.(raft.ConfigurationStore); ok {
			store.StoreConfiguration(log.Index, raft.DecodeConfiguration(log.Data))
		}
	}
	return responses
}

// Query returns nothing, since programs read their FSM directly. A read is still useful, because it waits until the
// machine is current.
func (m *machine) Query(context.Context, []byte) ([]byte, error) { return nil, nil }
