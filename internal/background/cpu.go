package background

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Go polls the network when a processor has nothing to run. Otherwise it polls only every 10 ms, and the goroutines
// that it then wakes wait in a queue that busy processors seldom check. So on one core a restore could keep a peer's
// message unread for 300 ms. All background work therefore pauses after each time slice, until the network has been
// polled. It waits for that by reading from a pipe, since only the poller can end such a wait.

// slice is how long background work runs between two polls. It is short because on one core a write may wait for a
// slice at each of its several steps.
const slice = 200 * time.Microsecond

// cpu is shared by all hosts in the process, as the processors are.
var cpu struct {
	// sliceEnd is in nanoseconds since started.
	sliceEnd atomic.Int64
	// waiting is held by the job that waits on the pipe. The others wait for that job.
	waiting        sync.Mutex
	reader, writer *os.File
}

var started = time.Now()

func inSlice() bool { return int64(time.Since(started)) < cpu.sliceEnd.Load() }

// Yield pauses background work, if its time slice is over, until the network has been polled. Background work calls it
// after each small piece. It takes almost no time unless the process has more urgent things to run.
func Yield() {
	if inSlice() {
		return
	}
	cpu.waiting.Lock()
	defer cpu.waiting.Unlock()
	if !inSlice() {
		awaitPoll()
		runtime.Gosched() // whatever else the poll has woken goes first
		cpu.sliceEnd.Store(int64(time.Since(started) + slice))
	}
}

// awaitPoll returns after the runtime has polled the network. The caller holds cpu.waiting. Errors are ignored: without
// a pipe, the work goes on as Go schedules it.
func awaitPoll() {
	if cpu.reader == nil {
		var err error
		if cpu.reader, cpu.writer, err = os.Pipe(); err != nil {
			return
		}
	}
	// If the processors are busy, this goroutine runs only after the read below has blocked, so that the read needs a
	// poll.
	go func() { _, _ = cpu.writer.Write([]byte{0}) }()
	_, _ = cpu.reader.Read(make([]byte, 1))
}
