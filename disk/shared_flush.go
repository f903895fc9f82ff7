package disk

import (
	"cmp"
	"context"
	"sync"
	"time"
)

// SharedFlush lets two goroutines make their writes durable with one flush of the disk's cache.
// One calls Lead, and syncs its file. The other calls Join, and its file is written out before that sync begins.
// Either call is as durable as [Write.Save] when it returns. Where the flush cannot be shared, or one of them comes too late, each syncs its own file.
// A SharedFlush serves one call of each.
type SharedFlush struct {
	device uint64
	// joiners has no buffer, so a joiner is either taken and answered, or never seen.
	joiners chan *joiner
	ended   <-chan struct{}
	end     func()
}

// joiner is a file that waits for the flush, and what has come of that.
type joiner struct {
	file *osFile
	// durable says that the file was written out, and the disk then flushed. err is a failure of that file alone.
	durable bool
	err     error
	done    chan struct{}
}

// NewSharedFlush returns a flush of the disk that holds a file, or nil unless that file is on ext4.
// Lead and Join wait for each other until patience has passed, or End is called.
func NewSharedFlush(onDisk File, patience time.Duration) *SharedFlush {
	own := innermost(onDisk)
	if own == nil || own.ext4Device() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	return &SharedFlush{device: own.ext4Device(), joiners: make(chan *joiner), ended: ctx.Done(), end: cancel}
}

// End has Lead and Join wait for each other no longer. It must be called, and may be called again, or on nil.
func (s *SharedFlush) End() {
	if s != nil {
		s.end()
	}
}

// Lead is [Write.SaveWith], once the other goroutine has joined or declined. A failure of that goroutine's file is not reported here. s may be nil.
func (s *SharedFlush) Lead(w, other Write) (longer time.Duration, err error) {
	if s == nil {
		return w.SaveWith(other)
	}
	select {
	case j := <-s.joiners:
		made, longer, err := saveAtOnce(j, w, other)
		if close(j.done); made {
			return longer, err
		}
	case <-s.ended:
	}
	return w.SaveWith(other)
}

// Join is [Write.Save]. It shares the flush only if all that is unsynced in the file overwrites blocks that are known to be durable.
// A failure of the leader's files is not reported here. Nobody may change the file through another File.
func (s *SharedFlush) Join(w Write) error {
	own := innermost(w.File)
	if own == nil || own.ext4Device() != s.device || len(w.Bytes) == 0 {
		s.End()
		return w.Save()
	}
	if !own.durable.holds(w.Offset, len(w.Bytes)) {
		s.End()
		err := w.Save()
		if err == nil {
			own.durable.set(w.Offset, own.writtenUpTo(w.Offset))
		}
		return err
	}
	if _, err := w.File.WriteAt(w.Bytes, w.Offset); err != nil {
		s.End()
		return err
	}
	j := &joiner{file: own, done: make(chan struct{})}
	select {
	case s.joiners <- j:
		<-j.done
	case <-s.ended:
	}
	if j.durable {
		return nil
	}
	return cmp.Or(j.err, Write{File: w.File}.Save())
}

// durableBlocks is a range of a file in which a write needs no metadata: the file system had written all of its blocks when a sync of the file ended.
// It is emptied by any other change to the file, which would need a sync of its own.
type durableBlocks struct {
	mu       sync.Mutex
	from, to int64
}

func (d *durableBlocks) set(from, to int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.from, d.to = from, to
}

func (d *durableBlocks) holds(offset int64, bytes int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.from <= offset && offset+int64(bytes) <= d.to
}

// noteWrite comes before each write that is not synced in the same step.
func (d *durableBlocks) noteWrite(offset int64, bytes int) {
	if !d.holds(offset, bytes) {
		d.set(0, 0)
	}
}
