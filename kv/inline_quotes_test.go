//go:build known_failures

package kv

import (
	"fmt"
	"strings"
	"testing"
)

// Inline commands are what `redis-cli --pipe` sends when it is given a text file. Each of these must mean
// what it means to Redis 7, or be refused.
func TestAnInlineCommandMeansWhatItDoesToRedisOrIsRefused(t *testing.T) {
	for _, c := range []struct{ line, key, want string }{
		{`SET k "hello"`, "k", "hello"},
		{`SET k 'hello'`, "k", "hello"},
		{`SET k ""`, "k", ""},
		{`SET k "a\tb"`, "k", "a\tb"},
		{`SET "k" new`, "k", "new"},
		{"SET k 10\u00a0", "k", "10\u00a0"},    // a no-break space separates nothing
		{"DEL {k}first\u3000k", "k", "before"}, // nor does an ideographic one, so this names one key, which does not exist
	} {
		s := newStage(t, ServerOptions{})
		s.automatic.Store(true)
		s.machine.table.set([]byte(c.key), []byte("before"))
		reply, _ := s.terminal(1).send(c.line).in.ReadString('\n')
		want := c.want
		if strings.HasPrefix(reply, "-") {
			want = "before"
		}
		s.mu.Lock()
		got := string(s.machine.get([]byte(c.key)))
		s.mu.Unlock()
		if got != fmt.Sprintf("$%d\r\n%s\r\n", len(want), want) {
			t.Errorf("%+q was answered %q, and GET %s then gives %+q; want the value %+q", c.line, reply, c.key, got, want)
		}
	}
}
