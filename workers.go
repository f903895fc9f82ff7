package afloat

import (
	"github.com/afloat-raft/afloat/internal/try"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/internal/replica"
)

// workers run the jobs of a shard's state machines, so that a job that blocks never holds up another.
//
// A goroutine for each job would do that too, but starting one costs more than most jobs. So one worker runs the queued
// jobs in turn. Before it starts a job while others are queued, it makes sure that a second worker is on its way. If
// the jobs are quick, the second worker finds nothing to do. If a job blocks, the second worker takes over the queue,
// and follows the same rule.
type workers struct {
	// finish and finishAndRun return finished jobs to the shard. finishAndRun may run the shard's round, and so may
	// call add.
	finish, finishAndRun func(...replica.Job)
	running              *sync.WaitGroup

	mu      sync.Mutex
	arrived sync.Cond
	queue   []replica.Job
	next    int           // the first in queue that nobody has taken
	done    []replica.Job // run, and not yet passed to finish
	parked  int           // the workers that are waiting for jobs
	// summoned means that a worker is about to look at the queue.
	summoned, stopped bool
}

// maxParked is how many idle workers are kept. With one, each round of several jobs would start a goroutine, which
// then has to grow its stack.
const maxParked = 2

// reportEvery is the number of finished jobs at which a worker returns them to the shard, although more are queued.
const reportEvery = 64

func (w *workers) add(jobs []replica.Job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue = append(w.queue, jobs...)
	w.summon()
}

// summon makes sure that a worker will look at the queue, by waking one or starting one. The caller holds w.mu.
func (w *workers) summon() {
	switch {
	case w.summoned:
	case w.parked > 0:
		w.parked--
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
		if try.Now().Churn && (w.parked > 0 || w.summoned) || w.parked == maxParked || w.stopped {
			return
		}
		w.parked++
		w.arrived.Wait()
	}
}

// runNext runs the first job in the queue. The caller holds w.mu, which is released while the job runs.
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

// stop makes the workers exit once they have run the remaining jobs.
func (w *workers) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopped, w.parked = true, 0
	w.arrived.Broadcast()
}
