package fleet

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// clientOverSleepyLinks has default settings. Its first connection to a host after half a minute takes as long as wake says.
func (f *testFleet) clientOverSleepyLinks(wake func(addr string) time.Duration) *Client {
	c, err := NewClient(f.file, ClientOptions{})
	f.must(err)
	transport := c.http.Transport.(*http.Transport)
	f.t.Cleanup(c.Close)
	var mu sync.Mutex
	awake, dial := map[string]time.Time{}, transport.DialContext
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		mu.Lock()
		if time.Since(awake[addr]) > 30*time.Second {
			awake[addr] = time.Now().Add(wake(addr))
		}
		wait := time.Until(awake[addr])
		mu.Unlock()
		if err := sleep(ctx, wait); err != nil {
			return nil, err
		}
		return dial(ctx, network, addr)
	}
	return c
}

func TestCommandsTolerateLinksThatTakeSecondsToWake(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 4, 3, "v1")
		f.awaitHealth()
		command := func() *Client { return f.clientOverSleepyLinks(func(string) time.Duration { return 7 * time.Second }) }
		if st, err := command().Status(f.ctx); err != nil || !st.Healthy {
			t.Fatalf("the problems are %q, %v", st.Problems, err)
		}
		_, err := command().Directory(f.ctx)
		f.must(err)
		f.must(command().Forward(f.ctx, Rollout{}))
		f.expectAll("v2", "pebble", "flat")
	})
}

func TestADeadMachineCostsAClientTheTimeToWakeOnlyOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		c := f.clientOverSleepyLinks(func(addr string) time.Duration {
			return map[string]time.Duration{f.file.Hosts[2].Admin: time.Hour}[addr]
		})
		for _, want := range []time.Duration{wakeTime, c.timeout, c.timeout} {
			began := time.Now()
			st, err := c.Status(f.ctx)
			if f.must(err); time.Since(began) > want+time.Second || !st.Hosts[1].Up || st.Hosts[2].Up {
				t.Fatalf("after %v, where %v would do, the problems are %q", time.Since(began), want, st.Problems)
			}
		}
	})
}

func TestADeadMachineDoesNotUseUpAShortDeadline(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		c := f.clientOverSleepyLinks(func(addr string) time.Duration {
			return map[string]time.Duration{f.file.Hosts[2].Admin: time.Hour}[addr]
		})
		ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
		defer cancel()
		st, err := c.Status(ctx)
		if f.must(err); !st.Hosts[1].Up || st.Hosts[2].Up {
			t.Fatalf("the problems are %q", st.Problems)
		}
	})
}
