//go:build known_failures

package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestOneHostsFalseRecordOfARecoveryStopsNoGroup(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		liar := f.clientAs(f.secure(), certs.Request{Role: certs.Host, Host: 3})
		f.up("v1")
		g := f.agent(1).Host().Group(1)
		st, err := g.Status(f.ctx)
		f.must(err)
		forged := f.agent(3).Directory().withRecord(afloat.Recoveries{1: {st.Incarnation.Recovered(1)}})
		for _, h := range f.file.Hosts[:2] {
			_ = liar.handRecord(f.ctx, h, forged) // to be refused is fine
		}
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		f.must(retry(ctx, forever, func() error { _, err := g.Propose(ctx, []byte("+")); return err }))
	})
}
