package hashicorp

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/raft"
)

// OldStore reads what a stopped server of hashicorp/raft has stored. Package oldstore has the usual ones.
type OldStore interface {
	// LastIndex and GetLog are those of a raft.LogStore.
	LastIndex() (uint64, error)
	GetLog(index uint64, log *raft.Log) error
	// Snapshot opens the newest snapshot. It returns nil metadata if there is none.
	Snapshot() (*raft.SnapshotMeta, io.ReadCloser, error)
	Close() error
}

// logEnd is the last entry of a log.
type logEnd struct{ Term, Index uint64 }

// compare orders logs as an election does.
func (e logEnd) compare(other logEnd) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index))
}

// oldData is an OldStore that has been read through once and checked, with what that has found.
type oldData struct {
	OldStore
	snapshotID string
	end        logEnd
	// servers is the latest configuration.
	servers []raft.Server
	// first is the index after the snapshot's. summaries has one summary for each entry, of the log from first up to it.
	first     uint64
	summaries []summary
}

func (d *oldData) logEnd() logEnd {
	if d == nil {
		return logEnd{}
	}
	return d.end
}

// openImport checks the old data, and makes this server a candidate for the bootstrap if it was a voter.
func (r *Raft) openImport(open func() (OldStore, error)) error {
	if open == nil || r.bootstrap.over {
		return nil
	}
	store, err := open()
	if err != nil {
		return fmt.Errorf("import: %w", err)
	}
	d := &oldData{OldStore: store}
	if err := cmp.Or(d.check(), d.checkApartFrom(r.machine.snaps)); err != nil {
		return errors.Join(fmt.Errorf("import: %w", err), store.Close())
	}
	r.bootstrap.old = d
	if find(withSuffrage(d.servers, raft.Voter), r.self.ID) >= 0 {
		r.bootstrap.servers = d.servers
	} else {
		r.config.Logger.Warn("this server is no voter in the log that it imports, so it waits for those that are", "id", r.self.ID, "servers", d.servers)
	}
	return nil
}

// check reads all that would be imported, to find damage before the bootstrap. It also finds the log's end and the
// latest configuration.
func (d *oldData) check() error {
	meta, state, err := d.openSnapshot()
	if err != nil {
		return err
	}
	defer state.Close()
	if err := copyExactly(io.Discard, state, meta.Size); err != nil {
		return err
	}
	d.snapshotID, d.end, d.servers = meta.ID, logEnd{meta.Term, meta.Index}, meta.Configuration.Servers
	d.first = meta.Index + 1
	err = d.eachLog(meta, func(log *raft.Log) (err error) {
		d.addSummary(log)
		switch d.end = (logEnd{log.Term, log.Index}); log.Type {
		case raft.LogCommand, raft.LogNoop, raft.LogBarrier:
		case raft.LogConfiguration:
			d.servers, err = decodeServers(log)
		default:
			err = fmt.Errorf("entry %d is of type %v, which protocol version 3 does not write", log.Index, log.Type)
		}
		return err
	})
	if err == nil && len(d.servers) == 0 {
		return errors.New("the old data has no configuration; start a server that never was a member without Import")
	}
	return cmp.Or(err, checkServers(d.servers))
}

func decodeServers(log *raft.Log) (_ []raft.Server, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("entry %d is damaged: %v", log.Index, cause)
		}
	}()
	return raft.DecodeConfiguration(log.Data).Servers, nil
}

func (d *oldData) checkApartFrom(snaps raft.SnapshotStore) error {
	list, err := snaps.List()
	if slices.ContainsFunc(list, func(m *raft.SnapshotMeta) bool { return m.ID == d.snapshotID }) {
		return errors.New("the snapshot store has the old snapshots, and would delete them; give NewRaft one in a new folder")
	}
	return err
}

// openSnapshot opens the newest old snapshot, or returns an empty one with index 0 if there is none.
func (d *oldData) openSnapshot() (*raft.SnapshotMeta, io.ReadCloser, error) {
	meta, state, err := d.Snapshot()
	if meta == nil && err == nil {
		return &raft.SnapshotMeta{}, io.NopCloser(bytes.NewReader(nil)), nil
	}
	return meta, state, err
}

// eachLog visits the entries that follow a snapshot.
func (d *oldData) eachLog(after *raft.SnapshotMeta, visit func(*raft.Log) error) error {
	last, err := d.LastIndex()
	if err != nil {
		return err
	}
	// A follower that was sent a snapshot may have kept a log that contradicts it. The entries after the snapshot
	// cannot then have been committed, so they are skipped.
	if overlap := new(raft.Log); after.Index > 0 && d.GetLog(after.Index, overlap) == nil && overlap.Term != after.Term {
		if d.GetLog(after.Index+1, overlap) == nil && overlap.Term < after.Term {
			return nil
		}
	}
	for index, term := after.Index+1, after.Term; index <= last; index++ {
		var log raft.Log
		if err := d.GetLog(index, &log); err != nil {
			return fmt.Errorf("entry %d is missing or damaged, and no snapshot covers it: %w", index, err)
		}
		if log.Index != index || log.Term < term {
			return fmt.Errorf("entry %d is damaged: it has index %d and term %d, after term %d", index, log.Index, log.Term, term)
		}
		term = log.Term
		if err := visit(&log); err != nil {
			return err
		}
	}
	return nil
}

// oldLog is an entry of the old log, as the first snapshot holds it.
type oldLog struct {
	_                struct{} `cbor:",toarray"`
	Index, Term      uint64
	Type             raft.LogType
	Data, Extensions []byte
	Seconds, Nanos   int64
}

// writeFirstSnapshot writes the group's initial snapshot, which has the old snapshot and the whole old log after it.
// That includes uncommitted entries, since a new leader of hashicorp/raft would commit them too.
func (d *oldData) writeFirstSnapshot(to io.Writer) error {
	meta, state, err := d.openSnapshot()
	if err != nil {
		return err
	}
	defer state.Close()
	w := bufio.NewWriter(to)
	h := snapshotHeader{View: view{IndexBase: d.end.Index, TermBase: d.end.Term, Servers: d.servers}, State: stateInfo{meta.Index, meta.Term, meta.Size}}
	if err := writeSnapshot(w, h, state); err != nil {
		return err
	}
	encoder := cbor.NewEncoder(w)
	err = d.eachLog(meta, func(l *raft.Log) error {
		if l.Type != raft.LogCommand && l.Type != raft.LogConfiguration {
			return nil
		}
		return encoder.Encode(oldLog{
			Index: l.Index, Term: l.Term, Type: l.Type, Data: l.Data, Extensions: l.Extensions,
			Seconds: l.AppendedAt.Unix(), Nanos: int64(l.AppendedAt.Nanosecond()),
		})
	})
	if err != nil {
		return err
	}
	return w.Flush()
}

// replayOldLog gives the FSM the imported entries at the end of a snapshot, under their old indexes and terms.
func (m *machine) replayOldLog(from io.Reader) error {
	for decoder := cbor.NewDecoder(from); ; {
		var l oldLog
		if err := decoder.Decode(&l); err == io.EOF {
			m.flush()
			return nil
		} else if err != nil {
			return err
		}
		log := &raft.Log{Index: l.Index, Term: l.Term, Type: l.Type, Data: l.Data, Extensions: l.Extensions, AppendedAt: time.Unix(l.Seconds, l.Nanos)}
		if err := m.enqueue(log); err != nil {
			return err
		}
		if len(m.logs) >= m.maxBatch {
			m.flush()
		}
	}
}
