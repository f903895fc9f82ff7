//go:build known_failures

package kv

import (
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

// docs/kv.md says: "Once a command fails, the later ones for its slot are not run." A client that relies on
// that moves a value with one pipeline. So the DEL must be held back.
func TestAPipelineStopsAtEveryFailure(t *testing.T) {
	for _, c := range []struct {
		word, write string
		refusal     error // nil if the server refuses it by itself
	}{
		{"FEATURE", "MSET {t}new 100 {t}moved yes", afloat.ErrLevel},
		{"DISKFULL", "SET {t}new 100", afloat.ErrDiskFull},
		{"syntax", "SET {t}new 100 EX 60", nil},
	} {
		s := newStage(t, ServerOptions{})
		s.machine.table.set([]byte("{t}old"), []byte("100"))
		s.automatic.Store(c.refusal == nil)
		client := s.terminal(1).send(c.write, "DEL {t}old")
		if c.refusal != nil {
			write := s.next()
			s.automatic.Store(true)
			write.fail(c.refusal)
		}
		first, _ := client.in.ReadString('\n')
		second, _ := client.in.ReadString('\n')
		if strings.HasPrefix(first, "-") && second == ":1\r\n" {
			t.Errorf("%s: %s got %.30q, and the DEL behind it ran: the value is now under neither key", c.word, c.write, first)
		}
	}
}
