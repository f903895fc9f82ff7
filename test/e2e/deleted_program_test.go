package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

func TestStatusDoesNotCallTheWayBackOpenOnceTheOldProgramIsDeleted(t *testing.T) {
	s, installed := newShell(t), slices.Clone(releases)
	installed[0].Path = filepath.Join(t.TempDir(), "afloat-v1")
	s.check(os.Symlink(oldProgram, installed[0].Path))
	r := s.up(local.Options{Hosts: 3, Groups: 2, Releases: installed})
	r.operate("rollout", "forward")
	r.check(os.Remove(installed[0].Path))
	if text := r.statusText(); regexp.MustCompile(`Way back +open`).MatchString(text) {
		t.Errorf("status says:\n%s", text)
	}
}

func TestStatusNarrowsTheWayBackOnceTheOldProgramIsReplacedOrASupervisorHasDied(t *testing.T) {
	s, installed := newShell(t), slices.Clone(releases)
	installed[0].Path = filepath.Join(t.TempDir(), "afloat-v1")
	s.check(os.Symlink(oldProgram, installed[0].Path))
	r := s.up(local.Options{Hosts: 3, Groups: 2, Releases: installed})
	r.operate("rollout", "forward")
	install := func(program string) {
		r.check(os.Remove(installed[0].Path))
		r.check(os.Symlink(program, installed[0].Path))
	}
	install(newProgram)
	r.awaitStatusText("file has changed on hosts 1, 2, 3")
	r.says("file has changed on hosts 1, 2, 3", "rollout back", "--dry-run")
	install(oldProgram)
	r.eventually("the way back is open", func() bool { return regexp.MustCompile(`Way back +open`).MatchString(r.statusText()) })

	supervisor := r.awaitPID(filepath.Join(r.Dir, "host-2.supervisor"), 0)
	r.check(syscall.Kill(supervisor, syscall.SIGKILL))
	r.awaitStatusText("on host 2, or has died")
}
