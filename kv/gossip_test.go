package kv

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/route"
)

// gossipers is a fleet of hosts that only gossip.
type gossipers struct {
	t            *testing.T
	dir          *fleet.Directory
	calls, bytes atomic.Int64
	ports        sync.Map // afloat.HostID to http.Handler; a host that has none is down
}

func amongGossipers(t *testing.T, hosts afloat.HostID, test func(*gossipers)) {
	synctest.Test(t, func(t *testing.T) {
		f := &gossipers{t: t, dir: &fleet.Directory{Groups: []fleet.Placement{{Group: 1}, {Group: 2}}, Added: 1}}
		for id := range hosts {
			f.dir.Hosts = append(f.dir.Hosts, fleet.Host{ID: id + 1})
		}
		test(f)
	})
}

// start runs a host that knows of no move.
func (f *gossipers) start(id afloat.HostID) *moveLog {
	l := newMoveLog()
	f.ports.Store(id, l)
	for _, g := range newGossips(l, id, func() *fleet.Directory { return f.dir }, f.call) {
		go g.run(f.t.Context())
	}
	return l
}

func (f *gossipers) startAll() (all []*moveLog) {
	for _, h := range f.dir.Hosts {
		all = append(all, f.start(h.ID))
	}
	return all
}

func (f *gossipers) call(ctx context.Context, to fleet.Host, _ time.Duration, path string, request, reply any) error {
	f.calls.Add(1)
	port, _ := f.ports.Load(to.ID)
	handler, up := port.(http.Handler)
	body, err := json.Marshal(request)
	if !up || err != nil {
		return errSilent
	}
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, path, bytes.NewReader(body)))
	f.bytes.Add(int64(len(body) + w.Body.Len()))
	return json.Unmarshal(w.Body.Bytes(), reply)
}

func (f *gossipers) wantKnown(want route.Moves, logs ...*moveLog) {
	f.t.Helper()
	for i, l := range logs {
		if !slices.Equal(l.known(), want) {
			f.t.Fatalf("log %d has %d moves, and not the %d that were made", i, len(l.known()), len(want))
		}
	}
}

func nthMove(n int) route.Moved {
	return route.Moved{Slots: route.Range{First: route.Slot(2 * n), Last: route.Slot(2 * n)}, Group: 2, Epoch: 1}
}

func TestAMoveCostsEachHostAFewBytesHoweverManyHostsAndMovesThereAre(t *testing.T) {
	for _, size := range []struct{ hosts, moves int }{{10, 100}, {10, 400}, {40, 100}} {
		amongGossipers(t, afloat.HostID(size.hosts), func(f *gossipers) {
			logs, made := f.startAll(), route.Moves{}
			for n := range size.moves {
				made = append(made, nthMove(n))
				logs[n%len(logs)].learn(made[n:])
				time.Sleep(50 * time.Millisecond)
			}
			time.Sleep(5 * quietGap)
			f.wantKnown(made, logs...)
			if each := int(f.bytes.Swap(0)) / size.hosts / size.moves; each > 700 {
				f.t.Errorf("with %+v, a move cost each host %d bytes", size, each)
			}
			time.Sleep(20 * time.Second)
			if each := int(f.bytes.Load()) / size.hosts / 20; each > 100 {
				f.t.Errorf("with %+v, each host still sends %d bytes a second", size, each)
			}
		})
	}
}

func TestAHostThatHasRestartedOrForgottenLearnsEveryMoveAgain(t *testing.T) {
	amongGossipers(t, 2, func(f *gossipers) {
		made, first, second := route.Moves{nthMove(1), nthMove(2)}, f.start(1), newMoveLog()
		f.ports.Store(afloat.HostID(2), second) // It calls nobody.
		first.learn(made)
		time.Sleep(3 * quietGap)
		second = newMoveLog()
		f.ports.Store(afloat.HostID(2), second)
		time.Sleep(3 * quietGap)
		f.wantKnown(made, second)

		first.learnFromRefusal(2, nil)
		f.wantKnown(nil, first)
		time.Sleep(3 * quietGap)
		f.wantKnown(made, first)
	})
}

func TestGossipBacksOffFromAPeerThatIsDown(t *testing.T) {
	amongGossipers(t, 2, func(f *gossipers) {
		l, made := f.start(1), route.Moves{}
		for n := range 300 {
			made = append(made, nthMove(n))
			l.learn(made[n:])
			time.Sleep(time.Second)
		}
		if calls := f.calls.Load(); calls > 20 {
			f.t.Errorf("it was called %d times in five minutes", calls)
		}
		returned := newMoveLog()
		f.ports.Store(afloat.HostID(2), returned)
		time.Sleep(longestGossipGap + quietGap)
		f.wantKnown(made, returned)
	})
}

func TestHostsDoNotGossipUntilAGroupIsAdded(t *testing.T) {
	amongGossipers(t, 3, func(f *gossipers) {
		f.dir.Added = 0
		f.startAll()
		if time.Sleep(time.Minute); f.calls.Load() > 0 {
			f.t.Errorf("they made %d calls", f.calls.Load())
		}
	})
}

// A host of version 0.1.0 sends and answers its whole list, and ignores the query.
func TestMovesPassBothWaysBetweenThisVersionAndTheLast(t *testing.T) {
	amongGossipers(t, 2, func(f *gossipers) {
		var earlier atomic.Pointer[route.Moves]
		f.ports.Store(afloat.HostID(2), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var heard route.Moves
			err := json.NewDecoder(r.Body).Decode(&heard)
			earlier.Store(new(earlier.Load().Merge(heard)))
			if err != nil || json.NewEncoder(w).Encode(earlier.Load()) != nil {
				f.t.Error("the moves cannot be read or written")
			}
		}))
		earlier.Store(&route.Moves{nthMove(1)})
		l, both := f.start(1), route.Moves{nthMove(1), nthMove(2)}
		l.learn(both[1:])
		for range 2 { // It restarts in between.
			time.Sleep(3 * quietGap)
			if f.wantKnown(both, l); !slices.Equal(*earlier.Swap(new(route.Moves)), both) {
				f.t.Fatal("the earlier version has not learned both moves")
			}
		}
		var reply route.Moves
		if err := f.call(f.t.Context(), f.dir.Hosts[0], 0, movesEndpoint, route.Moves{nthMove(3)}, &reply); err != nil || !slices.Equal(reply, both) {
			f.t.Fatalf("the earlier version is answered %v, %v", reply, err)
		}
		f.wantKnown(append(both, nthMove(3)), l)
	})
}
