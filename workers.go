package afloat

import (
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/internal/replica"
)

// workers run a shard's state machines, so that no job ever waits for another.
//
// A goroutine for each job would do that too, but starting one costs more than most
// jobs. So a worker goes through the queue by itself, and only makes sure that another
// is on its way whenever it leaves jobs waiting. If its own are quick, that one finds
// nothing left to do. If one blocks, that one takes over the rest, in the same manner.
type workers struct {
	// finish and finishAndRun give jobs back to the shard. The second may call add.
	finish, finishAndRun func(...replica.Job)
	running              *sync.WaitGroup

	mu      sync.Mutex
	arrived sync.Cond
	queue   []replica.Job
	next    int           // the first in queue that nobody has taken
	done    []replica.Job // run, and not yet passed to finish
	// parked means that one worker waits for jobs, and summoned that one is about to look for them.
	parked, summoned, stopped bool
}

// reportEvery bounds the jobs whose end the shard has yet to hear of.
const reportEvery = 64

func (w *workers) add(jobs []replica.Job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue = append(w.queue, jobs...)
	w.summon()
}

// summon makes sure that a worker will look at the queue. It needs the lock.
func (w *workers) summon() {
	switch {
	case w.summoned:
	case w.parked:
		w.parked = false
		w.arrived.Signal()
	default:
		w.running.Go(w.work)
	}
	w.summoned = true
}

func (w *workers) work() {
	w.mu.Lock()
	defer w.mu.Unlock()
	var done []replica.Job
	for {
		w.summoned = false
		for w.next < len(w.queue) {
			w.runNext()
		}
		if len(w.done) > 0 && !w.summoned {
			done, w.done, w.summoned = w.done, done, true // this worker will take the jobs that the round adds
			w.mu.Unlock()
			w.finishAndRun(done...)
			done = emptied(done)
			w.mu.Lock()
			continue
		}
		w.report()
		if w.parked || w.summoned || w.stopped {
			return
		}
		w.parked = true
		w.arrived.Wait()
	}
}

// runNext runs the first job in the queue. It needs the lock, and lets go of it meanwhile.
func (w *workers) runNext() {
	job := w.queue[w.next]
	if w.next++; w.next > len(w.queue)/2 {
		w.queue, w.next = slices.Delete(w.queue, 0, w.next), 0
	}
	if len(w.queue) > 0 {
		w.summon()
	}
	if len(w.queue) == 0 || len(w.done) >= reportEvery {
		w.report() // this job may block, with no other worker left to do it
	}
	w.mu.Unlock()
	job.Run()
	w.mu.Lock()
	w.done = append(w.done, job)
}

func (w *workers) report() {
	if len(w.done) > 0 {
		w.finish(w.done...)
		w.done = emptied(w.done)
	}
}

// stop has the workers leave once they have run the jobs that are left.
func (w *workers) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopped = true
	w.arrived.Signal()
}
