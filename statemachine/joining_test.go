package statemachine_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// bare starts a host that knows no other.
func bare(t *testing.T, id afloat.HostID) *afloat.Host {
	config := afloat.Config{ID: id, Listen: "127.0.0.1:0", Dir: t.TempDir(), RuntimeDir: afloattest.RuntimeDir(t)}
	shelf(t.TempDir()).build().Configure(&config)
	host, err := afloat.Start(config)
	check(t, err)
	t.Cleanup(func() { _ = host.Close() })
	return host
}

// Only the first founder has discovered the others. Its proposal tells them each other's addresses, so they can go on without it.
func TestOneFounderThatKnowsTheOthersCanFoundAGroup(t *testing.T) {
	first, second := bare(t, 1), bare(t, 2)
	first.SetPeer(2, second.Addr())
	first.SetPeer(3, bare(t, 3).Addr())
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	check(t, first.Init(ctx))
	_, err := first.Create(ctx, 1, "diary", 1, 2, 3)
	check(t, err)

	check(t, first.Close())
	later, stop := context.WithTimeout(context.Background(), time.Minute)
	defer stop()
	_, err = second.Group(1).NewSession().Propose(later, []byte("a"))
	check(t, err)
}

func TestAFounderWithoutAnAddressIsRefusedAtOnce(t *testing.T) {
	first := bare(t, 1)
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	check(t, first.Init(ctx))
	if _, err := first.Create(ctx, 1, "diary", 1, 2); !errors.Is(err, afloat.ErrInvalid) || !strings.Contains(err.Error(), "address") {
		t.Fatalf("Create gave %v", err)
	}
}

// The host to be added was founded on its own, by mistake. Both groups must go on, and the learner can be taken out again.
func TestAddingAHostOfAnotherClusterDoesNotStopTheGroup(t *testing.T) {
	ours, theirs := bare(t, 1), bare(t, 2)
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	for _, host := range []*afloat.Host{ours, theirs} {
		check(t, host.Init(ctx))
		_, err := host.Create(ctx, 1, "diary", host.ID())
		check(t, err)
	}
	brief, stop := context.WithTimeout(ctx, 3*time.Second)
	defer stop()
	if ours.Group(1).AddVoter(brief, 2, theirs.Addr()) == nil {
		t.Fatal("a host of another cluster became a voter")
	}
	for _, host := range []*afloat.Host{ours, theirs} {
		_, err := host.Group(1).Propose(ctx, []byte("a"))
		check(t, err)
	}
	check(t, theirs.Close())
	check(t, ours.Group(1).Change(ctx, afloat.Change{Remove: []afloat.HostID{2}}))
	_, err := ours.Group(1).Propose(ctx, []byte("a"))
	check(t, err)
}
