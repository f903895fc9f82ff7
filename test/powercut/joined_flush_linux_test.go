package powercut

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

func TestAWriteThatJoinsAFlushSurvivesAPowerCut(t *testing.T) {
	const size, at = 8 * pageBytes, 3 * pageBytes
	fill := func(f disk.File) error { return disk.Write{File: f, Bytes: make([]byte, size)}.Save() }
	cases := map[string]joinCase{
		"over written blocks":     {prepare: fill, offset: at, shares: true},
		"though the leader fails": {prepare: fill, offset: at, leaderFails: true},
		"past the end":            {prepare: fill, offset: size},
		"into a hole":             {prepare: func(f disk.File) error { return f.Truncate(size) }, offset: at},
		"into blocks set aside":   {prepare: func(f disk.File) error { return f.Allocate(size) }, offset: at},
		"after an append":         {prepare: fill, offset: at, earlier: size},
		"after an overwrite":      {prepare: fill, offset: at, earlier: pageBytes, shares: true},
	}
	image := make([]byte, deviceBytes)
	for kind, tune := range map[string][]string{
		"ext4":                   nil,
		"ext4 without a journal": {"-O", "^has_journal"},
		"ext4 that journals all": {"-o", "journal_data"},
		"ext4 with fast commits": {"-O", "fast_commit"},
	} {
		t.Run(kind, func(t *testing.T) {
			m := newMachine(t, fileSystems["ext4"])
			if tune != nil {
				check(run("tune2fs", append(tune, m.file)...))
			}
			for name, c := range cases {
				kept, flushes := m.keepsJoinedWrite(c, image)
				if !kept {
					t.Errorf("a write was lost %s", name)
				}
				if c.shares && kind == "ext4 without a journal" && flushes != 1 { // A journal has flushes of its own.
					t.Errorf("the three writes took %d flushes %s", flushes, name)
				}
			}
		})
	}
}

type joinCase struct {
	prepare func(disk.File) error
	// offset is that of the joining write. earlier, unless 0, is that of one before it, which the same sync must make durable.
	offset, earlier     int64
	shares, leaderFails bool
}

// keepsJoinedWrite saves a log and a copy with one flush, which a third file joins, and at once cuts the power. The disk loses its whole cache.
func (m *machine) keepsJoinedWrite(c joinCase, image []byte) (kept bool, flushes int) {
	content, path := bytes.Repeat([]byte("new"), pageBytes/2), filepath.Join(m.mount, "way back")
	check(m.whileMounted(func() error {
		log, batchCopy := must(disk.OS().Create(filepath.Join(m.mount, "log"))), must(disk.OS().Create(filepath.Join(m.mount, "copy")))
		wayBack := must(disk.OS().Create(path))
		defer log.Close()
		defer batchCopy.Close()
		defer wayBack.Close()
		check(errors.Join(c.prepare(wayBack), disk.OS().SyncDir(m.mount)))
		save := func(joining disk.Write, overwrites bool) (leaders error) {
			flush, joined := disk.NewSharedFlush(log, time.Minute), make(chan error)
			defer flush.End()
			go func() { joined <- flush.Join(joining) }()
			_, leaders = flush.Lead(disk.Write{File: log, Bytes: content}, disk.Write{File: batchCopy, Bytes: content, Overwrites: overwrites})
			check(<-joined)
			return leaders
		}
		check(save(disk.Write{File: wayBack, Bytes: []byte("first")}, false)) // which looks the blocks up
		if c.earlier != 0 {
			must(wayBack.WriteAt(content, c.earlier))
		}
		if c.leaderFails {
			log = must(disk.OS().Open(filepath.Join(m.mount, "log")))
			defer log.Close()
		}
		m.device.cut(image, 0, func() { flushes = -m.device.flushes })
		if err := save(disk.Write{File: wayBack, Bytes: content, Offset: c.offset}, true); (err != nil) != c.leaderFails {
			m.t.Errorf("the leader got %v", err)
		}
		m.device.cut(image, 0, func() { flushes += m.device.flushes })
		return nil
	}))
	m.device.powerOn(image)
	check(m.whileMounted(func() error {
		b := must(os.ReadFile(path))
		holds := func(offset int64) bool { return bytes.HasPrefix(b[min(int(offset), len(b)):], content) }
		kept = holds(c.offset) && (c.earlier == 0 || holds(c.earlier))
		return nil
	}))
	return kept, flushes
}
