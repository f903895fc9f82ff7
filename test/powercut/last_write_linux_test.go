package powercut

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store"
)

// traceBytes is how much of an entry is searched for.
const traceBytes = 16

// The outcomes of a start on a store whose last write has been zeroed.
const mended, noticed, lost = "mended", "noticed", "lost"

// lastWriteCase is a store that loses its power at rest, and then the last write in each of its logs.
type lastWriteCase struct {
	// authority is the backend that serves. Pebble has flat as its way back.
	authority string
	// goesBack has a release that knows only flat take the store back, before it starts.
	goesBack bool
	// alsoEmptied has the prefixes of other files that are lost too.
	alsoEmptied []string
}

func TestAZeroedLastWriteNeverPassesForATornOne(t *testing.T) {
	for _, c := range []lastWriteCase{{authority: "flat"}, {authority: "pebble"}, {authority: "pebble", goesBack: true}} {
		t.Run(fmt.Sprintf("%s, going back %v", c.authority, c.goesBack), func(t *testing.T) {
			inEachFormat(t, fileSystems["ext4"], func(t *testing.T, m *machine) {
				outcomes := m.zeroLastWrites(c)
				if t.Log(outcomes); outcomes[lost] > 0 || m.format == 2 && outcomes[mended] == 0 {
					t.Fail()
				}
			})
		})
	}
}

// This is the control. Without the files that show the write to have been synced, it is lost without a word.
func TestAZeroedLastWriteIsLostOnceItsEvidenceIsGoneToo(t *testing.T) {
	inEachFormat(t, fileSystems["ext4"], func(t *testing.T, m *machine) {
		outcomes := m.zeroLastWrites(lastWriteCase{authority: "flat", alsoEmptied: []string{"SYNCED", "COPY"}})
		if t.Log(outcomes); outcomes[lost] == 0 {
			t.Fail()
		}
	})
}

// zeroLastWrites counts the outcomes on some new stores.
func (m *machine) zeroLastWrites(c lastWriteCase) map[string]int {
	image, dir, outcomes := make([]byte, deviceBytes), filepath.Join(m.mount, "store"), map[string]int{}
	m.env = append(m.env, restsVariable+"=1")
	if c.authority != drivers[0].Name {
		m.env = append(m.env, staysVariable+"=1")
	}
	for n := range cutsEach {
		var acknowledged [groups]uint64
		check(m.whileMounted(func() error {
			return m.runUntil(c.authority, func() { acknowledged = m.cut(image, n) })
		}))
		m.powerOn(image, acknowledged)
		check(m.whileMounted(func() error {
			i := m.progress.lastGroup.Load()
			m.zero(dir, payload(backend.GroupID(i+1), acknowledged[i]&(1<<32-1), acknowledged[i]>>32), c.alsoEmptied)
			outcomes[m.startAfterDamage(dir, c)]++
			for g := range groups {
				m.progress.acknowledged[g].Store(0)
			}
			return os.RemoveAll(dir)
		}))
	}
	return outcomes
}

// zero clears each log from an entry to its end.
func (m *machine) zero(dir string, entry []byte, alsoEmptied []string) {
	logs := 0
	check(filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		for _, prefix := range alsoEmptied {
			if strings.HasPrefix(file.Name(), prefix) {
				return os.Truncate(path, 0)
			}
		}
		if ext := filepath.Ext(path); err != nil || ext != ".log" && ext != ".runs" { // a large batch of Pebble is in a spill file
			return err
		}
		b := must(os.ReadFile(path))
		at := max(bytes.Index(b, entry[:traceBytes]), bytes.Index(b, entry[len(entry)-traceBytes:])) // a header of Pebble's may cut one of them
		if at < 0 {
			return nil
		}
		logs++
		clear(b[at:])
		return os.WriteFile(path, b, 0o600)
	}))
	if logs == 0 {
		m.t.Fatal("no log has the last write")
	}
}

func (m *machine) startAfterDamage(dir string, c lastWriteCase) string {
	var err error
	if c.goesBack {
		err = store.Rollback(store.Options{Dir: dir, Drivers: drivers[:1]}, "")
	}
	if err == nil {
		err = m.runUntil(c.authority, func() {})
	}
	switch {
	case err == nil:
		return mended
	case strings.Contains(err.Error(), lostWrite):
		return lost
	case !strings.Contains(err.Error(), "damaged") && !strings.Contains(err.Error(), "not known to be complete"):
		m.t.Fatal(err)
	}
	return noticed
}
