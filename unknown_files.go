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

// oldLogsNote names the small file (a note) in which the host records where each log ended when the store was found to
// be an old copy.
//
// With Config.DistrustFiles, a replica quarantines its state machine's files if they are ahead of an old store: see
// internal/replica/unknown_files.go. But the log may catch up before the files are checked, which would hide that they
// were ahead. So the note is written before any log can grow. If that fails, the host stops, because its next start
// would trust the files.

const oldLogsNote = "afloat-old-logs"

// unknownFiles tracks the replicas that this host started with, and whose state machine's files are not yet known to
// belong to this store.
type unknownFiles struct {
	// saving is held while the file oldLogsNote is written.
	saving sync.Mutex

	mu sync.Mutex
	// ends has, for each tracked replica, the last index that its state machine's files may hold. old has the same for
	// the replicas whose store was found to be an old copy, and is saved in the file oldLogsNote.
	ends, old map[GroupID]uint64
	unsaved   bool
}

// recallOldLogs fills in h.unknownFiles from the store, and from the saved record of where the logs ended when the
// store was found to be an old copy. It then saves that record again. It runs before any replica starts.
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

// noteOldLogs saves where each tracked log ended. It is called when a peer has shown the store to be an old copy,
// before the replicas are told.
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

// oldLogEnd returns where a group's log ended, if its store was found to be an old copy. It implements
// [replica.Config.OldLogEnd].
func (u *unknownFiles) oldLogEnd(group GroupID) (end uint64, isOld bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	end, isOld = u.old[group]
	return end, isOld
}

// forget stops tracking a replica whose state machine's files are now known to belong to this store, and reports
// whether the file oldLogsNote must be saved again. A crash before that only makes the replica fetch its state from a
// peer.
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
