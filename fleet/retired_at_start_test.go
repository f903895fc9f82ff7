package fleet

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/internal/wire"
	v1 "github.com/afloat-raft/afloat/internal/wire/v1"
)

// Retiring a host is the only way to revoke its certificate. So a host must know who is retired before it opens its peer port.
// Whoever has a retired host's key keeps knocking until some host restarts, and says that a group has been dissolved.
// A host that believed it would delete its replica, and then tell the other members to.
func TestARetiredHostIsRefusedEvenWhileItsPeerStarts(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 400, 3)
		f.secure()
		f.up("v1")
		f.must(f.RemoveHost(f.ctx, 4, nil))
		f.stop(4)
		f.awaitHealth()
		f.must(retry(f.ctx, forever, func() error {
			if !f.agent(1).Directory().isRetired(4) {
				return errNotFounded // any error that is tried again
			}
			return nil
		}))
		_, err := f.count(1)
		f.must(err)
		group, err := f.agent(1).Host().Group(1).Status(f.ctx)
		f.must(err)

		credential, err := certs.Load(HostCerts(f.file.Certs, 4))
		f.must(err)
		config := credential.PeerConfig()
		config.CurvePreferences = []tls.CurveID{tls.X25519}
		greeting := wire.AppendHello(nil, &wire.Hello{
			KeepsNotes: true,
			Cluster:    f.file.Name, ClusterID: uint64(f.agent(1).Host().ClusterID()), From: 4, To: 1, Dialects: []uint16{1}, Protocol: 1,
		})
		greeting = v1.Dialect().NewEncoder().Encode(greeting, []raft.Message{
			{Type: raft.MsgRemoved, Group: 1, Incarnation: group.Incarnation, Index: backend.Dissolved},
		})
		var admitted atomic.Int64
		knock := func() {
			raw, err := testenv.Dial(f.ctx, f.file.Hosts[0].Raft)
			if err != nil {
				time.Sleep(100 * time.Microsecond)
				return
			}
			defer raw.Close()
			_ = raw.SetDeadline(time.Now().Add(time.Second))
			conn := tls.Client(raw, config)
			if _, err := conn.Write(greeting); err != nil {
				return
			}
			if answer, err := wire.ReadHello(conn); err == nil && answer.Refusal == "" {
				admitted.Add(1)
				_, _ = conn.Read(make([]byte, 1)) // until it hangs up
			}
		}
		if knock(); admitted.Load() > 0 {
			t.Fatal("a running host admits the retired one")
		}

		restarts := 0
		for ; restarts < 60 && admitted.Load() == 0; restarts++ {
			f.stop(1)
			var started atomic.Bool
			var knocking sync.WaitGroup
			knocking.Go(func() {
				for !started.Load() {
					knock()
				}
			})
			err := f.start(1, "v1")
			started.Store(true)
			knocking.Wait()
			f.must(err)
		}
		if admitted.Load() == 0 {
			return
		}
		time.Sleep(3 * time.Second)
		var left []backend.HostID
		for _, id := range []backend.HostID{1, 2, 3} {
			if _, err := f.agent(id).Host().Group(1).Status(f.ctx); err == nil {
				left = append(left, id)
			}
		}
		t.Fatalf("host 1 admitted the retired host 4 at restart %d. Of hosts 1 to 3, these still hold group 1: %v", restarts, left)
	})
}
