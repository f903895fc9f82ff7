package afloat

import (
	"sync"
	"time"

	"github.com/afloat-raft/afloat/internal/replica"
)

// slowJob is how long a job may hold up those behind it.
const slowJob = 5 * time.Millisecond

// workers run a shard's state machines. One goroutine does it all while jobs are
// quick, since waking another costs more than most of them. When one is slow, a
// new worker takes over the rest, so a stuck state machine stops only its own group.
type workers struct {
	finish  func(...replica.Job)
	running sync.WaitGroup

	mu      sync.Mutex
	arrived sync.Cond
	queue   []replica.Job
	next    int           // the first in queue that nobody has taken
	done    []replica.Job // run, and not yet passed to finish
	current int           // the worker in charge; any other leaves after its job
	inJob   bool          // whether it is in one
	stopped bool

	taken, seen uint64 // how many jobs were ever taken; and that count at seenAt
	seenAt      time.Duration
}

func (w *workers) start(finish func(...replica.Job)) {
	w.finish, w.arrived.L = finish, &w.mu
	w.running.Go(func() { w.work(0) })
}

func (w *workers) add(jobs []replica.Job) {
	w.mu.Lock()
	w.queue = append(w.queue, jobs...)
	w.mu.Unlock()
	w.arrived.Signal()
}

func (w *workers) work(id int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id == w.current {
		if w.next == len(w.queue) {
			if w.stopped {
				return
			}
			w.arrived.Wait()
			continue
		}
		job := w.queue[w.next]
		if w.next++; w.next == len(w.queue) || w.next > 1024 {
			w.queue, w.next = append(w.queue[:0], w.queue[w.next:]...), 0
		}
		w.taken++
		w.inJob = true
		w.mu.Unlock()
		job.Run()
		w.mu.Lock()
		replaced := id != w.current
		if !replaced {
			w.inJob = false
		}
		if w.done = append(w.done, job); w.next == len(w.queue) || len(w.done) >= 64 || replaced {
			w.report()
		}
	}
}

func (w *workers) report() {
	w.finish(w.done...)
	w.done = emptied(w.done)
}

// rescue replaces a worker that has been in one job for too long while others
// wait. The loop calls it every round, so the wait is at most a heartbeat.
func (w *workers) rescue(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.inJob || w.taken != w.seen {
		w.seen, w.seenAt = w.taken, now
	} else if now-w.seenAt > slowJob && (w.next < len(w.queue) || len(w.done) > 0) {
		w.report()
		w.current++
		w.inJob = false
		id := w.current
		w.running.Go(func() { w.work(id) })
	}
}

// stop runs the jobs that are left, and waits for them.
func (w *workers) stop() {
	w.mu.Lock()
	w.stopped = true
	w.mu.Unlock()
	w.arrived.Signal()
	w.running.Wait()
}
