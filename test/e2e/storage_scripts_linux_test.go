package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// Each script in test/scripts/storage says at its top what it holds a host to.
func TestStorageScripts(t *testing.T) {
	scripts, _ := filepath.Glob("../scripts/storage/*.sh")
	for _, script := range scripts {
		name := strings.TrimSuffix(filepath.Base(script), ".sh")
		if name == "lib" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			s := rootShell(t)
			if _, err := exec.LookPath("mkfs.xfs"); err != nil {
				t.Skip("this needs xfsprogs")
			}
			ports, release, err := local.ChoosePorts(0, 3) // a block of 60, of which a script uses the first 24
			s.check(err)
			defer release()
			cmd := s.command("unshare", "--mount", "bash", script)
			cmd.Env = append(os.Environ(), "BIN="+filepath.Dir(newProgram), "WORK="+t.TempDir(), fmt.Sprint("PORT=", ports.Base))
			cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
			s.check(cmd.Run())
		})
	}
}
