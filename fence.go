package afloat

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/runs"
)

// fenceAttempts is how often a fence tries the hosts that it has missed, before it fails.
const fenceAttempts = 3

// fences runs the fences that the host's leaders ask for, one at a time, so that many promotions share each: see package runs.
type fences struct {
	sync.Mutex
	// next, unless nil, has been asked for, and has not begun.
	next    *fence
	running bool
	// dead is the last word of [Host.CountAsDead].
	dead []HostID
}

// fence has its err set before done is closed.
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

// CountAsDead names the hosts that are gone for good, and are yet to be banned, in place of any that it has named before.
// It lasts until this host restarts.
//
// Among 15 hosts or more, and from protocol level 3, a leader promotes a learner only once a little over half of the known hosts have
// noted how far its store has come. These are counted among them. If they return, they are as good as restored from old copies.
func (h *Host) CountAsDead(hosts ...HostID) {
	h.fences.Lock()
	defer h.fences.Unlock()
	h.fences.dead = slices.Clone(hosts)
}

// beginFence is [raft.Host.BeginFence].
func (h *Host) beginFence() raft.Fence {
	if runs.FenceSize(len(h.transport.Known())+1) == 0 {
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

// fence counts a host that is up and empty, or dead for good, only once it has tried all the others.
func (h *Host) fence() error {
	missed := h.transport.Known()
	hosts := len(missed) + 1
	lacking := runs.FenceSize(hosts)
	for attempt := 1; ; attempt++ {
		outcome := h.transport.Fence(missed, lacking)
		h.fences.Lock()
		dead := h.fences.dead
		h.fences.Unlock()
		missed = slices.DeleteFunc(slices.Clone(outcome.Missed), func(id HostID) bool { return slices.Contains(dead, id) })
		if lacking -= outcome.Noted + outcome.Empty + len(outcome.Missed) - len(missed); lacking <= 0 {
			return nil
		}
		if attempt == fenceAttempts {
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
