package e2e

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/afloat-raft/afloat/afloattest"
)

// terminal returns a terminal at which a line has been typed.
func (s shell) terminal(typed string) *os.File {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	s.check(err)
	s.Cleanup(func() { keyboard.Close() })
	s.check(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	s.check(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	s.check(err)
	s.Cleanup(func() { terminal.Close() })
	_, err = fmt.Fprintln(keyboard, typed)
	s.check(err)
	return terminal
}

func TestInitAsksAtATerminalAndTakesNoAnswerFromAPipe(t *testing.T) {
	s := newShell(t)
	dir, cluster := s.handMade(1)
	file := dir + "/cluster.json"
	s.spawn("--cluster", file, "--id", 1, "--runtime-dir", afloattest.RuntimeDir(t))
	for _, c := range []struct {
		input io.Reader
		want  []string
	}{
		{strings.NewReader("yes\n"), []string{"no token was given"}},
		{s.terminal("no"), []string{"host 1: " + cluster.Hosts[0].Data, "nothing was founded"}},
		{s.terminal("yes"), []string{"The cluster is founded"}},
		{s.terminal(""), []string{"exists already"}},
	} {
		cmd := s.command(newProgram, "init", "--cluster", file)
		cmd.Stdin = c.input
		said, _ := cmd.CombinedOutput()
		for _, words := range c.want {
			if !strings.Contains(string(said), words) {
				t.Fatalf("init does not say %q:\n%s", words, said)
			}
		}
	}
}
