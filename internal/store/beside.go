package store

import (
	"cmp"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

// Each small batch is also saved to a backup file (copies.go), concurrently with the log. The cheap way is for the
// thread that syncs the log to save the backup too: it gives the disk both writes, and then syncs the two files in
// turn. On many disks the second sync then has almost nothing left to do. Where the second sync is slow, as on a file
// system that starts no write before it is synced, a second thread saves the backup instead.

const (
	// worthAThread is the approximate CPU time that a second thread costs for each batch. The thread that syncs the log
	// also saves the batch's backup copy, as long as that delays it by less.
	worthAThread = 100 * time.Microsecond
	// contendedFactor is how many times as much a second thread costs while threads queue for the processors. Much of a
	// sync is then time on a processor, or in its queue, which a second thread cannot overlap and only adds to.
	contendedFactor = 20
	// apartBatches is how many backup copies of batches a second thread saves, before the thread that syncs the log
	// tries again to save them itself. It is large because such a try may be slow, and a write waits for several hosts,
	// whose slow tries together must stay out of the 99th percentile.
	apartBatches = 1024
	// mostPatience is how much delay the thread that syncs the log may accumulate by also saving each batch's backup
	// copy, before a second thread takes that over. Only the delay beyond the cost of a second thread (worthAThread)
	// counts.
	mostPatience = 4 * time.Millisecond
)

// sideBySide saves each batch's backup copy concurrently with the log, on one thread or two. Only the writer uses it,
// except for the field offer.
type sideBySide struct {
	// offer is where the log's next sync finds a batch's backup copy to save along with the log.
	offer *copyOffer
	// contended is [Options.Contended].
	contended func() bool
	// patience is how much more delay the thread that syncs the log may suffer from saving backup copies of batches,
	// before a second thread takes them over. apart is how many more copies that second thread saves before the log's
	// thread tries again.
	patience time.Duration
	apart    int
	// jobs and done are the channels to and from the second thread's goroutine, once that exists.
	jobs chan disk.Write
	done chan error
}

// copyOffer passes a batch's backup copy to whichever goroutine syncs the log, and passes the outcome back.
type copyOffer struct {
	copies chan disk.Write
	saved  chan savedCopy
}

type savedCopy struct {
	delay time.Duration
	err   error
}

func newCopyOffer() *copyOffer {
	return &copyOffer{make(chan disk.Write, 1), make(chan savedCopy, 1)}
}

// saveLog writes and syncs the log, together with the offered copy if there is one.
func (o *copyOffer) saveLog(log disk.Write) error {
	select {
	case batchCopy := <-o.copies:
		delay, err := log.SaveWith(batchCopy)
		o.saved <- savedCopy{delay, err}
		return err
	default:
		return log.Save()
	}
}

// save saves a batch's backup copy while it calls log, and fails if either does.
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
	if b.contended != nil && b.contended() {
		saved.delay /= contendedFactor
	}
	// b.patience is a budget for how long saving the copy on this thread may delay the log. Once it is spent, a second
	// thread saves the copies. Each delay is charged a quarter of the full budget at most, so that one stall of the
	// disk cannot use all of it.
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
