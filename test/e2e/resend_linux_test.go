package e2e

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

// A client sends its pipeline again to the same door, since no door sends it elsewhere.
func TestADoorDoesNotRunAgainAPipelineWhoseRepliesCameTooLate(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 1})
	r.check(r.dial().Set(r.ctx, "document", make([]byte, kv.MaxValueBytes)))
	send := func(addr string) string {
		conn, err := net.Dial("tcp", addr)
		r.check(err)
		t.Cleanup(func() { _ = conn.Close() })
		in, line := bufio.NewReader(conn), ""
		for _, commands := range []string{"CLIENT SETINFO LIB-NAME go-redis\r\n", "INCR count\r\nGET document\r\n"} {
			_, err = io.WriteString(conn, commands)
			r.check(err)
			line, err = in.ReadString('\n')
			r.check(err)
		}
		return line
	}
	if line := send(r.ClientAddrs()[0]); line != ":1\r\n" {
		t.Fatalf("the addition got %q", line)
	}
	time.Sleep(5 * time.Second) // go-redis waits so long for the value
	if line := send(r.ClientAddrs()[0]); !strings.HasPrefix(line, "-UNKNOWN") {
		t.Errorf("the addition that was sent again got %q", line)
	}
}
