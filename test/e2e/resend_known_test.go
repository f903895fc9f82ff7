//go:build known_failures

package e2e

import (
	"io"
	"net"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// This client breaks the promise of its mark, and sends the same bytes again: see journal/limits/impossible-resend-without-an-id.md.
func TestAWriteWithoutAnIDThatIsSentAgainTakesEffectOnce(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 1, Groups: 1})
	client := r.dial()
	r.check(client.Set(r.ctx, "count", []byte("0")))
	for range 2 {
		conn, err := net.Dial("tcp", r.Hosts()[0].Client)
		r.check(err)
		_, err = io.WriteString(conn, "InCR count\r\n")
		r.check(err)
		_, err = conn.Read(make([]byte, 1)) // the connection breaks after the reply's first byte
		r.check(err)
		r.check(conn.Close())
	}
	count, _, err := client.Get(r.ctx, "count")
	if r.check(err); string(count) != "1" {
		t.Fatalf("one increment and its retry have made the count %s", count)
	}
}
