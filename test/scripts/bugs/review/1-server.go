//go:build ignore

// One server of a three-server list of lines, on the adapter or on hashicorp/raft.
// usage: server LIBRARY DIR ID BASE_PORT
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/hashicorp/raft"
	boltdb "github.com/hashicorp/raft-boltdb/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/hashicorp"
)

type lines struct {
	mu  sync.Mutex
	all []string
}

func (l *lines) Apply(e *raft.Log) any {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, string(e.Data))
	return len(l.all)
}

func (l *lines) Snapshot() (raft.FSMSnapshot, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	data, err := json.Marshal(l.all)
	return saved(data), err
}

// Restore changes nothing unless it can decode the whole state.
func (l *lines) Restore(from io.ReadCloser) error {
	var all []string
	if err := json.NewDecoder(from).Decode(&all); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = all
	return nil
}

type saved []byte

func (s saved) Persist(sink raft.SnapshotSink) error { _, err := sink.Write(s); return err }
func (saved) Release()                               {}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	time.AfterFunc(4*time.Minute, func() { os.Exit(0) })
	library, dir, id, base := os.Args[1], os.Args[2], must(strconv.Atoi(os.Args[3])), must(strconv.Atoi(os.Args[4]))
	address := func(n int) string { return fmt.Sprint("127.0.0.1:", base+n) }
	conf, fsm := raft.DefaultConfig(), &lines{}
	conf.LocalID, conf.LogLevel = raft.ServerID(os.Args[3]), "WARN"
	snaps := must(raft.NewFileSnapshotStore(dir, 1, io.Discard))
	stream := must(hashicorp.NewTCPStreamLayer(address(id), nil))
	var node hashicorp.Node
	if library == "afloat" {
		node = must(hashicorp.NewRaft(conf, fsm, snaps, stream, hashicorp.Options{Host: afloat.Config{Dir: dir + "/store", RuntimeDir: os.Getenv("MARKS")}}))
	} else {
		store := must(boltdb.NewBoltStore(dir + "/raft.db"))
		node = must(raft.NewRaft(conf, fsm, store, store, snaps, raft.NewNetworkTransport(stream, 3, time.Second, io.Discard)))
	}
	var servers raft.Configuration
	for n := 1; n <= 3; n++ {
		servers.Servers = append(servers.Servers, raft.Server{ID: raft.ServerID(strconv.Itoa(n)), Address: raft.ServerAddress(address(n))})
	}
	node.BootstrapCluster(servers)
	http.HandleFunc("/add", func(w http.ResponseWriter, _ *http.Request) {
		if f := node.Apply([]byte("a line"), time.Second); f.Error() != nil {
			http.Error(w, f.Error().Error(), 503)
		} else {
			fmt.Fprint(w, f.Response())
		}
	})
	http.HandleFunc("/snapshot", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, node.Snapshot().Error()) })
	http.HandleFunc("/restore", func(w http.ResponseWriter, r *http.Request) {
		state := must(io.ReadAll(r.Body))
		fmt.Fprint(w, node.Restore(&raft.SnapshotMeta{Version: 1, Index: 5, Term: 1, Size: int64(len(state))}, bytes.NewReader(state), time.Second))
	})
	log.Fatal(http.ListenAndServe(address(10+id), nil))
}
