// Example is a service that was written for hashicorp/raft: a ledger that numbers the payments which it is sent.
// With -afloat it runs on Afloat, and imports what it stored before. All that differs is startOnAfloat.
//
//	POST /payments/ID     records a payment once, and answers with its number
//	GET  /payments        lists them, linearizably; with ?stale, as this server has them
//	POST /backend/NAME    on Afloat, moves this server's log to flat or pebble while it serves
//
// A server that does not lead answers 503.
package main

import (
	"errors"
	"flag"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hashicorp/raft"
	boltdb "github.com/hashicorp/raft-boltdb/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/hashicorp"
	"github.com/afloat-raft/afloat/hashicorp/oldstore"
)

var (
	id       = flag.String("id", "a", "this server's id")
	servers  = flag.String("servers", "a=127.0.0.1:7001,b=127.0.0.1:7002,c=127.0.0.1:7003", "the id and the Raft address of each server")
	listen   = flag.String("http", "127.0.0.1:8001", "the address for clients")
	dir      = flag.String("dir", "", "this server's data folder")
	onAfloat = flag.Bool("afloat", false, "run on Afloat")
)

func main() {
	flag.Parse()
	var cluster raft.Configuration
	var own string
	for pair := range strings.SplitSeq(*servers, ",") {
		name, address, _ := strings.Cut(pair, "=")
		if cluster.Servers = append(cluster.Servers, raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(address)}); name == *id {
			own = address
		}
	}
	if own == "" || *dir == "" {
		log.Fatal("give a -dir, and an -id that is among the -servers")
	}
	conf, fsm, start := raft.DefaultConfig(), &ledger{numbers: map[string]int{}}, startOnHashicorp
	conf.LocalID, conf.LogLevel = raft.ServerID(*id), "INFO"
	if *onAfloat {
		start = startOnAfloat
	}
	node, err := start(conf, fsm, own)
	if err != nil {
		log.Fatal(err)
	}
	if err := node.BootstrapCluster(cluster).Error(); err != nil && !errors.Is(err, raft.ErrCantBootstrap) {
		log.Fatal(err)
	}
	handlePayments(node, fsm)
	log.Fatal(http.ListenAndServe(*listen, nil))
}

func startOnHashicorp(conf *raft.Config, fsm raft.FSM, address string) (hashicorp.Node, error) {
	snaps, snapsErr := raft.NewFileSnapshotStore(*dir, 2, os.Stderr)
	store, storeErr := boltdb.NewBoltStore(filepath.Join(*dir, "raft.db"))
	transport, err := raft.NewTCPTransport(address, nil, 3, 10*time.Second, os.Stderr)
	if err := errors.Join(snapsErr, storeErr, err); err != nil {
		return nil, err
	}
	return raft.NewRaft(conf, fsm, store, store, snaps, transport)
}

func startOnAfloat(conf *raft.Config, fsm raft.FSM, address string) (hashicorp.Node, error) {
	snaps, snapsErr := raft.NewFileSnapshotStore(filepath.Join(*dir, "afloat"), 1, os.Stderr)
	stream, err := hashicorp.NewTCPStreamLayer(address, nil)
	if err := errors.Join(snapsErr, err); err != nil {
		return nil, err
	}
	node, err := hashicorp.NewRaft(conf, fsm, snaps, stream, hashicorp.Options{
		Host:   afloat.Config{Dir: filepath.Join(*dir, "afloat", "store"), Release: afloat.V2(flat.Driver(), pebble.Driver())},
		Import: oldstore.Bolt(filepath.Join(*dir, "raft.db"), *dir),
	})
	handle("POST /backend/{name}", func(r *http.Request) (string, error) {
		storage := node.Host().Storage()
		err := storage.Migrate(r.PathValue("name"), "")
		if err == nil {
			err = storage.Wait(r.Context(), nil)
		}
		return storage.Status().Authority, err
	})
	return node, err
}
