package fleet_test

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kv"
)

// A fleet of one host, and an operator who asks how it is. examples/ledger is a whole application.
func Example() {
	ctx, dir := context.Background(), must(os.MkdirTemp("", "fleet"))
	defer os.RemoveAll(dir)
	// A real fleet has fixed addresses in a file, for LoadCluster, and needs no listeners.
	raft, admin := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	cluster := fleet.Cluster{Groups: 8, Hosts: []fleet.Host{
		{ID: 1, Zone: "a", Raft: raft.Addr().String(), Admin: admin.Addr().String(), Data: dir + "/store"},
	}}

	agent := must(fleet.Start(afloat.Config{
		ID: 1, Release: afloat.V1(flat.Driver()), Kinds: []afloat.Kind{kv.Kind(1)}, Listener: raft,
	}, fleet.Options{Cluster: cluster, Listener: admin}))
	defer afloat.ForgetMark(afloat.Config{Dir: dir + "/store"}) // only because this store is thrown away
	defer agent.Close()

	operator := must(fleet.NewClient(cluster, fleet.ClientOptions{}))
	defer operator.Close()
	plan := must(operator.PlanInit(ctx)) // its Hosts say where the empty stores are, for somebody to check
	must(operator.Init(ctx, plan.Token)) // once in the cluster's life, and never as a part of starting
	status := must(operator.Status(ctx))
	fmt.Println(status.Groups.Total, "groups;", status.Progress[0].Goal)
	fmt.Println("next:", status.Next)
	// Output:
	// 8 groups; v1 on flat
	// next: run `afloat rollout forward` when a new release is installed
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
