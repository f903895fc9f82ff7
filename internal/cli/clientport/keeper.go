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

// A proxy that keeps dying is restarted after a pause that doubles from minRevivePause to maxRevivePause.
const minRevivePause, maxRevivePause = 10 * time.Millisecond, 5 * time.Second

// ErrNoDoor means that the proxy's process exited before it served. That process has printed the reason.
var ErrNoDoor = errors.New("the door did not start")

// KeeperOptions say how a supervisor runs the proxy (door).
type KeeperOptions struct {
	// Name is the name of the proxy's Unix socket.
	Name string
	// Start runs a program as the proxy. Programs are tried in order, until one of them serves.
	Start    func(program string) (*exec.Cmd, error)
	Programs []string
	Logger   *slog.Logger
}

// Keeper keeps a proxy running on behalf of a supervisor. The proxy need not be the supervisor's child: it may be a
// successor, or have been left by an earlier supervisor. So the Keeper detects the proxy's exit by the closing of its
// Unix connection.
type Keeper struct {
	KeeperOptions

	line    atomic.Pointer[handoff.Line]
	pid     atomic.Int64 // of the process at the other end of line, or 0
	release context.CancelFunc
	running sync.WaitGroup
}

// Keep returns once a proxy holds the port, and from then on restarts it whenever it dies.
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

// follow stays connected to the proxy, and restarts it when it dies, until life ends. Once the context reviving has
// ended, it starts no new proxy.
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
		case giveDirect: // A proxy of version 0.0.6 sends these while its host is down. Closing one sends its client to another host.
			_ = m.Socket.Close()
		}
	})
}

// find connects to the proxy, and first starts one if none is running.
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
		_ = cmd.Wait() // the outcome is read from ProcessState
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

// Upgrade asks the proxy to hand over to a new process of its program.
func (k *Keeper) Upgrade() error { return k.line.Load().Send(askUpgrade, nil, nil, sendTime) }

// Release disconnects from the proxy, and stops restarting it. A proxy with [DoorOptions.Attended] then stops, unless
// its host is still running.
func (k *Keeper) Release() {
	k.release()
	k.running.Wait()
}

// Stop stops the proxy, and returns once it has answered the requests that it has read, and has exited. It kills a
// proxy that takes too long.
func (k *Keeper) Stop() {
	// Connect again, since a successor may be taking over. The new connection also keeps the proxy from concluding that
	// its supervisor is gone, and so from stopping before it is asked to.
	line, err := call(k.Name, callSupervisor)
	k.pid.Store(k.releaseAndTellPID())
	late := time.AfterFunc(StopTime+sendTime, func() {
		if pid := k.pid.Load(); pid > 1 {
			_ = syscall.Kill(int(pid), syscall.SIGKILL) // its line is still open, so the id cannot have been reused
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

// releaseAndTellPID calls Release, and returns the process id that the proxy had. A frozen proxy would not send its id
// again.
func (k *Keeper) releaseAndTellPID() int64 {
	defer k.Release()
	return k.pid.Load()
}
