//go:build known_failures

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A supervisor of 93481c62 leaves no record of the files. Here host 1's is deleted.
func TestAReplacedOldProgramIsNoticedThoughNoSupervisorHasRecordedIt(t *testing.T) {
	r, old := upWithALinkToTheOldProgram(t)
	r.check(errors.Join(r.Stop(r.ctx, 1), os.Remove(filepath.Join(r.Dir, "host-1.release.programs"))))
	r.check(errors.Join(os.Remove(old), os.Symlink(newProgram, old), r.Start(r.ctx, 1, "")))
	if text := r.statusText(); !strings.Contains(text, "file has changed on hosts 1, 2, 3") {
		t.Errorf("status says:\n%s", text)
	}
}
