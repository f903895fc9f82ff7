package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// upWithALinkToTheOldProgram returns a fleet that has gone forward, and the link through which its supervisors start v1.
func upWithALinkToTheOldProgram(t *testing.T) (rig, string) {
	s, installed := newShell(t), slices.Clone(releases)
	installed[0].Path = filepath.Join(t.TempDir(), "afloat-v1")
	s.check(os.Symlink(oldProgram, installed[0].Path))
	r := s.up(local.Options{Hosts: 3, Groups: 2, Releases: installed})
	r.operate("rollout", "forward")
	return r, installed[0].Path
}

func TestStatusDoesNotCallTheWayBackOpenOnceTheOldProgramIsDeleted(t *testing.T) {
	r, old := upWithALinkToTheOldProgram(t)
	r.check(os.Remove(old))
	if text := r.statusText(); regexp.MustCompile(`Way back +open`).MatchString(text) {
		t.Errorf("status says:\n%s", text)
	}
}

func TestStatusNarrowsTheWayBackOnceTheOldProgramIsReplacedOrASupervisorHasDied(t *testing.T) {
	r, old := upWithALinkToTheOldProgram(t)
	install := func(program string) {
		r.check(os.Remove(old))
		r.check(os.Symlink(program, old))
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

func TestAReplacedOldProgramIsKnownToALaterSupervisorAndTriedOnOneHostOnly(t *testing.T) {
	r, old := upWithALinkToTheOldProgram(t)
	r.check(errors.Join(os.Remove(old), os.Symlink(newProgram, old)))
	for _, h := range r.Hosts() {
		r.check(errors.Join(r.Stop(r.ctx, h.ID), r.Start(r.ctx, h.ID, "")))
	}
	r.awaitStatusText("file has changed on hosts 1, 2, 3")
	r.refuses("--to-build", newProgram, r.operatorArgs("rollout back")...)
	r.eventually("two hosts run v2", func() bool {
		st, err := r.Fleet().Status(r.ctx)
		return err == nil && slices.Contains(st.Progress, fleet.Tally{Goal: fleet.Goal{Release: "v2", Backend: "flat"}, Hosts: 2})
	})
	r.check(errors.Join(os.Remove(old), os.Symlink(oldProgram, old)))
	r.operate("rollout", "back")
}

// A supervisor of 93481c62 leaves no record of the files. Here host 1's is deleted.
func TestAReplacedOldProgramIsNoticedThoughNoSupervisorHasRecordedIt(t *testing.T) {
	r, old := upWithALinkToTheOldProgram(t)
	r.check(errors.Join(r.Stop(r.ctx, 1), os.Remove(filepath.Join(r.Dir, "host-1.release.programs"))))
	r.check(errors.Join(os.Remove(old), os.Symlink(newProgram, old), r.Start(r.ctx, 1, "")))
	if text := r.statusText(); !strings.Contains(text, "file has changed on hosts 1, 2, 3") {
		t.Errorf("status says:\n%s", text)
	}
}
