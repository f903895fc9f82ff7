package background

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Go polls the network when a processor has nothing to run. Otherwise it does so every
// 10 ms, and what it then finds waits in a queue that busy processors seldom look at. So on
// one core a restore could keep a peer's message unread for 300 ms. Background work
// therefore stops after each slice of time, all of it together, until the network has been
// polled. It waits on a pipe for that, since only the poller can end such a wait.

// slice is how long background work runs between two polls. On one core a write waits for a slice at each of its several steps.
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

// Yield is called by background work after each small piece. It takes next to no time, unless the process has more urgent things to run.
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

// awaitPoll needs the lock. It ignores errors: without a pipe, work goes on as Go schedules it.
func awaitPoll() {
	if cpu.reader == nil {
		var err error
		if cpu.reader, cpu.writer, err = os.Pipe(); err != nil {
			return
		}
	}
	// On a processor that is short of time, this goroutine runs only once the read has begun to wait.
	go func() { _, _ = cpu.writer.Write([]byte{0}) }()
	_, _ = cpu.reader.Read(make([]byte, 1))
}
