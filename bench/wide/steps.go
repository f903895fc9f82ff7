//go:build linux

package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// A step is one operation on the fleet. It returns the number by which its cost is divided, usually that of the hosts.
type step func(*rig, context.Context) (shares int, err error)

var steps = map[string]step{
	"start": (*rig).start, "init": (*rig).bootstrap, "idle": (*rig).idle, "one": (*rig).restartSome, "slots": (*rig).askForSlots,
	"restart": (*rig).restartAll, "repair": (*rig).repair, "use": (*rig).useDoors, "blackout": (*rig).blackout,
	"status":  command("status"),
	"forward": command("rollout", "forward", "--yes", "--limit", "200"),
	"back":    command("rollout", "back", "--yes", "--limit", "200"),
	"commit":  command("rollout", "commit", "--yes"),
}

// rig is the fleet under measurement.
type rig struct {
	*local.Cluster
	program            string // the operator's
	live               []fleet.Host
	driverCPU, toolCPU time.Duration
}

func newRig(s settings, dir string) (*rig, error) {
	const basePort = 10000
	if s.hosts < 15 || s.hosts > 5000 {
		return nil, errors.New("-hosts must be from 15 to 5000")
	}
	bin, err := filepath.Abs(s.bin)
	if err != nil {
		return nil, err
	}
	ports, _, err := local.ChoosePorts(basePort, s.hosts)
	if err != nil {
		return nil, err
	}
	c, err := local.Create(local.Options{
		Dir: dir, Hosts: s.hosts, Groups: cmp.Or(s.groups, s.hosts*20/3), Releases: local.ReleasesIn(bin), BasePort: basePort,
		HostArgs: strings.Fields(s.hostArgs),
		Env:      []string{"GOMAXPROCS=1", "GOGC=100"}, // by default each host would keep up to 64 MiB of garbage
	})
	if err != nil {
		return nil, err
	}
	admin := basePort + 2*ports.Stride
	return &rig{Cluster: c, program: filepath.Join(bin, "afloat"), live: c.Hosts()}, errors.Join(countPorts("client", basePort, basePort+s.hosts), countPorts("admin", admin, admin+s.hosts))
}

// run runs a program, and adds its CPU time to an account.
func (r *rig) run(ctx context.Context, account *time.Duration, program string, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, program, args...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState != nil {
		*account += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", cmd, err, out[max(0, len(out)-600):])
	}
	return out, err
}

// operate runs one of the operator's commands.
func (r *rig) operate(ctx context.Context, args ...string) ([]byte, error) {
	return r.run(ctx, &r.driverCPU, r.program, append(args, "--cluster", r.File())...)
}

func command(args ...string) step {
	return func(r *rig, ctx context.Context) (int, error) {
		_, err := r.operate(ctx, args...)
		return len(r.live), err
	}
}

// onAll does something to every live host at once.
func (r *rig) onAll(ctx context.Context, do func(context.Context, afloat.HostID) error) error {
	all, ctx := errgroup.WithContext(ctx)
	for _, h := range r.live {
		all.Go(func() error { return do(ctx, h.ID) })
	}
	return all.Wait()
}

func (r *rig) startHost(ctx context.Context, id afloat.HostID) error { return r.Start(ctx, id, "") }

// killMachine kills a host with its supervisor and its proxy.
func (r *rig) killMachine(ctx context.Context, id afloat.HostID) error {
	return errors.Join(r.Kill(ctx, id), r.StopDoor(ctx, id))
}

func (r *rig) start(ctx context.Context) (int, error) { return len(r.live), r.onAll(ctx, r.startHost) }

var initToken = regexp.MustCompile(`token: (\S+)`)

// bootstrap runs `afloat init`, with the token that a dry run prints. Version 0.0.4 has neither dry runs nor tokens.
func (r *rig) bootstrap(ctx context.Context) (int, error) {
	args := []string{"init"}
	out, _ := r.operate(ctx, "init", "--dry-run") // whatever else makes this fail makes the real run fail
	if token := initToken.FindSubmatch(out); token != nil {
		args = append(args, "--token", string(token[1]))
	}
	_, err := r.operate(ctx, args...)
	time.Sleep(settleTime)
	return len(r.live), err
}

// settleTime is a wait in which the proxies learn the topology, so that a step is charged for all that it has caused.
const settleTime = 2 * time.Second

func (r *rig) idle(context.Context) (int, error) {
	const seconds = 4
	time.Sleep(seconds * time.Second)
	return seconds * len(r.live), nil
}

func (r *rig) restartSome(ctx context.Context) (int, error) {
	const hosts = 5
	for _, h := range r.live[5 : 5+hosts] {
		if err := errors.Join(r.Kill(ctx, h.ID), r.startHost(ctx, h.ID)); err != nil {
			return 0, err
		}
	}
	return hosts, nil
}

func (r *rig) restartAll(ctx context.Context) (int, error) {
	if err := r.onAll(ctx, r.killMachine); err != nil {
		return 0, err
	}
	return r.startAgain(ctx)
}

func (r *rig) blackout(ctx context.Context) (int, error) {
	err := r.onAll(ctx, r.killMachine)
	marks, _ := filepath.Glob("/dev/shm/*") // this namespace's own
	for _, mark := range marks {
		err = errors.Join(err, os.RemoveAll(mark))
	}
	if err != nil {
		return 0, err
	}
	return r.startAgain(ctx)
}

// startAgain starts every host, and waits until the fleet is healthy.
func (r *rig) startAgain(ctx context.Context) (int, error) {
	if err := r.onAll(ctx, r.startHost); err != nil {
		return 0, err
	}
	for {
		time.Sleep(settleTime)
		if _, err := r.operate(ctx, "status"); err == nil || ctx.Err() != nil {
			return len(r.live), err
		}
	}
}

// askForSlots sends CLUSTER SLOTS to each host's client port.
func (r *rig) askForSlots(ctx context.Context) (int, error) {
	return len(r.live), r.onAll(ctx, func(ctx context.Context, id afloat.HostID) error {
		_, err := r.converse(ctx, id, "CLUSTER SLOTS\r\n")
		return err
	})
}

// useDoors writes some keys at each proxy, and checks what it reads back. It then waits for whatever a proxy does after
// its first command.
func (r *rig) useDoors(ctx context.Context) (int, error) {
	const keys = 8
	err := r.onAll(ctx, func(ctx context.Context, id afloat.HostID) error {
		commands, want := "AUTH no-resend none\r\n", []string{"+OK"}
		for i := range keys {
			value := rand.Text()
			commands += fmt.Sprintf("SET key-%d-%d %s\r\nGET key-%[1]d-%[2]d\r\n", id, i, value)
			want = append(want, "+OK", fmt.Sprint("$", len(value)), value)
		}
		got, err := r.converse(ctx, id, commands)
		if err == nil && !slices.Equal(got, want) {
			err = fmt.Errorf("host %d answers %q, and not %q", id, got, want)
		}
		return err
	})
	time.Sleep(4 * settleTime)
	return len(r.live), err
}

// converse sends some commands to a host's client port, and returns the lines of the replies. None may be an error.
func (r *rig) converse(ctx context.Context, id afloat.HostID, commands string) (replies []string, err error) {
	h, _ := r.Host(id)
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", h.Client)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err := io.WriteString(conn, commands+"PING\r\n"); err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(conn)
	for lines.Scan() && !strings.HasPrefix(lines.Text(), "-") {
		if lines.Text() == "+PONG" {
			return replies, nil
		}
		replies = append(replies, lines.Text())
	}
	return nil, errors.Join(fmt.Errorf("host %d answers %q", id, lines.Text()), lines.Err())
}

// repair kills the last host permanently, and repairs the fleet.
func (r *rig) repair(ctx context.Context) (int, error) {
	dead := r.live[len(r.live)-1].ID
	r.live = r.live[:len(r.live)-1]
	if err := r.killMachine(ctx, dead); err != nil {
		return 0, err
	}
	return command("repair", "--dead", fmt.Sprint(dead), "--yes")(r, ctx)
}

func (r *rig) keepLogs(dir string) {
	if logs, _ := filepath.Glob(filepath.Join(r.Dir, "*.log")); dir != "" {
		if _, err := tool("install", append([]string{"-D", "-m644", "-t", dir}, logs...)...); err != nil {
			fmt.Fprintln(os.Stderr, "wide:", err)
		}
	}
}
