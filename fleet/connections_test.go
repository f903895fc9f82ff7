package fleet

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

type countedConn struct {
	net.Conn
	closed func()
}

func (c countedConn) Close() error { c.closed(); return c.Conn.Close() }

// Every host asks a dozen others as it starts, and the directory's hosts in turn from then on.
func TestNoConnectionIsKeptAfterACopyOfTheDirectoryWasAskedFor(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		c := f.newClient(ClientOptions{})
		transport := c.http.Transport.(*http.Transport)
		var open atomic.Int32
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			open.Add(1)
			return countedConn{conn, sync.OnceFunc(func() { open.Add(-1) })}, nil
		}
		_, err := c.newestOf(f.ctx, f.file.Hosts)
		f.must(err)
		f.must(retry(f.ctx, 10*time.Second, func() error {
			if n := open.Load(); n > 0 {
				return fmt.Errorf("%d connections are still open", n)
			}
			return nil
		}))
	})
}
