package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/afloat-raft/afloat"
)

// A learner is either a replica that a move is adding or removing, or one that the application added, for example to
// serve reads far away. The two look alike, so a controller records each learner in the fencing lock's state before
// creating it, and every later controller inherits that record. Any other learner that the directory does not place
// belongs to the application. The fleet neither removes nor promotes it, unless the operator names its host. So a lost
// record can leave a learner behind, but never deletes one. See journal/design/whose-learner.md.

// joiningPrefix starts the phase string of a host on which a move has added learners. Their groups follow, separated by
// commas, and then the host's real phase, if any. Earlier builds read that phase as a group which does not exist. The
// record is encoded in [Claim.Working] because directory replicas of version 0.0.6 (4e5f285d) would drop a new field.
const joiningPrefix = "joining groups "

// replicaSet is a set of replicas.
type replicaSet map[replicaID]bool

// joining returns the learners that moves have added, and that the fleet directory does not place yet. It may be called
// on a nil claim.
func (c *Claim) joining() replicaSet {
	joining := replicaSet{}
	for host, phase := range cmp.Or(c, &Claim{}).Working {
		if groups, ok := strings.CutPrefix(string(phase), joiningPrefix); ok {
			for word := range strings.SplitSeq(groups, ",") {
				if group, _ := strconv.ParseUint(word, 10, 64); group != 0 {
					joining[replicaID{host, afloat.GroupID(group)}] = true
				}
			}
		}
	}
	return joining
}

// phase returns what is being done to a host, without the record of its learners.
func (c *Claim) phase(host afloat.HostID) Phase {
	return Phase(strings.TrimLeft(strings.TrimPrefix(string(c.Working[host]), joiningPrefix), "0123456789,"))
}

// byHost returns each host's groups, in order.
func (set replicaSet) byHost() map[afloat.HostID][]afloat.GroupID {
	groups := map[afloat.HostID][]afloat.GroupID{}
	for id := range set {
		groups[id.host] = append(groups[id.host], id.group)
	}
	for _, list := range groups {
		slices.Sort(list)
	}
	return groups
}

// withJoining returns a copy of a fencing lock's map of host phases, with the learners that replica moves have added
// encoded into it: see joiningPrefix.
func withJoining(working map[afloat.HostID]Phase, joining replicaSet) map[afloat.HostID]Phase {
	all := map[afloat.HostID]Phase{}
	maps.Copy(all, working)
	for host, groups := range joining.byHost() {
		all[host] = Phase(strings.TrimSuffix(joiningPrefix+commaList(groups)+","+string(working[host]), ","))
	}
	return all
}

// applicationLearners returns the learners that the application has added to the fleet directory's groups, and the
// read-only replicas.
func (s *survey) applicationLearners() replicaSet {
	learners, joining := replicaSet{}, s.claim().joining()
	for host, groups := range s.dir.ReadOnly {
		for _, group := range groups {
			learners[replicaID{host, group}] = true
		}
	}
	for _, p := range s.dir.all() {
		if lead := s.leads[p.Group]; lead != nil {
			for _, host := range except(lead.Learners, p.Hosts...) {
				if id := (replicaID{host, p.Group}); !joining[id] {
					learners[id] = true
				}
			}
		}
	}
	return learners
}

// takers returns a function that reports whether the fleet may put new voters on a host. A host that holds only the
// application's learners is excluded, since it is not a spare, and may be far away.
func (s *survey) takers() func(afloat.HostID) bool {
	withLearners, cells := s.applicationLearners().byHost(), cellsOf(s.dir.all())
	return func(id afloat.HostID) bool { return s.fit(id) && (len(withLearners[id]) == 0 || cells[id] != 0) }
}

// surplus returns the members of a group that the fleet directory does not place there, and that a move would remove.
// Those are all such voters, the learners that earlier moves added, and the learners on the hosts in leaving.
func (s *survey) surplus(lead *Replica, placed Placement, leaving []afloat.HostID) []afloat.HostID {
	learners := except(lead.Learners, placed.Hosts...)
	if len(learners) > 0 {
		joining := s.claim().joining()
		learners = slices.DeleteFunc(learners, func(host afloat.HostID) bool {
			return (!joining[replicaID{host, placed.Group}] || s.dir.isReadOnly(host, placed.Group)) && !slices.Contains(leaving, host)
		})
	}
	return append(except(lead.Voters, placed.Hosts...), learners...)
}

// learnerNotices names the read-only replicas, and also the application's learners, which no fleet command maintains.
func (s *survey) learnerNotices() []string {
	learners := s.applicationLearners()
	maps.DeleteFunc(learners, func(id replicaID, _ bool) bool { return s.dir.isReadOnly(id.host, id.group) })
	groups := learners.byHost()
	if len(groups) == 0 {
		return s.readOnlyNotices()
	}
	hosts := sortedKeys(groups)
	return append(s.readOnlyNotices(), fmt.Sprintf("learners that no command has on record are on %s, such as on host %d in %s; they are left as they are. "+
		"`afloat group add-replica` gives one a vote, and `afloat group remove-replica` deletes it", listed("host", hosts), hosts[0], listed("group", groups[hosts[0]])))
}

// mayDrop reports whether this controller may remove a learner, because the fleet added it or the operator named its
// host.
func (d *driver) mayDrop(id replicaID) bool {
	return d.added(id) || slices.Contains(d.leaving, id.host)
}

// added reports whether a replica is the fleet's own: the directory places it, or a move has recorded it.
func (d *driver) added(id replicaID) bool {
	placed, _ := d.known.Load().placement(id.group)
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.joining[id] && !d.known.Load().isReadOnly(id.host, id.group) || placed.Has(id.host)
}

// prepareLearners runs before a move adds replicas to a group. It removes the fleet's learners that the new placement
// does not need, and refuses to take over one of the application's. It then records in the fencing lock's state the
// learners that are about to be added, and the voters that will become learners while they are removed.
func (d *driver) prepareLearners(ctx context.Context, p Placement, st afloat.GroupStatus) error {
	if err := d.dropLearnersBut(ctx, &st, p.Hosts); err != nil {
		return err
	}
	lead, fresh := briefly(&st), replicaSet{}
	for _, host := range except(p.Hosts, lead.Voters...) {
		if err := d.known.Load().refuseReadOnly(host, p.Group); err != nil {
			return err
		}
		switch id := (replicaID{host, p.Group}); {
		case d.added(id):
		case !slices.Contains(lead.Learners, host):
			fresh[id] = true
		case host != d.chosen:
			return fmt.Errorf("%w: host %d holds a learner that the application has added, and was given no vote; run this again, to choose another host",
				ErrRefused, host)
		}
	}
	d.mu.Lock()
	for _, host := range except(lead.Voters, p.Hosts...) {
		if id := (replicaID{host, p.Group}); !d.joining[id] {
			fresh[id] = true
		}
	}
	d.mu.Unlock()
	if len(fresh) == 0 {
		return nil
	}
	return d.beat(ctx, func(*Claim) { maps.Copy(d.joining, fresh) })
}

// dropLearners removes the fleet's learners that the directory does not place in a group.
func (d *driver) dropLearners(ctx context.Context, p Placement, st afloat.GroupStatus) error {
	placed, _ := d.known.Load().placement(p.Group)
	return d.dropLearnersBut(ctx, &st, placed.Hosts)
}

// dropLearnersBut removes one learner that is not in keep, and returns errAgain. It returns nil once no learner is left
// that this controller may remove.
func (d *driver) dropLearnersBut(ctx context.Context, st *afloat.GroupStatus, keep []afloat.HostID) error {
	for _, host := range except(briefly(st).Learners, keep...) {
		if d.mayDrop(replicaID{host, st.Group}) {
			return cmp.Or(d.order(ctx, st.Leader, "group/change", order{holder: d.holder, Group: st.Group, Remove: []afloat.HostID{host}}), errAgain)
		}
	}
	return nil
}

// forgetLearners drops the record of the learners in groups whose moves are finished. The next heartbeat writes that to
// the fencing lock's state.
func (d *driver) forgetLearners(groups []Placement) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.joining, func(id replicaID, _ bool) bool {
		return slices.ContainsFunc(groups, func(p Placement) bool { return p.Group == id.group })
	})
}
