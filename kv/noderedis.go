package kv

import (
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// Each time that node-redis reads CLUSTER SLOTS, it destroys its connection to every host
// that is the master of no range, and fails the commands that are under way there. A host that
// has just handed over its groups has such commands. So node-redis is also told of the running
// hosts that lead nothing, each as the master of an empty range. Other clients might reject
// such a range, and only ioredis is shown one too. See journal/design/stock-clients.md.

// emptyRanges returns the extra entries of CLUSTER SLOTS for node-redis. It leaves out the
// hosts that are down, because node-redis waits until it has connected to every master.
func (s *Server) emptyRanges(t *Topology) (ranges list) {
	idle := map[afloat.HostID]bool{}
	for _, g := range t.Groups {
		for _, id := range t.leaderFirst(g) {
			idle[id] = true
		}
	}
	for _, g := range t.Groups {
		if ids := t.leaderFirst(g); len(ids) > 0 {
			delete(idle, ids[0])
		}
	}
	ids := slices.Sorted(maps.Keys(idle))
	running := make([]bool, len(ids))
	var probes sync.WaitGroup
	for i, id := range ids {
		probes.Go(func() {
			_, err, _ := s.probes.Do(t.Hosts[id], func() (any, error) { return nil, probe(t.Hosts[id]) })
			running[i] = id == s.self || err == nil
		})
	}
	probes.Wait()
	for i, id := range ids {
		if running[i] {
			ranges = append(ranges, emptyRange(t, id))
		}
	}
	return ranges
}

// probe returns nil if a process serves a client port. It needs no credential, since
// any reaction will do: a port with TLS hangs up, and one with a password says NOAUTH.
func probe(addr string) error {
	deadline := time.Now().Add(surveyTimeout)
	socket, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", addr)
	if err != nil {
		return err
	}
	defer socket.Close()
	_ = socket.SetDeadline(deadline)
	if _, err := socket.Write([]byte("PING\r\n")); err != nil {
		return err
	}
	if _, err := socket.Read(make([]byte, 64)); errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}
