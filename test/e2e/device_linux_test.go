package e2e

import (
	"bytes"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// The device loses some bytes of the mirror, while the page cache still has them.
func TestASwitchDoesNotTrustThePageCache(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" || os.Geteuid() != 0 {
		t.Skip("this mounts a loop device, so it needs AFLOAT_LONG=1 and root")
	}
	s := newShell(t)
	image, volume := filepath.Join(t.TempDir(), "image"), t.TempDir()
	for _, command := range [][]string{{"truncate", "-s", "512M", image}, {"mkfs.ext4", "-q", image}, {"mount", "-o", "loop", image, volume}} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", command, err, out)
		}
	}
	t.Cleanup(func() { s.check(syscall.Unmount(volume, syscall.MNT_DETACH)) })

	r := s.up(local.Options{Hosts: 1, Groups: 1})
	r.check(r.Start(r.ctx, 1, local.New))
	value := []byte(rand.Text())
	r.check(r.dial().Set(r.ctx, "key", value))
	r.operate("storage migrate", "--host", 1, "--to", "pebble", "--into", volume)
	r.operate("storage migrate", "--host", 1, "--to", "flat")
	r.operate("storage verify", "--host", 1)

	device, err := os.ReadFile(image)
	r.check(err)
	f, err := os.OpenFile(image, os.O_WRONLY, 0)
	r.check(err)
	defer f.Close()
	if !bytes.Contains(device, value) {
		t.Fatal("the value is not on the device")
	}
	for at := bytes.Index(device, value); at >= 0; at = bytes.Index(device, value) {
		clear(device[at : at+len(value)])
		_, err = f.WriteAt(device[at:at+len(value)], int64(at))
		r.check(err)
	}
	r.refuses("differs", newProgram, r.operatorArgs("storage migrate", "--host", 1, "--to", "pebble")...)
}
