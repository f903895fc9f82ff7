package fork

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/status"
)

// Process is the host's end of the pipes to a process that runs forks. Its methods must be called one at a time.
type Process struct {
	// Kinds has the kinds of state machine that the program knows, by name.
	Kinds map[string]Kind

	cmd      *exec.Cmd
	pipes    [2]*os.File
	requests *gob.Encoder
	replies  *gob.Decoder
	stderr   firstBytes
	// end kills the process, and returns its exit status.
	end func() error
	// yields means that the process runs at the lowest priority. starved means that it was ended for lack of a processor.
	yields, starved bool
}

// helloTime is how long the new process may take to reach replay.Serve.
const helloTime = 20 * time.Second

// A process at the lowest priority is starved if it has run for less than leastRun in a whole starveTime of one request.
// That is a hundredth. Beside one busy program it gets a seventieth.
const starveTime, leastRun = 10 * time.Second, 100 * time.Millisecond

// Start starts the running program again as a child process, on one processor, with dir as its folder for temporary
// files. If it yields, it has the lowest priority. The process ends when ctx does.
func Start(ctx context.Context, dir string, yields bool) (*Process, error) {
	program, err := os.Executable()
	if runtime.GOOS == "linux" { // A rollout may have replaced the file.
		program, err = "/proc/self/exe", nil
	}
	theirIn, ourOut, inErr := os.Pipe()
	ourIn, theirOut, outErr := os.Pipe()
	p := &Process{cmd: exec.CommandContext(ctx, program, Argument), pipes: [2]*os.File{ourIn, ourOut}, requests: gob.NewEncoder(ourOut), replies: gob.NewDecoder(ourIn)}
	p.cmd.Args[0], p.cmd.Env = os.Args[0], append(os.Environ(), variable+"=1", "TMPDIR="+dir, "GOMAXPROCS=1")
	p.cmd.ExtraFiles, p.cmd.Stderr, p.cmd.WaitDelay = []*os.File{theirIn, theirOut}, &p.stderr, time.Second
	if err = errors.Join(err, inErr, outErr); err == nil {
		err = startInOwnGroup(p.cmd)
	}
	_, _ = theirIn.Close(), theirOut.Close()
	p.end = sync.OnceValue(func() error {
		_, _ = ourIn.Close(), ourOut.Close()
		if p.cmd.Process != nil {
			_ = p.cmd.Process.Kill() // It may have ended.
		}
		return p.cmd.Wait()
	})
	if err != nil {
		p.Close()
		return nil, err
	}
	hello := p.ask(request{}, helloTime)
	if p.Kinds = hello.Kinds; hello.Stopped != nil {
		return nil, fmt.Errorf("the program does not call replay.Serve when it is started with %s: %s", Argument, hello.Stopped.Detail)
	}
	if p.yields = yields; yields {
		lowerPriority(p.cmd.Process.Pid) // Only now: at the lowest priority on a busy machine, it might not have started in time.
	}
	return p, nil
}

// Close ends the process. It waits only briefly for one that yields, since even exiting takes a processor.
func (p *Process) Close() {
	if !p.yields {
		_ = p.end()
		return
	}
	_ = p.cmd.Process.Kill() // It may have ended.
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = p.end()
	}()
	select {
	case <-ended:
	case <-time.After(time.Second):
	}
}

// Starved reports whether the last request has failed only because a process that yields did not answer in time. That
// says nothing about its program.
func (p *Process) Starved() bool { return p.starved }

// watchForStarving ends the wait for a reply once the process is starved. The caller must call stop.
func (p *Process) watchForStarving() (stop func()) {
	var watching sync.WaitGroup
	answered := make(chan struct{})
	before, known := cpuTime(p.cmd.Process.Pid)
	watching.Go(func() {
		for known {
			select {
			case <-answered:
				return
			case <-time.After(starveTime):
			}
			last := before
			if before, known = cpuTime(p.cmd.Process.Pid); known && before-last < leastRun {
				_, _ = p.pipes[0].SetDeadline(time.Now()), p.pipes[1].SetDeadline(time.Now()) // If that fails, the first deadline holds.
				return
			}
		}
	})
	return func() {
		close(answered)
		watching.Wait()
	}
}

// cpuTime returns for how long a process has run. Only Linux tells that.
func cpuTime(pid int) (_ time.Duration, known bool) {
	const userField, tick = 11, 10 * time.Millisecond
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if err != nil || len(fields) < userField+2 {
		return 0, false
	}
	var user, system time.Duration
	_, err = fmt.Sscan(fields[userField]+" "+fields[userField+1], &user, &system)
	return (user + system) * tick, err == nil
}

// Load creates a fork of a group in the process, from a snapshot.
func (p *Process) Load(group backend.GroupID, state State, limit time.Duration) Reply {
	return p.ask(request{Group: group, Load: &state}, limit)
}

// Run runs entries through a group's fork.
func (p *Process) Run(group backend.GroupID, b Batch, limit time.Duration) Reply {
	return p.ask(request{Group: group, Run: &b}, limit)
}

// Sum hashes the state of a group's fork.
func (p *Process) Sum(group backend.GroupID, limit time.Duration) Reply {
	return p.ask(request{Group: group, Sum: true}, limit)
}

// ask sends a request and returns the reply. It kills the process if no reply comes within limit. Any failure is
// reported in [Reply.Stopped].
func (p *Process) ask(req request, limit time.Duration) (r Reply) {
	deadline := time.Now().Add(limit)
	err := errors.Join(p.pipes[0].SetDeadline(deadline), p.pipes[1].SetDeadline(deadline))
	if p.yields {
		defer p.watchForStarving()()
	}
	if err == nil {
		if err = p.requests.Encode(req); err == nil {
			err = p.replies.Decode(&r)
		}
	}
	if err == nil {
		return r
	}
	if p.starved = p.yields && errors.Is(err, os.ErrDeadlineExceeded); p.starved {
		p.Close()
		return Reply{Stopped: &status.Fault{Sort: status.Hung, Group: req.Group, Detail: "its process is starved"}}
	}
	fault := &status.Fault{Sort: status.Crashed, Group: req.Group, Detail: fmt.Sprintf("its process has ended (%v)", p.end())}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		fault.Sort, fault.Detail = status.Hung, fmt.Sprintf("its process has not answered in %v", limit)
	}
	fault.Detail = strings.TrimSpace(fault.Detail + "\n" + p.stderr.crash())
	return Reply{Stopped: fault}
}

// firstBytes keeps the start of what is written to it.
type firstBytes struct{ kept []byte }

func (f *firstBytes) Write(p []byte) (int, error) {
	const limit = 64 << 10
	f.kept = append(f.kept, p[:min(len(p), limit-len(f.kept))]...)
	return len(p), nil
}

// crash returns the first lines of what the process has written, and the top of the stack that was running if it has crashed.
func (f *firstBytes) crash() string {
	message, _, _ := bytes.Cut(f.kept, []byte("\n\n"))
	_, stack, _ := bytes.Cut(f.kept, []byte("[running]:\n"))
	return topOf(string(message), 0) + "\n" + topOf(string(stack), 0)
}
