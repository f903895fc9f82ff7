package fleet

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/internal/wire"
	v1 "github.com/afloat-raft/afloat/internal/wire/v1"
)

// docs/operating/monitoring.md once told operators to give a host's certificate to the agent that scrapes metrics, because the
// operator's "can change the fleet". With the certificate of a host that is not even a member, that agent writes to a
// group. The test passes if that advice is withdrawn, or if the write is refused.
func TestTheCertificateThatIsAdvisedForScrapersCannotWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		page, err := os.ReadFile("../docs/operating/monitoring.md")
		if err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(strings.Join(strings.Fields(string(page)), " "), "scrape with that host's certificate") {
			return
		}
		f := newFleet(t, 3, 1, 3)
		f.must(f.secure().Issue(HostCerts(f.file.Certs, 4), certs.Request{Role: certs.Host, Host: 4}))
		f.up("v1")
		f.awaitHealth()
		credential, err := certs.Load(HostCerts(f.file.Certs, 4))
		f.must(err)
		scraper := newClient(f.file, credential, ClientOptions{Timeout: 10 * time.Second})
		defer scraper.Close()

		for attempt := uint64(1); attempt <= 10; attempt++ { // in case the leader changes
			var group afloat.GroupStatus
			f.must(scraper.get(f.ctx, 1, "/v1/groups/1", &group))
			if leader, known := f.file.Host(group.Leader); known {
				conn, err := f.dialTLS(leader.Raft, credential.PeerConfig())
				f.must(err)
				defer conn.Close()
				greeting := wire.AppendHello(nil, &wire.Hello{
					KeepsNotes: true,
					Cluster:    f.file.Name, ClusterID: uint64(f.agent(1).Host().ClusterID()), From: 4, To: leader.ID, Dialects: []uint16{1}, Protocol: 1,
				})
				_, _ = conn.Write(v1.Dialect().NewEncoder().Encode(greeting, []raft.Message{{
					Type: raft.MsgForward, Group: 1, Incarnation: group.Incarnation, Term: group.Term, Boot: 1, Index: attempt, Token: attempt,
					Entries: []backend.Entry{{Kind: backend.EntryCommand, Level: backend.FirstLevel, Data: []byte("\x00+")}},
				}}))
			}
			time.Sleep(200 * time.Millisecond)
			count, err := f.count(1)
			if f.must(err); count != 0 {
				t.Fatalf("the scraper's certificate has written to group 1: its counter reads %d", count)
			}
		}
	})
}
