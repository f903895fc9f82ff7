package afloat

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/runs"
)

// fenceAttempts is how many times this host asks a silent peer to record its store's progress, before the promotion
// that needs the record fails.
const fenceAttempts = 3

// fences runs the fences that this host's leaders request. In a fence, most hosts of a large fleet durably note how far
// this store has come, before a leader here promotes a learner. They can then recognise an older copy of the store: see
// package runs. Fences run one at a time, so that many promotions share each.
type fences struct {
	sync.Mutex
	// next, unless nil, is the fence that has been requested and has not begun.
	next    *fence
	running bool
	// dead are the hosts that are declared gone for good, by the latest call of [Host.CountAsDead].
	dead []HostID
}

// fence is the outcome of one round in which most hosts are asked to durably record this store's progress. err is set
// before done is closed.
type fence struct {
	done chan struct{}
	err  error
}

func (f *fence) outcome() error {
	select {
	case <-f.done:
		return f.err
	default:
		return raft.ErrFencing
	}
}

// CountAsDead declares hosts that are gone for good but not yet banned, so that promotions do not wait for them. Each
// call replaces the previous list, which lasts until this host restarts.
//
// Among 15 hosts or more, and from protocol level 3, a leader promotes a learner only after a little over half of the
// known hosts have recorded the progress of the leader's store. The same share is needed of the hosts that it has
// known since its last such promotion. Dead and banned hosts count as having recorded it. So if one of them returns,
// the risk is that of a host restored from an old copy.
func (h *Host) CountAsDead(hosts ...HostID) {
	h.fences.Lock()
	defer h.fences.Unlock()
	h.fences.dead = slices.Clone(hosts)
}

// beginFence requests that most hosts durably record this store's progress, as a leader needs before it promotes a
// learner. It returns a function that polls for the outcome. It implements [raft.Host.BeginFence].
func (h *Host) beginFence() raft.Fence {
	if h.rostersToFence().Unfenced(func(HostID) bool { return false }) == nil {
		return func() error { return nil }
	}
	fs := &h.fences
	fs.Lock()
	defer fs.Unlock()
	if fs.next == nil {
		fs.next = &fence{done: make(chan struct{})}
	}
	if !fs.running {
		fs.running = true
		go h.runFences()
	}
	return fs.next.outcome
}

func (h *Host) runFences() {
	fs := &h.fences
	for {
		fs.Lock()
		f := fs.next
		fs.next, fs.running = nil, f != nil
		fs.Unlock()
		if f == nil {
			return
		}
		f.err = h.fence()
		close(f.done)
	}
}

// rostersToFence returns the lists of hosts of each of which enough must record this store's progress before a
// promotion: the lists on record, and last the hosts that are known now.
func (h *Host) rostersToFence() runs.Rosters {
	all, _ := h.rosters.current().With(h.transport.Known())
	return all
}

// fence has most hosts durably record this store's progress, so that they can recognise an older copy of it. For each
// recorded list of the fleet's hosts, newest first, it asks hosts until enough have done so.
func (h *Host) fence() error {
	point, rosters, counted := h.store.Point(), h.rostersToFence(), map[HostID]bool{}
	for {
		roster := rosters.Unfenced(func(id HostID) bool { return counted[id] })
		if roster == nil {
			h.rosters.passed(rosters, point)
			return nil
		}
		if err := h.fenceRoster(roster, counted); err != nil {
			return err
		}
	}
}

// fenceRoster asks the listed hosts to durably record this store's progress, and marks them in counted, until enough of
// the list are counted. A host that is up with an empty store, banned or declared dead counts without recording
// anything, but only once all the others have been tried.
func (h *Host) fenceRoster(roster []HostID, counted map[HostID]bool) error {
	hosts := len(roster) + 1
	uncounted := func() []HostID {
		return slices.DeleteFunc(slices.Clone(roster), func(id HostID) bool { return counted[id] })
	}
	lacking := func() int { return runs.FenceSize(hosts) - len(roster) + len(uncounted()) }
	for attempt := 1; ; attempt++ {
		outcome := h.transport.Fence(uncounted(), lacking())
		for _, id := range outcome.Noted {
			counted[id] = true
		}
		if lacking() <= 0 {
			return nil
		}
		h.fences.Lock()
		dead := h.fences.dead
		h.fences.Unlock()
		for _, id := range slices.Concat(outcome.Empty, outcome.Missed) {
			counted[id] = slices.Contains(outcome.Empty, id) || slices.Contains(dead, id) || h.transport.IsBanned(id)
		}
		if lacking() <= 0 {
			return nil
		}
		if missed := uncounted(); attempt == fenceAttempts {
			return fmt.Errorf("no learner gets a vote until %d of the %d hosts have noted that, and %d do not answer, among them %v; "+
				"start those, or if they are gone for good, name them in `afloat repair --dead` or Host.CountAsDead",
				runs.FenceSize(hosts), hosts, len(missed), missed[:min(len(missed), 8)])
		}
		select {
		case <-h.stopped:
			return errClosed
		case <-time.After(h.config.ElectionTimeout):
		}
	}
}
