package freshness

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A replica that is refilled on a new disk learns from its group that another store of its host, its predecessor, was
// accepted. It cannot tell which of the two the operator accepted last. So each acceptance leaves a note in the runtime
// folder, which names the store. The note survives a restart, but neither a reboot nor a start of the host on another
// store.
const acceptedMagic = "AFLOATY1"

func (f *MarkFile) acceptedName() string {
	return fmt.Sprintf("host-%d.accepted", f.owner.Record().Host)
}

// RememberAcceptance notes that an operator has just accepted the store with this id. A failure is only logged.
func (f *MarkFile) RememberAcceptance(id uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.acceptedID = id
	f.writeAcceptance()
}

// writeAcceptance writes the note, if there should be one. The caller holds mu.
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

// RecallAcceptance reads the note at a start. The note counts only if the disk is current, and it names this store in this very folder.
// Any other note is deleted.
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

// AcceptedLast reports whether this start has found that, of all the host's stores, an operator has accepted this one last.
func (f *MarkFile) AcceptedLast() bool { return f.acceptedLast }
