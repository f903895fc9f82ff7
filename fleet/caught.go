package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A build is caught once a replica has differed while the build was tried out. Its file may already be installed on
// every host, and the host that caught it may be down when the others next start. So that host tells all others, which
// note it in their stores. A host of version 0.1.0 takes no such news, but keeps the directory's extensions, so a
// controller that halts records the build there too.
//
// A host that has heard of a catch does not admit the build by itself. It still follows a host on which a controller
// or an operator has admitted it.

const (
	// mostCaught is how many builds each list of caught builds holds.
	mostCaught = 8
	// longestIdentity bounds the name of a build that a host notes for another.
	longestIdentity = 1024
	// caughtExtension is the directory's list of caught builds.
	caughtExtension = "caught"
	// mostWarningPause is the longest pause before a host is told again that has not taken the news.
	mostWarningPause = time.Minute
)

func withoutBuild(builds []string, identity string) []string {
	return slices.DeleteFunc(slices.Clone(builds), func(build string) bool { return build == identity })
}

// withBuild returns a list of caught builds with one more, and without the oldest if it is full.
func withBuild(builds []string, identity string) []string {
	builds = append(withoutBuild(builds, identity), identity)
	return builds[max(0, len(builds)-mostCaught):]
}

func (r probationRecord) caughtBuilds() []string { return slices.Concat(r.Differed, r.Reported) }

// noteCaught records that the host's build has differed while it was tried out.
func (a *Agent) noteCaught() {
	a.probation.Lock()
	defer a.probation.Unlock()
	record := a.probation.read()
	record.Caught, record.Differed = !record.Admitted, withBuild(record.Differed, a.identity)
	a.keepProbation(record)
	nudge(a.probation.caught)
}

// noteSuspected records that the host waits only because another host has caught its build.
func (a *Agent) noteSuspected() {
	a.probation.Lock()
	defer a.probation.Unlock()
	record := a.probation.read()
	record.Suspected = !record.Admitted
	a.keepProbation(record)
}

// warning tells a host that a build was caught.
type warning struct {
	Build string `json:"build"`
}

// keepWarning tells every other host once that this host's build is caught, for as long as it is.
func (a *Agent) keepWarning() {
	told := []afloat.HostID{a.self.ID}
	for pause := leastTrustPause; a.ctx.Err() == nil; {
		var again <-chan time.Time
		if dir := a.offered.Load(); a.probation.read().Caught {
			if dir != nil {
				told = append(told, a.warn(dir, except(dir.hostIDs(), told...))...)
			}
			again, pause = time.After(pause), min(2*pause, mostWarningPause)
		}
		select {
		case <-a.ctx.Done():
		case <-a.probation.caught:
		case <-again:
		}
	}
}

// warn tells some hosts that this host's build is caught, and returns those that have noted it.
func (a *Agent) warn(dir *Directory, hosts []afloat.HostID) (told []afloat.HostID) {
	errs := make([]error, len(hosts))
	fanOut(len(hosts), func(i int) {
		h, _ := dir.Host(hosts[i])
		errs[i] = a.client.call(a.ctx, h, callTimeout, "/v1/probation/caught", warning{a.identity}, nil)
	})
	for i, id := range hosts {
		if errs[i] == nil {
			told = append(told, id)
		}
	}
	return told
}

func (a *Agent) takeWarning(r *http.Request) (any, error) {
	var w warning
	if err := readBody(r, maxOrderBytes, &w); err != nil {
		return nil, err
	}
	if w.Build == "" || len(w.Build) > longestIdentity {
		return nil, fmt.Errorf("%w: a build's name has 1 to %d bytes", ErrRefused, longestIdentity)
	}
	p := &a.probation
	p.Lock()
	defer p.Unlock()
	record := p.read()
	record.Reported = withBuild(record.Reported, w.Build)
	if a.keepProbation(record); !slices.Contains(p.saved.Reported, w.Build) {
		return nil, fmt.Errorf("host %d could not note that; its log says why", a.self.ID)
	}
	return "ok", nil
}

// caughtBuilds returns the builds that controllers have recorded as caught. It may be called on nil.
func (d *Directory) caughtBuilds() (builds []string) {
	if d != nil {
		_ = json.Unmarshal(d.Extensions[caughtExtension], &builds) // Most directories have no such list.
	}
	return builds
}

// knowsCaught reports whether the directory, or a host that answers, knows a build to have been caught.
func (s *survey) knowsCaught(identity string) bool {
	return slices.Contains(s.dir.caughtBuilds(), identity) ||
		slices.ContainsFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return slices.Contains(s.reports[id].CaughtBuilds, identity) })
}

// isCaughtOutsideRollouts reports whether a host runs a build that it has caught, and that no rollout will take from it.
func (d *Directory) isCaughtOutsideRollouts(r *Report) bool {
	return r != nil && r.Trust != nil && r.Trust.Caught && !d.triesOut(r)
}

// recordCaught adds the builds that the hosts of the last wave have caught to the directory's list. It does nothing
// while the directory can have no extensions.
func (d *driver) recordCaught(ctx context.Context) error {
	d.mu.Lock()
	hosts := slices.Concat(d.claim.Hosts, d.known.Load().Own.Hosts)
	d.mu.Unlock()
	s := d.surveyOf(ctx, slices.Compact(slices.Sorted(slices.Values(hosts))))
	known := s.dir.caughtBuilds()
	builds := known
	for _, r := range s.reports {
		if r.trustsNewReplicas() { // An operator has overruled that catch.
			builds = withoutBuild(builds, r.identity())
		}
	}
	for _, id := range sortedKeys(s.reports) {
		if r := s.reports[id]; r.Trust != nil && r.Trust.Caught {
			builds = withBuild(builds, r.identity())
		}
	}
	if lead := s.leads[DirectoryGroup]; slices.Equal(builds, known) || lead == nil || lead.Level.Protocol < kindsLevel {
		return nil
	}
	list, err := json.Marshal(builds)
	if err == nil {
		_, err = d.submit(ctx, command{Op: opExtend, holder: d.holder, Extensions: Extensions{caughtExtension: list}})
	}
	return err
}
