package fleet

import (
	"context"
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// The operator's cluster file is read-only, or a copy that has never seen the cluster.
func TestInitFoundsNoSecondClusterThoughNothingWritableOutlivesTheVolumes(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.stop(1, 2, 3)
		for _, h := range f.file.Hosts {
			f.discard(h.ID)
			f.must(f.start(h.ID, "v1"))
		}
		if founded, _ := f.newClient(ClientOptions{}).Init(f.ctx); founded {
			t.Fatal("a second cluster was founded")
		}
	})
}

// found takes both steps of a founding.
func (f *testFleet) found(ctx context.Context, c *Client) (bool, error) {
	plan, err := c.PlanInit(ctx)
	if err != nil {
		return false, err
	}
	return c.Init(ctx, plan.Token)
}

// The saved command runs at every start. It is harmless while the cluster exists, and when any volumes are missing.
func TestATokenFoundsAClusterOnlyOnTheStoresThatItWasMadeFor(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.startAll()
		stale, err := f.PlanInit(f.ctx)
		f.must(err)
		f.stop(3)
		f.discard(3)
		f.must(f.start(3, "v1"))
		_, err = f.Init(f.ctx, stale.Token)
		f.mustFail(err, ErrRefused, "not that of these stores")
		_, err = f.Init(f.ctx)
		f.mustFail(err, ErrRefused, "no token", "--dry-run")

		plan, err := f.PlanInit(f.ctx)
		if f.must(err); plan.Exists || len(plan.Hosts) != 3 || plan.Hosts[2].Store.Folder != f.file.Hosts[2].Data {
			t.Fatalf("the plan is %+v", plan)
		}
		f.expectWaiting("afloat init")
		f.stop(1, 2, 3)
		f.startAll()
		for _, want := range []bool{true, false} {
			if founded, err := f.Init(f.ctx, plan.Token); err != nil || founded != want {
				t.Fatalf("Init returned %v, %v; want %v", founded, err, want)
			}
		}
		if again, err := f.PlanInit(f.ctx); err != nil || !again.Exists || again.Token != "" {
			t.Fatalf("the plan for a cluster that exists is %+v (%v)", again, err)
		}

		f.stop(1, 2, 3)
		for _, h := range f.file.Hosts {
			f.discard(h.ID)
		}
		f.startAll()
		_, err = f.Init(f.ctx, plan.Token)
		f.mustFail(err, ErrRefused, "not that of these stores", "mount the hosts' volumes")
		f.expectWaiting("afloat init")
	})
}
