package book

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// counted counts the transactions of a book.
type counted struct {
	*Book
	transactions *atomic.Int64
}

func (c counted) Apply(batch []*afloat.Command) error {
	c.transactions.Add(1)
	return c.Book.Apply(batch)
}

// It logs a rate, and demands only that transfers share transactions. bench/ledger measures on real processes.
func TestMeasureApply(t *testing.T) {
	const hosts, clients, each = 3, 256, 20
	var transactions atomic.Int64
	c := afloattest.Start(t, hosts, afloattest.Build{Configure: func(config *afloat.Config) {
		path := t.TempDir() + "/book"
		config.Kinds = []afloat.Kind{{
			Name: "ledger",
			Open: func(afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
				b, stamp, err := Open(path)
				return counted{b, &transactions}, stamp, err
			},
			SetAside: func(afloat.GroupID) error { return setAside(path) },
			Close:    func(sm afloat.StateMachine, _ bool) { sm.(counted).Close() },
		}}
	}})
	c.Create(1, "ledger")
	session, began := c.Leader(1).NewSession(), time.Now()
	var all sync.WaitGroup
	for client := range clients {
		all.Go(func() {
			for n := range each {
				if refusal, err := session.Propose(c.Context(), transfer(fmt.Sprint(client, "-", n), 1)); err != nil || len(refusal) > 0 {
					t.Errorf("a transfer gave %q, %v", refusal, err)
				}
			}
		})
	}
	all.Wait()
	t.Logf("%.0f transfers a second", clients*each/time.Since(began).Seconds())
	if n := transactions.Load(); n > hosts*clients*each/2 {
		t.Errorf("%d transfers took %d transactions on %d hosts", clients*each, n, hosts)
	}
}
