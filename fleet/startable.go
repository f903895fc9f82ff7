package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A host is restarted only on a program that can start. The restart order calls [Options.Check] itself. For plans and
// status, the host also keeps checking its own program, and the old and new programs of an open rollout.

// startCheckGap is the pause between two rounds of checking that this host's programs could start.
const startCheckGap = 2 * time.Second

// Check returns the error with which [Start] would refuse its arguments, or the files that they name. It opens no store and no port,
// and asks no other host, so it can run beside the host that it is to replace.
func Check(config afloat.Config, o Options) error {
	if o.Cluster.Certs == "" { // The hosts of Join would otherwise be asked for the name.
		o.Cluster.Name = cmp.Or(o.Cluster.Name, config.Cluster, o.Cluster.name())
	}
	a := &Agent{options: o, config: config}
	credential, err := a.configure()
	if err != nil {
		return fmt.Errorf("fleet: %w", err)
	}
	defer a.client.Close()
	self := a.options.Self
	for _, address := range []string{cmp.Or(config.Listen, self.Raft), cmp.Or(o.Listen, self.Admin)} {
		if address == "" { // The address will come from the directory.
			continue
		}
		addr, err := net.ResolveTCPAddr("tcp", address)
		if err != nil {
			return fmt.Errorf("fleet: %w", err)
		}
		if !addr.IP.IsLoopback() && credential == nil && a.config.TLS == nil && !a.config.Insecure {
			return fmt.Errorf("fleet: %s is reachable from other machines; give the cluster certs, or set insecure", address)
		}
	}
	return a.config.Validate()
}

func (a *Agent) keepCheckingStarts() {
	for a.options.Check != nil && sleep(a.ctx, startCheckGap) == nil {
		var own Report
		own.Release = a.config.Release.Name
		a.reportPrograms(&own)
		names := []string{own.name()}
		if ends := a.newest().Rollout; ends != nil {
			names = append(names, ends.start(a.self.ID).name(), ends.To.name())
		}
		refusals := map[string]string{}
		for _, name := range names {
			if !own.canStart(name) {
				continue
			}
			if err := a.options.Check(a.ctx, name); err != nil {
				refusals[name] = err.Error()
			}
		}
		a.unstartable.Store(&refusals)
	}
}

// checkStart refuses a restart on a release that could not start.
func (a *Agent) checkStart(release string) error {
	if a.options.Check != nil {
		if err := a.options.Check(a.ctx, release); err != nil {
			return unstartableError(a.self.ID, release, err.Error())
		}
	}
	return nil
}

func unstartableError(host afloat.HostID, release, why string) error {
	return fmt.Errorf("%w: host %d is not stopped, since release %q could not start there: %s", ErrRefused, host, release, why)
}

// startNotices names the hosts on which some program could not start, and gives the first one's reason.
func (s *survey) startNotices() []string {
	hosts := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return len(s.reports[id].Unstartable) == 0 })
	if len(hosts) == 0 {
		return nil
	}
	refusals := s.reports[hosts[0]].Unstartable
	release := slices.Min(slices.Collect(maps.Keys(refusals)))
	return []string{fmt.Sprintf("a restart would fail on %s, so mend the arguments or files first; on host %d, release %q says: %s",
		listed("host", hosts), hosts[0], release, refusals[release])}
}
