//go:build unix

package vmclock

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// device writes a file that begins as the kernel's struct vmclock_abi does. The offsets are spelt out, so that they check the package's.
func device(t *testing.T, change func(page []byte) []byte) string {
	page := make([]byte, 4096)
	copy(page, "VCLK\x00\x10\x00\x00\x01\x00")
	page[25] = 1 // bit 8 of the flags
	path := filepath.Join(t.TempDir(), "vmclock0")
	if err := os.WriteFile(path, change(page), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestOnlyTheGenerationCounterChangesTheValue(t *testing.T) {
	path := device(t, func(page []byte) []byte { return page })
	counter, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	hypervisor, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer hypervisor.Close()
	for offset := int64(12); offset < 120; offset++ { // a live migration changes seq_count, disruption_marker and the clock's fields
		before := counter.Load()
		if _, err := hypervisor.WriteAt([]byte{0xff}, offset); err != nil {
			t.Fatal(err)
		}
		if changed := counter.Load() != before; changed != (offset >= 104 && offset < 112) {
			t.Errorf("after a write at offset %d, changed is %v", offset, changed)
		}
	}
}

func TestADeviceWithoutACounterIsNoErrorAndAnyOtherFileIs(t *testing.T) {
	for path, want := range map[string]string{
		filepath.Join(t.TempDir(), "absent"):                               "",
		device(t, func(page []byte) []byte { page[25] = 2; return page }):  "",
		device(t, func(page []byte) []byte { page[0] = 'X'; return page }): "not a vmclock device",
		device(t, func(page []byte) []byte { page[8] = 2; return page }):   "not a vmclock device",
		device(t, func(page []byte) []byte { return page[:104] }):          "unexpected EOF",
		device(t, func([]byte) []byte { return nil }):                      "EOF",
	} {
		if counter, err := Open(path); counter != nil || (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v and %v, want %q", counter, err, want)
		}
	}
}
