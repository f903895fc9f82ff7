package e2e

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/afloattest"
)

// hostLoggingToAPipe founds a cluster of one host, and returns both ends of the pipe that it logs to.
func (s shell) hostLoggingToAPipe() (host *exec.Cmd, clusterFile string, reader, writer *os.File) {
	dir, _ := s.handMade(1)
	reader, writer, err := os.Pipe()
	s.check(err)
	clusterFile = dir + "/cluster.json"
	host = s.command(s.install(newProgram).path, "host", "--cluster", clusterFile, "--id", 1,
		"--runtime-dir", afloattest.RuntimeDir(s.T), "--drain-timeout", "100ms")
	host.Stderr = writer
	s.check(host.Start())
	s.Cleanup(func() { _ = errors.Join(host.Process.Kill(), host.Wait(), reader.Close(), writer.Close()) })
	s.found("--cluster", clusterFile)
	return host, clusterFile, reader, writer
}

// migratesAndStops gives a host work that it logs.
func (s shell) migratesAndStops(host *exec.Cmd, clusterFile string) {
	s.succeeds(newProgram, "storage", "migrate", "--cluster", clusterFile, "--host", 1, "--to", "bolt")
	s.check(host.Process.Signal(syscall.SIGTERM))
	s.check(host.Wait())
}

func TestAHostOutlivesTheReaderOfItsLog(t *testing.T) {
	s := newShell(t)
	host, clusterFile, reader, _ := s.hostLoggingToAPipe()
	s.check(reader.Close())
	s.migratesAndStops(host, clusterFile)
}

func TestAHostWorksWhileItsLogIsNotRead(t *testing.T) {
	s := newShell(t)
	host, clusterFile, reader, writer := s.hostLoggingToAPipe()
	go writer.Write(make([]byte, 4<<20)) // it keeps the pipe full
	_, err := io.CopyN(io.Discard, reader, 1<<20)
	s.check(err)
	s.migratesAndStops(host, clusterFile)
}

func TestAHostOutlivesAHangup(t *testing.T) {
	s := newShell(t)
	host, clusterFile, _, _ := s.hostLoggingToAPipe()
	s.check(host.Process.Signal(syscall.SIGHUP))
	s.migratesAndStops(host, clusterFile)
}
