package fleet

import (
	"slices"
	"sync"

	"github.com/afloat-raft/afloat"
)

// An accuser is a peer that tells this host that it is retired, or that a forced recovery has replaced one of its
// replicas. The host verifies that with other hosts, which can take a second, and withholds its answers to clients
// meanwhile. The accuser may itself be a retired host that repeats the claim forever. So once an accuser has been
// wrong, its claims are still verified, but no longer hold up answers until this process restarts.

// accusers tracks the peers that have claimed that this host is retired, or that a forced recovery has replaced one of
// its replicas. It is safe for concurrent use.
type accusers struct {
	mu sync.Mutex
	// holds has an entry for each peer whose claim that this host is retired or replaced is unverified, or was wrong.
	// The function releases the replies to clients that were withheld because of the claim.
	holds map[afloat.HostID]func()
	// refusing lists the peers that have refused this host as retired since heedBans last ran. refused wakes heedBans.
	refusing []afloat.HostID
	refused  chan struct{}
}

func newAccusers() *accusers {
	return &accusers{holds: map[afloat.HostID]func(){}, refused: make(chan struct{}, 1)}
}

// hold withholds host's replies to clients, until release is called, because the peer by claims that the host is
// retired or replaced. It does nothing if that peer already has a hold, or was wrong before.
func (as *accusers) hold(by afloat.HostID, host *afloat.Host) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if as.holds[by] == nil {
		as.holds[by] = host.HoldAnswers()
	}
}

// release stops withholding replies to clients on account of the peer by, once its claim that this host is retired or
// replaced has been checked. Only a peer that was right can cause another hold.
func (as *accusers) release(by afloat.HostID, wasRight bool) {
	as.mu.Lock()
	release := as.holds[by]
	if wasRight {
		delete(as.holds, by)
	}
	as.mu.Unlock()
	if release != nil {
		release()
	}
}

// accuses reports whether an answer says that the host self is retired, or reveals a new forced recovery of a group
// that known places on self. known may be nil. A draft directory from the cluster file has no placements, so with only
// a draft, a recovery of any group counts.
func (a answer) accuses(self afloat.HostID, known *Directory) bool {
	if known != nil && known.Version == 0 && a.dir.recorded() > 0 {
		return true
	}
	return a.dismisses(self) || a.dir != nil && known != nil && slices.ContainsFunc(known.HeldBy(self), func(p Placement) bool {
		return slices.ContainsFunc(a.dir.Recoveries[p.Group], func(i afloat.Incarnation) bool { return known.lacksRecovery(p.Group, i) })
	})
}

// tapBans wraps events so that when a peer refuses this host as retired, the host at once withholds its answers and
// wakes heedBans.
func (a *Agent) tapBans(events afloat.Events) afloat.Events {
	theirs, as := events.Banned, a.accusers
	events.Banned = func(by afloat.HostID) {
		<-a.started
		as.hold(by, a.host)
		as.mu.Lock()
		if !slices.Contains(as.refusing, by) {
			as.refusing = append(as.refusing, by)
		}
		as.mu.Unlock()
		nudge(as.refused)
		if theirs != nil {
			theirs(by)
		}
	}
	return events
}

// heedBans treats a peer's refusal of a Raft connection as a claim that this host is retired, and verifies it. Hearing
// the claim this way needs no admin port, and no wait for a long poll.
func (a *Agent) heedBans() {
	for as := a.accusers; ; {
		select {
		case <-a.ctx.Done():
			return
		case <-as.refused:
		}
		var heard []answer
		as.mu.Lock()
		for _, by := range as.refusing {
			heard = append(heard, answer{by: by, err: ErrRetired})
		}
		as.refusing = nil
		as.mu.Unlock()
		if dir, err := a.reconsider(heard...); err == nil {
			a.offerOurs(dir)
		}
		_ = sleep(a.ctx, refreshPause)
	}
}
