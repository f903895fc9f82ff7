//go:build bug_scripts

package e2e

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// needsIdleCores matches the scripts that overload the hosts or judge latencies. They run one at a time, before the others.
var needsIdleCores = regexp.MustCompile(`^(limits/.*|stress/.*|core/(6|7|10)|route/5|tools/7)$`)

// Each script in test/scripts/bugs shows one bug on real processes. If the known issues name it, its bug is open, and it must
// still show that. Every other script must pass. `make test-scripts` runs this.
func TestBugScripts(t *testing.T) {
	s := shell{t, t.Context()}
	root, err := filepath.Abs("../..")
	s.check(err)
	page, err := os.ReadFile(filepath.Join(root, "docs/reference/known-issues.md"))
	s.check(err)
	scripts, err := filepath.Glob(filepath.Join(root, "test/scripts/bugs/*/[0-9]*.sh"))
	s.check(err)
	earlier := filepath.Dir(s.buildBaseline()[0].Path)
	for _, script := range scripts {
		number, _, _ := strings.Cut(filepath.Base(script), "-")
		name := filepath.Base(filepath.Dir(script)) + "/" + number
		t.Run(name, func(t *testing.T) {
			if !needsIdleCores.MatchString(name) {
				t.Parallel()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
			defer cancel()
			cmd := inNamespaces(ctx, t, script)
			cmd.Dir, cmd.Env = root, append(os.Environ(), "OLD_BIN="+earlier, "TMPDIR="+t.TempDir())
			shows, said := verdictOf(t, cmd)
			open := strings.Contains(string(page), "`"+name+"`") && os.Getenv("CONTROL") != "1"
			last, _, _ := strings.Cut(said, "\n")
			switch {
			case shows && open:
				t.Log("failed as expected: ", last)
			case shows:
				t.Fatal(said)
			case open:
				t.Fatal("passed unexpectedly; if its bug is fixed, take it out of docs/reference/known-issues.md: ", said)
			default:
				t.Log(last)
			}
		})
	}
}
