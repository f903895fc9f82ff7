package powercut

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

func TestTwoWritesThatAreSavedTogetherBothSurviveAPowerCut(t *testing.T) {
	ext4 := fileSystems["ext4"]
	for name, c := range map[string]struct {
		mkfs, tune []string
		// reflinks has the second file share its blocks with a third, so that an overwrite moves them.
		reflinks bool
	}{
		"ext4":                   {mkfs: ext4},
		"ext4 without a journal": {mkfs: ext4, tune: []string{"-O", "^has_journal"}},
		"ext4 that journals all": {mkfs: ext4, tune: []string{"-o", "journal_data"}},
		"ext4 with fast commits": {mkfs: ext4, tune: []string{"-O", "fast_commit"}},
		"xfs after a reflink":    {mkfs: fileSystems["xfs"], reflinks: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, c.mkfs)
			if c.tune != nil {
				check(run("tune2fs", append(c.tune, m.file)...))
			}
			for _, logOffset := range []int64{0, 4 * pageBytes} { // A file is overwritten, or grows.
				for _, copyOffset := range []int64{0, 4 * pageBytes} {
					if !m.keepsBothWrites(disk.Write.SaveWith, logOffset, copyOffset, c.reflinks) {
						t.Errorf("a write was lost, with the log's at %d and the copy's at %d", logOffset, copyOffset)
					}
				}
			}
		})
	}
}

// This is the control.
func TestAWriteWithoutASyncOfItsOwnIsLost(t *testing.T) {
	syncOnlyTheFirst := func(first, second disk.Write) (time.Duration, error) {
		must(second.File.WriteAt(second.Bytes, second.Offset))
		return 0, first.Save()
	}
	if newMachine(t, fileSystems["ext4"]).keepsBothWrites(syncOnlyTheFirst, 0, 4*pageBytes, false) {
		t.Fatal("the write has survived")
	}
}

// keepsBothWrites saves a write to each of two files of two pages, and at once cuts the power. The disk loses its whole cache.
func (m *machine) keepsBothWrites(save func(first, second disk.Write) (time.Duration, error), logOffset, copyOffset int64, reflinks bool) (kept bool) {
	paths := [2]string{filepath.Join(m.mount, "log"), filepath.Join(m.mount, "copy")}
	image, content := make([]byte, deviceBytes), bytes.Repeat([]byte("new"), pageBytes/2)
	writes := [2]disk.Write{{Bytes: content, Offset: logOffset}, {Bytes: content, Offset: copyOffset}}
	check(m.whileMounted(func() error {
		for i, path := range paths {
			writes[i].File = must(disk.OS().Create(path))
			defer writes[i].File.Close()
			check(disk.Write{File: writes[i].File, Bytes: bytes.Repeat([]byte("o"), 2*pageBytes)}.Save())
		}
		if reflinks {
			check(run("cp", "--reflink=always", paths[1], paths[1]+".backup"))
		}
		check(disk.OS().SyncDir(m.mount))
		_, err := save(writes[0], writes[1])
		m.device.cut(image, 0, func() {})
		return err
	}))
	m.device.powerOn(image)
	check(m.whileMounted(func() error {
		kept = true
		for i, path := range paths {
			b := must(os.ReadFile(path))
			kept = kept && bytes.HasPrefix(b[min(int(writes[i].Offset), len(b)):], content)
		}
		return nil
	}))
	return kept
}
