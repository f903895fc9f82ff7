package afloat

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/backend"
)

// With Config.DistrustFiles, a replica sets aside files that go beyond an old store: see internal/replica/unknown_files.go.
// It may catch up first, and the store then no longer shows that. So the host notes where the old logs ended, before any can grow.
// If it cannot, it does not run: its next start would take the files for the store's own.

const oldLogsNote = "afloat-old-logs"

// unknownFiles is about the replicas that this host has started with, and whose files are not yet known to be their store's own.
type unknownFiles struct {
	// saving is held while the note is written.
	saving sync.Mutex

	mu sync.Mutex
	// ends has the last entry that such a replica's files may hold. old has those whose store was found old, and is what the note says.
	ends, old map[GroupID]uint64
	unsaved   bool
}

// recallOldLogs is called before any replica starts.
func (h *Host) recallOldLogs() error {
	if !h.config.DistrustFiles || h.store.KeepsFormerAuthority() {
		return nil
	}
	var noted map[GroupID]uint64
	if data, err := h.store.LastingNote(oldLogsNote); err == nil {
		_ = json.Unmarshal(data, &noted) // The store has verified the bytes that saveOldLogs wrote.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	u := &h.unknownFiles
	u.ends, u.old = map[GroupID]uint64{}, map[GroupID]uint64{}
	for _, r := range h.store.Replicas() {
		if r.Removed != 0 || !slices.ContainsFunc(h.config.Kinds, func(k Kind) bool { return k.Name == r.Kind && k.Open != nil }) {
			continue
		}
		u.ends[r.Group] = r.Last
		if end, isNoted := noted[r.Group]; isNoted {
			u.old[r.Group] = min(end, r.Last)
		} else if r.Standing == backend.Stale {
			u.old[r.Group] = r.Last
		}
	}
	u.unsaved = len(u.old)+len(noted) > 0
	if err := h.saveOldLogs(); len(u.old) > 0 {
		return err
	}
	return nil // A note that is out of date costs only a refill.
}

// noteOldLogs is called when a peer has shown the store to be old, before its replicas are told.
func (h *Host) noteOldLogs() error {
	u := &h.unknownFiles
	u.mu.Lock()
	for group, end := range u.ends {
		if _, isNoted := u.old[group]; !isNoted {
			u.old[group], u.unsaved = end, true
		}
	}
	u.mu.Unlock()
	return h.saveOldLogs()
}

// oldLogEnd is [replica.Config.OldLogEnd].
func (u *unknownFiles) oldLogEnd(group GroupID) (end uint64, isOld bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	end, isOld = u.old[group]
	return end, isOld
}

// forget drops a replica whose files are its store's own, and reports whether the note must be saved. Until then a crash costs it a refill.
func (u *unknownFiles) forget(group GroupID) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	_, wasNoted := u.old[group]
	delete(u.ends, group)
	delete(u.old, group)
	u.unsaved = u.unsaved || wasNoted
	return wasNoted
}

func (h *Host) saveOldLogs() error {
	u := &h.unknownFiles
	u.saving.Lock()
	defer u.saving.Unlock()
	u.mu.Lock()
	due := u.unsaved
	data, err := json.Marshal(u.old)
	u.unsaved = false
	u.mu.Unlock()
	if due && err == nil {
		err = h.store.SaveNote(oldLogsNote, data)
	}
	if err == nil {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.unsaved = true
	return fmt.Errorf("the store is an old copy, and cannot record where its logs end: %w", err)
}
