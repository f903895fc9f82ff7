package supervise

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

// retryPause is how soon a file that could not be written is tried again.
const retryPause = time.Second

// writeLine replaces a file's contents with one short line. If no new file can be created, as on a full disk, it
// overwrites the old file in place, which needs no space. The line is then padded with spaces to the old length, and
// fits in one sector.
func writeLine(path, line string) error {
	refusal := disk.ReplaceFile(disk.OS(), path, []byte(line+"\n"))
	if refusal == nil {
		return nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return refusal
	}
	old, err := f.Stat()
	if err == nil {
		_, err = fmt.Fprintf(f, "%-*s\n", max(0, int(old.Size())-1), line)
	}
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil { // even after a failure
		return errors.Join(refusal, err)
	}
	return nil
}

// insist calls write, and if that fails, keeps retrying in the background. The retries have ended once stop returns.
func (o *Options) insist(complaint string, write func() error) (stop func()) {
	err := write()
	if err == nil {
		return func() {}
	}
	o.Logger.Error(complaint+", and will keep trying", "err", err)
	stopped := make(chan struct{})
	var tries sync.WaitGroup
	tries.Go(func() {
		for ; err != nil; err = write() {
			select {
			case <-stopped:
				return
			case <-time.After(retryPause):
			}
		}
	})
	return func() {
		close(stopped)
		tries.Wait()
	}
}

// notePID writes the host's pidfile. If that fails, it removes the old file, whose id may belong to another process by
// now.
func (o *Options) notePID(pid int) error {
	if o.PIDFile == "" {
		return nil
	}
	if err := writeLine(o.PIDFile, fmt.Sprint(pid)); err != nil {
		return errors.Join(err, o.removePID())
	}
	return nil
}

func (o *Options) removePID() error {
	if err := os.Remove(o.PIDFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
