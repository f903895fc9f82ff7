// Counter is a replicated counter on three hosts, here all in one process.
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/afloat-raft/afloat"
)

type counter struct{ n int64 }

func (c *counter) Apply(batch []*afloat.Command) error           { c.n += int64(len(batch)); return nil }
func (c *counter) Query(context.Context, []byte) ([]byte, error) { return fmt.Append(nil, c.n), nil }
func (c *counter) Restore(_ afloat.Point, r io.Reader) error {
	return binary.Read(r, binary.BigEndian, &c.n)
}
func (c *counter) Snapshot(afloat.Point) func(io.Writer) error {
	n := c.n // captured now, written while Apply goes on
	return func(w io.Writer) error { return binary.Write(w, binary.BigEndian, n) }
}

func main() {
	ctx, dir := context.Background(), must(os.MkdirTemp("", "counter"))
	defer os.RemoveAll(dir)
	peers := map[afloat.HostID]string{1: "127.0.0.1:6901", 2: "127.0.0.1:6902", 3: "127.0.0.1:6903"}
	kind := afloat.Kind{Name: "counter", New: func(afloat.GroupID) afloat.StateMachine { return &counter{} }}

	hosts := map[afloat.HostID]*afloat.Host{}
	for id := range peers {
		config := afloat.Config{
			ID: id, Peers: peers, Dir: fmt.Sprint(dir, "/host-", id),
			Kinds: []afloat.Kind{kind},
		}
		hosts[id] = must(afloat.Start(config))
		defer afloat.ForgetMark(config) // only because this store is thrown away
		defer hosts[id].Close()
	}
	defer log.SetOutput(io.Discard) // at the end the hosts close one by one, and would warn of each other's absence

	must(0, hosts[1].Init(ctx)) // once in the cluster's life, and not at every start
	group := must(hosts[1].Create(ctx, 1, "counter", 1, 2, 3))
	for _, host := range hosts { // any host takes a write, and a session retries it until it has counted once
		must(host.Group(1).NewSession().Propose(ctx, []byte("+1")))
	}
	fmt.Printf("the count is %s\n", must(group.Read(ctx, nil))) // and any host, a linearizable read
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
