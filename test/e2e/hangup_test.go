package e2e

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/fleet"
)

// supervise runs a supervisor with some flags, and its host with others. Both write to log, and end with the test.
func (s shell) supervise(log *os.File, pidfile string, flags []any, hostFlags ...any) *exec.Cmd {
	args := append([]any{"supervise", "--state", pidfile + ".release", "--pidfile", pidfile}, flags...)
	cmd := s.command(newProgram, append(append(args, "--", "host"), hostFlags...)...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	s.check(cmd.Start())
	s.Cleanup(func() { cmd.Wait() })
	return cmd
}

func (s shell) awaitReady(h fleet.Host) {
	s.Helper()
	s.eventually(h.Admin+" is ready", func() bool {
		code, _ := fetch(http.DefaultClient, "http://"+h.Admin+"/readyz", "")
		return code == http.StatusOK
	})
}

func TestASupervisorItsDoorAndItsHostBehaveLikeDaemons(t *testing.T) {
	for name, fault := range map[string]func(reader, writer *os.File, group int) error{
		"the log's reader exits": func(reader, _ *os.File, _ int) error { return reader.Close() },
		"the log's reader stalls": func(_, writer *os.File, _ int) error {
			for {
				if _, err := syscall.Write(int(writer.Fd()), []byte{'\n'}); errors.Is(err, syscall.EAGAIN) {
					return nil
				} else if err != nil {
					return err
				}
			}
		},
		"the terminal hangs up": func(_, _ *os.File, group int) error { return syscall.Kill(-group, syscall.SIGHUP) },
	} {
		t.Run(name, func(t *testing.T) {
			b, dir := foundByHand(t), t.TempDir()
			pipe, pidfile := filepath.Join(dir, "log"), filepath.Join(dir, "pid")
			b.check(syscall.Mkfifo(pipe, 0o600))
			open := func(flags int) *os.File {
				fd, err := syscall.Open(pipe, flags|syscall.O_CLOEXEC, 0)
				b.check(err)
				file := os.NewFile(uintptr(fd), pipe)
				t.Cleanup(func() { file.Close() })
				return file
			}
			reader := open(syscall.O_RDONLY | syscall.O_NONBLOCK)
			b.hosts[0].kill()
			supervisor := b.supervise(open(syscall.O_WRONLY), pidfile, []any{"--release", "v2=" + newProgram},
				"--cluster", b.file, "--id", 1, "--runtime-dir", b.runtime, "--drain-timeout", time.Second)
			pid := b.awaitPID(pidfile, 0)
			b.awaitReady(b.cluster.Hosts[0])

			b.check(fault(reader, open(syscall.O_WRONLY|syscall.O_NONBLOCK), supervisor.Process.Pid))
			b.succeeds(newProgram, "storage", "migrate", "--cluster", b.file, "--host", 1, "--to", "pebble") // The host logs each step.
			if !isAlive(pid) {
				t.Fatal("the host has died")
			}
			b.check(syscall.Kill(pid, syscall.SIGKILL)) // The supervisor and the door log that.
			pid = b.awaitPID(pidfile, pid)
			b.awaitReady(b.cluster.Hosts[0])
			stock := goredis.Wrap(redis.NewClient(&redis.Options{Addr: b.cluster.Hosts[0].Client, ReadTimeout: patience}))
			defer stock.Close()
			if balance, err := stock.Get(b.ctx, "balance").Int(); err != nil || balance != 100 {
				t.Fatalf("the door answers %d, %v", balance, err)
			}
			b.check(supervisor.Process.Signal(syscall.SIGTERM))
			if b.check(supervisor.Wait()); isAlive(pid) {
				t.Fatal("the host has outlived its supervisor")
			}
		})
	}
}
