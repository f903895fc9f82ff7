package flat

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/afloat-raft/afloat/backend/syncguard"
	"github.com/afloat-raft/afloat/disk"
)

// syncedName is the file that records how far the log has been durable. Unlike the empty frame that records the same
// within the log, it is synced itself, and damage to the end of the log does not affect it.
const syncedName = "SYNCED"

// ordinal returns p as one number, which is higher for later positions in the log.
func (p position) ordinal() uint64 { return uint64(p.segment)<<32 | uint64(p.offset) }

// Attest implements [backend.Attester].
func (in *instance) Attest() error {
	return in.writing("attest", func() (err error) {
		w, o := &in.writer, in.options
		if w.attested == nil {
			f, err := o.FS.Edit(in.path(syncedName))
			if errors.Is(err, fs.ErrNotExist) {
				f, err = o.FS.Create(in.path(syncedName))
			}
			if err != nil {
				return err
			}
			w.attested = f
			if err := o.FS.SyncDir(o.Dir); err != nil {
				return err
			}
		}
		stamp := syncguard.AppendStamp(nil, o.Instance, position{w.active.id, w.offset}.ordinal())
		err = disk.Write{File: w.attested, Bytes: stamp}.Save()
		if failed, ok := errors.AsType[*fs.PathError](err); ok && failed.Op == "write" && errors.Is(err, syscall.EIO) { // A failed sync is final.
			if err = disk.Overwrite(w.attested, stamp); err == nil {
				err = w.attested.Sync()
			}
		}
		return err
	})
}

// checkAttested refuses a log that ends before the position in SYNCED, or before Options.MinSequence. A SYNCED that
// is missing or torn proves nothing, and neither does one in a bad sector, once the store knows of that.
func (in *instance) checkAttested(end position) error {
	b, err := disk.ReadFile(in.options.FS, in.path(syncedName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrLasting) {
		return err
	}
	if instance, synced, ok := syncguard.DecodeStamp(b); ok && instance == in.options.Instance && end.ordinal() < synced {
		return damaged("the log has lost its end: it breaks off at byte %d of %s, and was synced beyond that", end.offset, segmentName(end.segment, logKind))
	}
	return in.options.CheckSequence(in.index.sequence)
}
