//go:build known_failures

package kv

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
)

// heldWrites calls a function, if there is one, before its next write.
type heldWrites struct {
	net.Conn
	before *atomic.Pointer[func()]
}

func (c heldWrites) Write(p []byte) (int, error) {
	if before := c.before.Swap(nil); before != nil {
		(*before)()
	}
	return c.Conn.Write(p)
}

// The client has the new password. Its connection has given the old one, which is withdrawn while a write is on its way.
// TestStockClientsSeeNoErrorWhileThePasswordIsRotated meets this only by chance, and so cannot be expected to fail.
func TestAWrappedGoRedisSeesNoErrorThoughItsWriteCrossesTheWithdrawalOfAPassword(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	accepted, accept := changingPasswords("new", "old")
	known, know := changingPasswords("old")
	door, addr := openDoor(t, loopback, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}, Passwords: accepted})
	var beforeWrite atomic.Pointer[func()]
	c := goredis.Wrap(redis.NewClient(&redis.Options{
		Addr: addr, ReadTimeout: giveUpTime, WriteTimeout: giveUpTime,
		CredentialsProvider: func() (user, password string) { return "", known()[0] },
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return heldWrites{socket, &beforeWrite}, nil
		},
	}))
	defer c.Close()
	if err := c.Incr(t.Context(), keyOne).Err(); err != nil {
		t.Fatalf("could not set up: %v", err)
	}
	know("new")
	withdraw := func() {
		accept("new")
		eventually(t, "the door has closed the connection", func() bool { return door.Stats().Connections == 0 })
	}
	beforeWrite.Store(&withdraw)
	if sum, err := c.Incr(t.Context(), keyOne).Result(); sum != 2 || err != nil {
		t.Errorf("the write gave %d, %v", sum, err)
	}
}
