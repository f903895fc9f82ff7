package fleet

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// A host that has lost its disk knows only its join addresses or its cluster file, and those hosts may all have been retired.
// Its groups find it and refill it, but only it can fetch the directory. So every host now and then tells another where to ask.

// introductionGap is how often a host introduces itself. In a fleet of any size, a host gets one introduction in that time, on average.
const introductionGap = 3 * time.Second

func (a *Agent) keepIntroducing() {
	for turn := rand.N(1 << 20); sleep(a.ctx, introductionGap) == nil; turn++ {
		dir := a.Directory()
		if dir == nil {
			continue
		}
		if to := dir.Hosts[turn%len(dir.Hosts)]; to.ID != a.self.ID {
			_ = a.client.call(a.ctx, to, callTimeout, "/v1/introduction", a.self, nil) // it may be down
		}
	}
}

// takeIntroduction keeps a caller's address for [Agent.sources]. The caller has named its cluster, and any other has been refused.
// A host that belongs to no cluster cannot check that, so it goes only by what its operator has given it.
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
