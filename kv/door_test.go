package kv

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
)

// openDoor serves a door until the test ends, and then checks that it has given back all its memory. It returns the door's address.
func openDoor(t testing.TB, o DoorOptions) (*Door, string) {
	o.Logger = slog.New(slog.DiscardHandler)
	d, err := NewDoor(o)
	if err != nil {
		t.Fatal(err)
	}
	l := listen(t, "127.0.0.1:0")
	served := make(chan error, 1)
	go func() { served <- d.Serve(l) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), giveUpTime)
		defer cancel()
		if err := d.Shutdown(ctx); err != nil {
			t.Error(err)
		}
		if err, held := <-served, d.Stats().BufferedBytes; err != nil || held != 0 && o.Local == nil {
			t.Errorf("Serve returned %v, with %d bytes held", err, held)
		}
	})
	return d, l.Addr().String()
}

func TestADoorServesEveryKeyToPlainAndClusterClients(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	for name, o := range map[string]DoorOptions{
		"beside": {Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}},
		"inside": {Local: s.servers[1]},
	} {
		_, addr := openDoor(t, o)
		for mode, c := range map[string]redis.UniversalClient{
			"plain":   redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1}),
			"cluster": redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}, MaxRedirects: -1}),
		} {
			pipe := c.Pipeline()
			var sums []*redis.IntCmd
			for i := range 400 {
				sums = append(sums, pipe.Incr(s.context(), fmt.Sprint(name, mode, i%40)))
			}
			last := pipe.Get(s.context(), fmt.Sprint(name, mode, 0))
			_, err := pipe.Exec(s.context())
			s.must(err)
			for i, sum := range sums {
				if sum.Val() != int64(i/40+1) || last.Val() != strconv.Itoa(10) {
					t.Fatalf("%s, %s: add %d gave %v, and the read %v", name, mode, i, sum, last)
				}
			}
			s.must(c.Close())
		}
	}
}
