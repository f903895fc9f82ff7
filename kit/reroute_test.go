package kit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/courier"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

// outage is a way to the groups on which one of them has no quorum, and at most a replica that lags.
type outage struct {
	*memoryFleet
	down       afloat.GroupID
	hasReplica bool
}

func (o outage) reach(ctx context.Context, group afloat.GroupID) error {
	if group == o.down {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (o outage) Write(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	if err := o.reach(ctx, group); err != nil {
		return nil, err
	}
	return o.memoryFleet.Write(ctx, group, req)
}

func (o outage) Read(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
	if err := o.reach(ctx, group); err != nil {
		return nil, err
	}
	return o.memoryFleet.Read(ctx, group, query)
}

func (o outage) Peek(ctx context.Context, group afloat.GroupID, minIndex uint64, query []byte) (afloat.Result, error) {
	if group == o.down && o.hasReplica {
		return afloat.Result{Data: []byte{0}}, nil // It knows of no move.
	} else if err := o.reach(ctx, group); err != nil {
		return afloat.Result{}, err
	}
	return o.memoryFleet.Peek(ctx, group, minIndex, query)
}

func TestAConsumerThatIsPastAMoveDoesNotNeedTheGiver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, w := newStepped(t, newScripted(1, 0)), newWarehouse()
		d.publish(1)
		m := d.moveOf("key")
		d.move(m)
		d.publish(2)
		w.want(d.desk, 1, 2)
		d.publish(3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := d.events.Follow(ctx, &Client{groups: outage{d.fleet, m.From, false}}, "warehouse", func([]Event[int]) error { return errNo })
		if !errors.Is(err, errNo) {
			t.Fatalf("the consumer gets %v", err)
		}
	})
}

func TestAKeyThatHasMovedDoesNotNeedItsEarlierGroup(t *testing.T) {
	for _, hasReplica := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			d := newStepped(t, newScripted(1, 0))
			m := d.moveOf("key")
			d.move(m)
			way, sender := outage{d.fleet, m.From, hasReplica}, m.To%sandboxGroups+1
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()

			client := &Client{groups: way}
			for i := range 10 { // Most of these wait in a batch.
				running.Go(func() {
					if _, err := d.scripted.run.Do(ctx, client, "key", fmt.Sprint(i), []Step{countA}); err != nil {
						t.Error(err)
					}
				})
			}
			running.Wait()

			from := keyIn(sender, sandboxGroups)
			must(d.scripted.run.Do(ctx, client, from, "1", []Step{{"send", "key", 0}}))
			restarted := courier.New(quiet)
			restarted.Report(sender, func() state.Work {
				d.fleet.mu.Lock()
				defer d.fleet.mu.Unlock()
				return d.fleet.work[sender]
			}())
			restarted.SetLeads(sender, true)
			running.Go(func() { restarted.Run(ctx, way) })
			time.Sleep(20 * time.Second)
			if got, err := d.show.Ask(ctx, &Client{groups: way}, "key", struct{}{}); err != nil || got.Notes["a"] != 10 || got.Received[from] != 1 {
				t.Fatalf("the key holds %v, %v", got, err)
			}
		})
	}
}
