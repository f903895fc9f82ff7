package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
)

// A rename would put a file in the place of such a name, and whoever reads from it would get nothing. /dev/stdout is a link.
func TestABackupDoesNotTakeThePlaceOfAPipeOrALink(t *testing.T) {
	for name, create := range map[string]func(string) error{
		"pipe": func(path string) error { return syscall.Mkfifo(path, 0o600) },
		"link": func(path string) error { return os.Symlink("elsewhere", path) },
	} {
		path := filepath.Join(t.TempDir(), name)
		if err := create(path); err != nil {
			t.Fatal(err)
		}
		err := writeWhole(&cobra.Command{}, path, func(w io.Writer) error {
			_, err := io.WriteString(w, "backup")
			return err
		})
		if err == nil || !strings.Contains(err.Error(), "--out -") {
			t.Errorf("a backup to a %s ends with %v", name, err)
		}
		if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
			t.Errorf("the %s is gone (%v)", name, err)
		}
	}
}
