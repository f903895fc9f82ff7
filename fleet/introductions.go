package fleet

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// A host that has lost its disk knows only its join addresses or its cluster file, and those hosts may all have been
// retired. Its groups find it and send it their state, but it must fetch the fleet directory itself. So every host
// periodically sends its own address to another host, as a place to ask for the directory.

// introductionGap is how often a host sends its address to another host, as a place to fetch the fleet directory from.
// In a fleet of any size, a host that holds replicas gets about one such message in that time.
const introductionGap = 3 * time.Second

// A connection lasts for about keptIntroductions introductions. In a larger fleet, only one in that many goes to any
// host, and needs a handshake. The others go to the hosts that share this one's groups.
const keptIntroductions = int(idleTimeout / 2 / introductionGap)

func (a *Agent) keepIntroducing() {
	for turn := rand.N(1 << 20); sleep(a.ctx, introductionGap) == nil; turn++ {
		dir := a.Directory()
		if dir == nil {
			continue
		}
		if to := introducedTo(dir, a.edition.Load().held, turn); to.ID != a.self.ID && to.ID != 0 {
			_ = a.client.call(a.ctx, to, callTimeout, "/v1/introduction", a.self, nil) // it may be down
		}
	}
}

// introducedTo returns the host to call in some turn, which may be this one, or the zero Host.
func introducedTo(dir *Directory, held []Placement, turn int) Host {
	switch {
	case len(dir.Hosts) <= keptIntroductions:
		return dir.Hosts[turn%len(dir.Hosts)]
	case turn%keptIntroductions == 0:
		return dir.Hosts[turn/keptIntroductions%len(dir.Hosts)]
	case len(held) == 0:
		return Host{}
	}
	members := held[rand.N(len(held))].Hosts
	to, _ := dir.Host(members[rand.N(len(members))])
	return to
}

// takeIntroduction stores a caller's address for [Agent.sources]. Callers from other clusters have already been
// refused. A host that belongs to no cluster cannot make that check, so it ignores introductions, and uses only the
// addresses from its operator.
func (a *Agent) takeIntroduction(r *http.Request) (any, error) {
	var caller Host
	if err := readBody(r, maxOrderBytes, &caller); err != nil {
		return nil, err
	}
	if err := caller.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if a.host.ClusterID() != 0 && !a.options.ignoresIntroductions {
		a.introduced.Store(&caller)
	}
	return "ok", nil
}
