package fleet

import (
	"slices"
	"sync"

	"github.com/afloat-raft/afloat"
)

// A host that hears that it is retired, or that one of its replicas was given up, checks that with others, which can take a second.
// It holds its answers from the moment that it hears until it knows. The accuser may itself be a retired host, and repeat
// itself for ever. So a host that has been wrong once is still checked, but holds nothing up again until this process restarts.

// accusers is safe for concurrent use.
type accusers struct {
	mu sync.Mutex
	// holds has, for each host that has accused this one and was not borne out, what releases the answers that were held for it.
	holds map[afloat.HostID]func()
	// refusing are the peers that have refused this host since heedBans last looked, and refused wakes that.
	refusing []afloat.HostID
	refused  chan struct{}
}

func newAccusers() *accusers {
	return &accusers{holds: map[afloat.HostID]func(){}, refused: make(chan struct{}, 1)}
}

// hold holds a host's answers until release, unless that accuser has had its turn.
func (as *accusers) hold(by afloat.HostID, host *afloat.Host) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if as.holds[by] == nil {
		as.holds[by] = host.HoldAnswers()
	}
}

// release follows the check of an accusation. An accuser that was right gets another turn.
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

// accuses reports whether an answer says that a host is retired, or has news of a recovery of a group that known places on it. known may be nil.
// The cluster file's outline does not say where groups are, so a host that has nothing else takes any group for its own.
func (a answer) accuses(self afloat.HostID, known *Directory) bool {
	if known != nil && known.Version == 0 && a.dir.recorded() > 0 {
		return true
	}
	return a.dismisses(self) || a.dir != nil && known != nil && slices.ContainsFunc(known.HeldBy(self), func(p Placement) bool {
		return slices.ContainsFunc(a.dir.Recoveries[p.Group], func(i afloat.Incarnation) bool { return known.lacksRecovery(p.Group, i) })
	})
}

// tapBans has the host hold its answers as soon as a peer refuses it, and tell heedBans.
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

// heedBans takes a peer's refusal for its word that this host is retired. That needs no admin port, and does not wait for a long poll.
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
