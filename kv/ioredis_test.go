package kv

import (
	"io"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

// ledBy is a replica whose group has a leader of its own.
type ledBy struct {
	replica
	leader afloat.HostID
}

func (r ledBy) Leader() afloat.HostID { return r.leader }

// spreadLeaders has the stage's groups led by these hosts. It must be called before a client connects.
func (s *stage) spreadLeaders(first, second afloat.HostID) {
	leaders := map[afloat.GroupID]afloat.HostID{1: first, 2: second}
	for id, server := range s.servers {
		server.mu.Lock()
		server.replica = func(group afloat.GroupID) replica { return ledBy{stageReplica{s, id}, leaders[group]} }
		server.mu.Unlock()
	}
}

// expectShownToIoredis checks a host's slots. Each group's hosts are given in their order.
func (s *stage) expectShownToIoredis(asked, master afloat.HostID, first, second [3]afloat.HostID) {
	s.t.Helper()
	entries := func(ids ...afloat.HostID) string {
		var text strings.Builder
		for _, id := range ids {
			text.Write(new(conn).encode(nil, slotsEntry(&s.topology, id)))
		}
		return text.String()
	}
	const nameless = "*3\r\n$0\r\n\r\n:0\r\n$0\r\n\r\n"
	want := "*3\r\n*6\r\n:0\r\n:8191\r\n" + nameless + entries(first[:]...) + "*6\r\n:8192\r\n:16383\r\n" + nameless + entries(second[:]...) +
		"*3\r\n:16384\r\n:16383\r\n" + entries(master) + "+OK\r\n"
	if out, _ := io.ReadAll(s.terminal(asked).named("ioredis").send("CLUSTER SLOTS", "QUIT").in); string(out) != want {
		s.t.Errorf("host %d said %q", asked, out)
	}
}

func TestIoredisIsShownOneMasterWhichIsNotAboutToStop(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.servers[3].leaving.Store(true)
	hosts := [3]afloat.HostID{1, 2, 3}
	for _, asked := range hosts {
		s.expectShownToIoredis(asked, 1, hosts, hosts)
	}
	s.servers[1].leaving.Store(true)
	s.expectShownToIoredis(1, 2, hosts, hosts)
}

func TestEveryHostSendsAllOfIoredisToTheSameMasterWhichServesIt(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.spreadLeaders(3, 2)
	hosts := [3]afloat.HostID{2, 1, 3}
	for _, asked := range hosts {
		s.expectShownToIoredis(asked, 2, hosts, hosts)
	}
	s.terminal(2).named("ioredis").send("SET b 1").expect("+OK")
	s.servers[1].leaving.Store(true)
	s.terminal(1).named("ioredis").send("SET b 2").expect(s.movedTo(2))
}

func TestIoredisIsNotShownAMasterThatIsDown(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.topology.Hosts[1] = "127.0.0.1:1"
	hosts := [3]afloat.HostID{1, 2, 3}
	s.expectShownToIoredis(3, 3, hosts, hosts)
}
