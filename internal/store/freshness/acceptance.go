package freshness

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// An operator accepts a store by confirming that it is on the host's real volume. A replica that catches up on a new
// disk learns from its group that another store of its host was accepted, but cannot tell which of the two was accepted
// last. So each acceptance leaves a file in the runtime folder, which names the store. The file survives a restart, but
// neither a reboot nor a start of the host on another store.
const acceptedMagic = "AFLOATY1"

func (f *MarkFile) acceptedName() string {
	return fmt.Sprintf("host-%d.accepted", f.owner.Record().Host)
}

// RememberAcceptance notes that an operator has just confirmed the store with this id as the host's real one. A failure
// is only logged.
func (f *MarkFile) RememberAcceptance(id uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.acceptedID = id
	f.writeAcceptance()
}

// writeAcceptance writes the file that names the store which an operator has confirmed last, if there should be one.
// The caller holds mu.
func (f *MarkFile) writeAcceptance() {
	if f.acceptedID == 0 || f.file == nil || f.closed {
		return
	}
	file, err := f.Folder.Open(f.acceptedName(), true)
	if err == nil {
		_, err = file.WriteAt(record.AppendNumbers(nil, acceptedMagic, f.acceptedID, f.owner.FolderID()), 0)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		f.owner.Log.Warn("cannot note the acceptance in the runtime folder; if the host restarts before it has caught up, accept it again", "err", err)
	}
}

// RecallAcceptance reads, at a start, the file that names the store which an operator has confirmed last. The file
// counts only if the disk is current, and it names this store in this very folder. Otherwise it is deleted.
func (f *MarkFile) RecallAcceptance(disk State) error {
	id := f.owner.Record().ID
	note, err := folder.ReadFile(f.Folder, f.acceptedName())
	f.acceptedLast = disk == Current && bytes.Equal(note, record.AppendNumbers(nil, acceptedMagic, id, f.owner.FolderID()))
	if f.acceptedLast {
		f.acceptedID = id
	} else if len(note) > 0 {
		return ignoreAbsent(f.Folder.Remove(f.acceptedName()))
	}
	return err
}

// AcceptedLast reports whether this start has found that, of all the host's stores, this is the one that an operator
// has last confirmed as the real one.
func (f *MarkFile) AcceptedLast() bool { return f.acceptedLast }
