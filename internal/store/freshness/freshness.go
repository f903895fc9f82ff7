// Package freshness decides whether a store's disk is current: whether it still holds everything that the store has
// acknowledged.
//
// Raft assumes that a disk never goes back in time. A restored backup, a cloned volume or a reverted virtual machine
// breaks that: the replica has forgotten votes and entries, and cannot tell so from its own files. So a store leaves
// evidence of how far it has come in places that are not restored with the disk:
//
//   - The [MarkFile] holds a watermark, called the mark. It is in memory, and survives the process but not a reboot.
//   - The [Anchor], which is optional, is a synced copy of the mark on another volume.
//   - The [Peers] of a host each note how far its store has come, and the store checks their notes against its
//     [History].
//
// At each start, package store collects the [Evidence], and [Judge] turns it into a [Verdict]. Judge does no I/O. The
// store then durably lowers the standing of its replicas as the verdict says, before it changes any of the evidence and
// before it serves.
//
// The package assumes that the runtime folder and the anchor's folder are never restored. It guarantees that a disk is
// judged current only if it has reached a mark or an anchor. docs/internals/store.md lists the rules, and test/spec has
// models of them.
package freshness

import (
	"errors"
	"io/fs"
	"log/slog"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Owner is what this package needs of the store whose disk it judges to be current or old.
type Owner struct {
	// Record returns what the STORE file holds now. The store's id in it is part of the names of the watermark and
	// anchor files, and changes if the disk is found to be an old copy.
	Record func() *record.Record
	// Dir is the store's folder. FolderID returns an identity of that folder which no copy of its files shares, or 0.
	Dir      string
	FolderID func() uint64
	// FS reaches Dir, and may use the reserved disk space if the disk is full. PlainFS never does.
	FS, PlainFS disk.FS
	// ReadSealed reads a sealed file in Dir, and calls decode unless there is no such file. If its error matches
	// [folder.ErrUnread], the file may be sound. After any other error the content is lost.
	ReadSealed func(name, magic string, decode func(*field.Reader)) error
	Log        *slog.Logger

	// Stop ends all writing, and returns the error that Err returns from then on.
	Stop func(cause error) error
	Err  func() error
	// Disown is like Stop, for a machine that was restored together with its memory. It also invalidates the record in
	// that memory of how far the disk was synced.
	Disown func(cause error)
}

func ignoreAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
