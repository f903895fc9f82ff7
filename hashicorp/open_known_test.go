//go:build known_failures

package hashicorp_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat/hashicorp/internal/either"
)

func TestAnImportThatIsLeftSetDoesNotBringTheOldStateBack(t *testing.T) {
	old := newCluster(t, either.Bolt)
	old.kill(old.found("a"))
	c := old.successor()
	s := c.start("a")
	c.write("x")
	c.wipe(s)
	s, err := c.tryStart(named("a"))
	if err != nil {
		return
	}
	c.eventually("a leader or a refusal", func() bool {
		return s.State() == raft.Leader || strings.Contains(c.log.String(), "the bootstrap is waiting")
	})
	if s.State() == raft.Leader {
		c.agreeOn("first", "x")
	}
}

func TestAfloatsStoreHoldsNoSecondCopyOfASnapshot(t *testing.T) {
	const state = "a state that no command has carried"
	c := onAfloat(t)
	s := c.found("a")
	s.fsm.mu.Lock()
	s.fsm.lines[0].Extensions = state
	s.fsm.mu.Unlock()
	c.must(s.Snapshot().Error())
	c.kill(s)
	c.must(filepath.Walk(c.store("a").Dir, func(path string, _ fs.FileInfo, err error) error {
		if data, _ := os.ReadFile(path); strings.Contains(string(data), state) {
			t.Errorf("%s has the FSM's state", filepath.Base(path))
		}
		return err
	}))
}
