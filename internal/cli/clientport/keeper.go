package clientport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/internal/cli/handoff"
)

// A door that keeps dying is revived after pauses that grow between these two.
const minRevivePause, maxRevivePause = 10 * time.Millisecond, 5 * time.Second

// ErrNoDoor means that a door's process ended before it served. It has printed the reason.
var ErrNoDoor = errors.New("the door did not start")

// KeeperOptions say how a supervisor runs a door.
type KeeperOptions struct {
	// Name is the one under which the door is called.
	Name string
	// Start runs a program as the door. Programs are tried in order, until one of them serves.
	Start    func(program string) (*exec.Cmd, error)
	Programs []string
	Logger   *slog.Logger
}

// Keeper is a supervisor's hold on a door. The door need not be the supervisor's child: it may be
// a successor, or have been left by an earlier supervisor. The end of the line to it shows that it is gone.
type Keeper struct {
	KeeperOptions

	line    atomic.Pointer[handoff.Line]
	pid     atomic.Int64 // of the process at the other end of line, or 0
	release context.CancelFunc
	running sync.WaitGroup
}

// Keep returns once a door has the port, and from then on revives it.
func Keep(ctx context.Context, o KeeperOptions) (*Keeper, error) {
	k := &Keeper{KeeperOptions: o}
	if err := k.find(ctx); err != nil {
		return nil, err
	}
	life, release := context.WithCancel(context.WithoutCancel(ctx))
	k.release = release
	k.running.Go(func() { k.follow(life, ctx) })
	return k, nil
}

// follow attends the door until life ends. Once reviving has ended, it starts no other.
func (k *Keeper) follow(life, reviving context.Context) {
	wait := minRevivePause
	for {
		began := time.Now()
		k.attend(life, k.line.Load())
		if life.Err() != nil {
			return
		}
		if line, err := call(k.Name, callSupervisor); err == nil { // a successor has taken over
			k.line.Store(line)
			continue
		}
		if time.Since(began) > maxRevivePause {
			wait = minRevivePause
		}
		for err := errors.New("it has ended"); err != nil; err = k.find(life) {
			if !pause(life, wait) || reviving.Err() != nil {
				return
			}
			k.Logger.Error("the door is down, and is started again", "err", err)
			wait = min(2*wait, maxRevivePause)
		}
	}
}

func (k *Keeper) attend(ctx context.Context, line *handoff.Line) {
	defer k.pid.Store(0)
	listen(ctx, line, func(m handoff.Message) {
		switch m.Kind {
		case sayPID:
			pid, _ := strconv.ParseInt(string(m.Body), 10, 32)
			k.pid.Store(pid)
			k.Logger.Info("following the door", "pid", pid)
		case giveDirect: // A door of 4e5f285d sends these while its host is down. Closing one sends its caller to another host.
			_ = m.Socket.Close()
		}
	})
}

// find calls the door, which it first starts if there is none.
func (k *Keeper) find(ctx context.Context) (failure error) {
	line, err := call(k.Name, callSupervisor)
	for i := 0; err != nil && i < len(k.Programs); i++ {
		if line, err = k.start(ctx, k.Programs[i]); i == 0 {
			failure = err
		}
	}
	if err != nil {
		return failure
	}
	k.line.Store(line)
	return nil
}

func (k *Keeper) start(ctx context.Context, program string) (*handoff.Line, error) {
	cmd, err := k.Start(program)
	if err != nil {
		return nil, fmt.Errorf("start the door: %w", err)
	}
	starting, end := context.WithTimeout(ctx, startTime)
	defer end()
	ended := make(chan struct{})
	go func() {
		_ = cmd.Wait() // ProcessState tells the same
		close(ended)
		end()
	}()
	const searchEvery = 250
	for try := 1; pause(starting, callPause/5); try++ {
		dial := handoff.DialUsual
		if try%searchEvery == 0 {
			dial = handoff.Dial
		}
		if line, err := callBy(dial, k.Name, callSupervisor); err == nil {
			return line, nil
		}
	}
	_ = cmd.Process.Kill() // fails only if it has exited
	<-ended
	return nil, fmt.Errorf("%w: it ended with %v", ErrNoDoor, cmd.ProcessState)
}

// Upgrade asks the door to hand over to a fresh process of its program.
func (k *Keeper) Upgrade() error { return k.line.Load().Send(askUpgrade, nil, nil, sendTime) }

// Release lets go of the door. One that is attended then stops, unless its host still runs.
func (k *Keeper) Release() {
	k.release()
	k.running.Wait()
}

// Stop returns once the door has answered what it has read, and has ended. It kills a door that takes too long.
func (k *Keeper) Stop() {
	// The door is called afresh, since a successor may be taking over. This line keeps it from stopping before it is asked to.
	line, err := call(k.Name, callSupervisor)
	k.pid.Store(k.releaseAndTellPID())
	late := time.AfterFunc(StopTime+sendTime, func() {
		if pid := k.pid.Load(); pid > 1 {
			_ = syscall.Kill(int(pid), syscall.SIGKILL) // its line is open, so the id is still the door's
		}
	})
	defer late.Stop()
	ctx, cancel := context.WithTimeout(context.Background(), StopTime+2*sendTime)
	defer cancel()
	for ; err == nil && ctx.Err() == nil; line, err = call(k.Name, callSupervisor) {
		_ = line.Send(askStop, nil, nil, sendTime)
		k.attend(ctx, line)
	}
}

// releaseAndTellPID remembers the door's process id, which a frozen door would not tell again.
func (k *Keeper) releaseAndTellPID() int64 {
	defer k.Release()
	return k.pid.Load()
}
