//go:build known_failures

package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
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
