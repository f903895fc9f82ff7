package kv_test

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/kv"
)

// The whole service on one host, with one group. `afloat host` runs it on many.
func Example() {
	ctx, dir := context.Background(), must(os.MkdirTemp("", "kv"))
	defer os.RemoveAll(dir)
	kind := kv.Kind(1)
	config := afloat.Config{ID: 1, Dir: dir + "/store", Release: afloat.V2(flat.Driver()), Kinds: []afloat.Kind{kind}}
	host := must(afloat.Start(config))
	defer afloat.ForgetMark(config) // only because this store is thrown away
	defer host.Close()
	must(0, host.Init(ctx))
	must(host.Create(ctx, 1, kind.Name, 1))

	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	topology := &kv.Topology{
		Hosts:  map[afloat.HostID]string{1: listener.Addr().String()},
		Groups: []kv.Group{{ID: 1, Members: []afloat.HostID{1}}},
	}
	server := kv.NewServer(host, kv.ServerOptions{Topology: func() *kv.Topology { return topology }})
	go server.Serve(listener)
	defer server.Shutdown(ctx)

	// This client retries by itself, and each write still takes effect once.
	client := must(kv.Dial(ctx, kv.ClientOptions{Addrs: []string{listener.Addr().String()}}))
	defer client.Close()
	fmt.Println(client.IncrBy(ctx, "balance", 500))
	fmt.Println(client.CompareAndSwap(ctx, "balance", []byte("400"), []byte("0")))
	fmt.Println(client.IncrBy(ctx, "balance", -120))
	// Output:
	// 500 <nil>
	// false <nil>
	// 380 <nil>
}

// Keys that share a tag in braces share a slot, and so a group.
func ExampleSlot() {
	fmt.Println(kv.Slot("{ada}:savings") == kv.Slot("{ada}:loan"), kv.Slot("ada:savings") == kv.Slot("ada:loan"))
	// Output: true false
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
