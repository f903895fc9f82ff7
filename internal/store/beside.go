package store

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

// A batch's copy (copies.go) is saved while the log is. The cheap way is for the thread that syncs the log to take the copy along:
// it gives the disk both writes, and then syncs the two files in turn. On many disks the second sync then has next to nothing left to do.
// Where it has, as on a file system that starts no write before it is synced, a second thread saves the copy.
//
// After the switch the way back has a log to sync too. Its goroutine writes the batch as always, and on ext4 then joins the flush of the authority's sync.
// Each side keeps its own failures, and syncs by itself if the other is late. journal/design/one-flush-after-the-switch.md has the measurements.

const (
	// flushPatience is how long the authority and the way back wait for each other to share a flush. It matters only if one of them stalls.
	flushPatience = 5 * time.Millisecond
	// worthAThread is about the processor time that a second thread costs a batch. The first takes the copy along while that delays it by less.
	worthAThread = 100 * time.Microsecond
	// apartBatches is how many copies the second thread saves before the first tries again. A write waits for several hosts, whose tries together must stay out of the 99th percentile.
	apartBatches = 1024
	// mostPatience is the delay, beyond worthAThread for each, that copies may add up to before the second thread takes over.
	mostPatience = 4 * time.Millisecond
)

// sideBySide saves copies beside the log. Only the writer uses it, but for the offer.
type sideBySide struct {
	// offer is where the log's next sync finds a copy to take along.
	offer *copyOffer
	// patience is what is left of mostPatience, and apart is how many more copies go to the second thread.
	patience time.Duration
	apart    int
	// jobs and done lead to and from that thread's goroutine, once there is one.
	jobs chan disk.Write
	done chan error
}

// copyOffer passes a copy to whichever goroutine syncs the log, and the outcome back.
type copyOffer struct {
	copies chan disk.Write
	saved  chan savedCopy
	// leads is the flush that the log of an authority shares in saving that copy, and joins the one that a way back's next sync shares. Either may be nil.
	leads, joins atomic.Pointer[disk.SharedFlush]
	// used says that the backend saves its log through saveLog. One that does not would keep the other side of a flush waiting.
	used atomic.Bool
}

type savedCopy struct {
	delay time.Duration
	err   error
}

func newCopyOffer() *copyOffer {
	return &copyOffer{copies: make(chan disk.Write, 1), saved: make(chan savedCopy, 1)}
}

// saveLog saves a write to the log, with any copy that is on offer.
func (o *copyOffer) saveLog(log disk.Write) error {
	o.used.Store(true)
	if flush := o.joins.Swap(nil); flush != nil {
		return flush.Join(log)
	}
	select {
	case batchCopy := <-o.copies:
		delay, err := o.leads.Swap(nil).Lead(log, batchCopy)
		o.saved <- savedCopy{delay, err}
		return err
	default:
		return log.Save()
	}
}

// shareFlush has the sync that takes the next copy along serve a way back too. It returns nil if that cannot be. The caller ends the flush.
func (b *sideBySide) shareFlush(copyFile disk.File, wayBack *copyOffer) (flush *disk.SharedFlush) {
	if b.apart == 0 && b.offer.used.Load() && wayBack.used.Load() {
		flush = disk.NewSharedFlush(copyFile, flushPatience)
	}
	b.offer.leads.Store(flush)
	return flush
}

// save saves a copy while it calls log, and fails if either does.
func (b *sideBySide) save(batchCopy disk.Write, log func() error) error {
	if b.apart > 0 || !disk.Overlaps(batchCopy.File) {
		b.apart = max(b.apart-1, 0)
		return b.saveApart(batchCopy, log)
	}
	b.offer.copies <- batchCopy
	err := log()
	var saved savedCopy
	select {
	case <-b.offer.copies: // The backend syncs its log in another way.
		began := time.Now()
		saved.err = batchCopy.Save()
		saved.delay = time.Since(began)
	case saved = <-b.offer.saved:
	}
	// One stall of the disk takes only a part of the patience.
	if b.patience = min(b.patience+worthAThread-min(saved.delay, mostPatience/4), mostPatience); b.patience < 0 {
		b.patience, b.apart = 0, apartBatches
	}
	return cmp.Or(err, saved.err)
}

func (b *sideBySide) saveApart(batchCopy disk.Write, log func() error) error {
	if b.jobs == nil {
		jobs, done := make(chan disk.Write, 1), make(chan error, 1)
		b.jobs, b.done = jobs, done
		go func() {
			for job := range jobs {
				done <- job.Save()
			}
		}()
	}
	b.jobs <- batchCopy
	return cmp.Or(log(), <-b.done)
}

func (b *sideBySide) close() {
	if b.jobs != nil {
		close(b.jobs)
		b.jobs = nil
	}
}
