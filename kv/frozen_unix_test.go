//go:build unix

package kv

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The client sends its pipeline without a pause, but the host's process stands still between two of its packets.
func TestAHostThatWasFrozenDoesNotTakeThatForTheClientsPause(t *testing.T) {
	const variable, pings = "AFLOAT_TEST_FROZEN_HOST", 200
	libraries := []string{"redis-py", "ioredis", "node-redis"}
	if os.Getenv(variable) != "" {
		s := newStage(t, ServerOptions{})
		s.automatic.Store(true)
		fmt.Println(s.topology.Hosts[1])
		// It freezes itself. If it waited for the other process to do that, the clients might really have paused.
		eventually(t, "it had answered each client", func() bool { return s.servers[1].Stats().Errors["ERR"] == uint64(2*len(libraries)) })
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	t.Parallel()
	host := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	host.Env = append(os.Environ(), variable+"=1")
	if _, err := host.StdinPipe(); err != nil {
		t.Fatal(err)
	}
	out, err := host.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := host.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = host.Wait() }) // the test's context has ended it by then
	addr, _ := bufio.NewReader(out).ReadString('\n')

	var clients []*terminal
	for _, library := range libraries {
		clients = append(clients, dialTerminal(t, strings.TrimSpace(addr)).named(library))
	}
	for _, c := range clients {
		c.send(append([]string{"SET b 1 EX 1", "SET b 2"}, slices.Repeat([]string{"PING"}, pings)...)...)
	}
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(host.Process.Pid, &status, syscall.WUNTRACED, nil); err != nil {
		t.Fatal(err)
	}
	for _, c := range clients {
		c.sendOn("SET b 3")
	}
	time.Sleep(2 * time.Second) // the passing of this time is what is tested
	_ = host.Process.Signal(syscall.SIGCONT)
	for _, c := range clients {
		c.expect("-ERR syntax", "-ERR an earlier").expect(slices.Repeat([]string{"+PONG"}, pings)...).expect("-ERR an earlier")
	}
}
