package fork

import (
	"encoding/gob"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/status"
)

const (
	// A command counts as hung once it has run for hangTime, and the guard has checked on it hangLooks times. The
	// checks show that the process was not just frozen or starved of CPU.
	hangTime, lookGap, hangLooks = 5 * time.Second, 20 * time.Millisecond, 10
	// The process may take baseMemory, and memoryFactor times the bytes of the states that it holds in memory.
	baseMemory, memoryFactor = 1 << 30, 4
	// maxStackBytes ends an endless recursion long before it reaches the memory limit.
	maxStackBytes = 32 << 20
)

// place is what the process is working on. index is 0 unless that is a command.
type place struct {
	group       backend.GroupID
	index       uint64
	rule, input string
}

// guard ends the process if a command hangs or the memory limit is exceeded. It first tells the host which command was
// running.
type guard struct {
	mu      sync.Mutex
	replies *gob.Encoder
	at      place
	since   time.Time
	looks   int
	memory  int64
}

func startGuard(replies *gob.Encoder) *guard {
	g := &guard{replies: replies, memory: baseMemory}
	g.allow(0)
	debug.SetMaxStack(maxStackBytes)
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) // If memory runs out all the same, Linux then ends this process before the host's.
	go func() {
		for range time.Tick(lookGap) {
			if fault := g.look(); fault != nil {
				_ = g.reply(Reply{Stopped: fault}) // The host also notices the end of the process.
				os.Exit(1)
			}
		}
	}()
	return g
}

// allow raises the memory limit to make room for a state of stateBytes.
func (g *guard) allow(stateBytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.memory += memoryFactor * stateBytes
	debug.SetMemoryLimit(g.memory / 2) // Garbage alone then never reaches the bound.
}

func (g *guard) begin(at place) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.at, g.since, g.looks = at, time.Now(), 0
}

func (g *guard) reply(r Reply) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.at = place{}
	return g.replies.Encode(r)
}

func (g *guard) look() *status.Fault {
	used := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(used)
	g.mu.Lock()
	g.looks++
	hangs, memory := g.at.index != 0 && g.looks >= hangLooks && time.Since(g.since) >= hangTime, g.memory
	g.mu.Unlock()
	switch {
	case used[0].Value.Uint64()-used[1].Value.Uint64() > uint64(memory):
		return g.fault(status.Crashed, fmt.Sprintf("it has taken more than %d MiB of memory\n%s", memory>>20, stackOfCommand()))
	case hangs:
		return g.fault(status.Hung, fmt.Sprintf("it has not returned in %v\n%s", hangTime, stackOfCommand()))
	}
	return nil
}

// fault returns a fault that names the group, command and rule that are running now.
func (g *guard) fault(sort status.FaultSort, detail string) *status.Fault {
	g.mu.Lock()
	defer g.mu.Unlock()
	return &status.Fault{Sort: sort, Rule: g.at.rule, Group: g.at.group, Index: g.at.index, Input: g.at.input, Detail: strings.TrimSpace(detail)}
}

// stackOfCommand returns the top of the stack of the goroutine that runs a command, or "".
func stackOfCommand() string {
	all := make([]byte, 1<<20)
	for stack := range strings.SplitSeq(string(all[:runtime.Stack(all, true)]), "\n\n") {
		if strings.Contains(stack, "fork.(*fork).apply") {
			return topOf(stack, 1)
		}
	}
	return ""
}

// topOf returns the first frames of a stack trace, after skipping skip lines.
func topOf(stack string, skip int) string {
	const frames = 5
	lines := strings.Split(stack, "\n")
	return strings.Join(lines[min(skip, len(lines)):min(skip+2*frames, len(lines))], "\n")
}
