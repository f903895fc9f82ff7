package fleet

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestOnlyAFarWorseServiceCounts(t *testing.T) {
	serving := func(failed uint64, usual, slowest time.Duration) (s service) {
		s.commits.Counts[bucketOf(usual)] += 950
		s.commits.Counts[bucketOf(slowest)] += 50
		s.failed = failed
		return s
	}
	const ms = time.Millisecond
	for own, worse := range map[service]bool{
		serving(5, 4*ms, 40*ms): false, serving(50, ms, 5*ms): true, serving(0, 20*ms, 20*ms): true, serving(0, ms, 200*ms): true,
	} {
		if how := own.worseThan(serving(1, ms, 5*ms)); (how != "") != worse {
			t.Errorf("%+v: %q", own, how)
		}
	}
}

func TestABuildThatServesSlowlyHaltsTheRolloutAndCanGoBackByItself(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 3, 3)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(func(*counter, *afloat.Command) { time.Sleep(20 * time.Millisecond) })}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, Hosts: []afloat.HostID{1}}))
		// Each group gets bursts of three writes. The slow state machine keeps up, but two of the three wait for it.
		f.supervised.Go(func() {
			for i := 0; sleep(f.ctx, [...]time.Duration{58, 2, 20}[i%3]*time.Millisecond) == nil; i++ {
				for group := range afloat.GroupID(3) {
					if a := f.agent(3); a != nil { // It is down only if the rollout has wrongly gone on.
						a.Host().Group(group+1).Submit(afloat.Request{}, func(afloat.Result, error) {})
					}
				}
			}
		})
		err := f.newClient(ClientOptions{Patience: 8 * time.Second}).Forward(f.ctx, Rollout{Soak: 40 * time.Second, AutoBack: true})
		f.mustFail(err, ErrRegression, "hosts 1, 2", "of commits was", "every host is back")
		f.expectAll("v1", "flat", "")
	})
}
