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

// A learner is either a replica that a move is copying or removing, or one that the application has added, such as to serve reads far away.
// The two look alike, so a driver records each learner in the claim before it makes one, and every later driver inherits that record.
// Any other learner that the directory does not place is the application's. The fleet neither removes it nor gives it a vote,
// unless the operator names its host. A record that is lost can therefore leave a learner behind, but never deletes one.
// See journal/design/whose-learner.md.

// joiningPrefix begins the phase of a host on which a move has added learners. Their groups follow, separated by commas,
// and then the phase that the host has besides, if any. Earlier builds read that as a group which does not exist.
// The record is kept in [Claim.Working] because directory replicas of 4e5f285d would drop a new field.
const joiningPrefix = "joining groups "

// replicaSet is a set of replicas.
type replicaSet map[replicaID]bool

// joining returns the learners that moves have added, and not yet placed. It may be called on a nil claim.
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

// withJoining returns a copy of a claim's phases that also records some learners.
func withJoining(working map[afloat.HostID]Phase, joining replicaSet) map[afloat.HostID]Phase {
	all := map[afloat.HostID]Phase{}
	maps.Copy(all, working)
	for host, groups := range joining.byHost() {
		all[host] = Phase(strings.TrimSuffix(joiningPrefix+commaList(groups)+","+string(working[host]), ","))
	}
	return all
}

// applicationLearners returns the learners that the application has added to the directory's groups, and the read-only replicas.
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

// takers returns a test of whether the fleet may choose a host for new voters. It may not choose a host that holds only the
// application's learners: that host is no spare, and may be far away.
func (s *survey) takers() func(afloat.HostID) bool {
	withLearners, cells := s.applicationLearners().byHost(), cellsOf(s.dir.all())
	return func(id afloat.HostID) bool { return s.fit(id) && (len(withLearners[id]) == 0 || cells[id] != 0) }
}

// surplus returns the members that a move would remove from a group, though the directory does not place them there:
// any such voter, the learners that earlier moves have added, and those on some hosts that are leaving.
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

// learnerNotices names the read-only replicas, and the application's learners, since no command looks after them.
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

// mayDrop reports whether this driver may remove a learner.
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

// prepareLearners is the step before [driver.grow]. It removes the fleet's learners that a placement has no use for, refuses to
// take over one of the application's, and records those that are about to be added, and the voters that will be learners on their way out.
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

// dropLearnersBut removes the next learner that is not to be kept. It returns nil once none is left that this driver may remove.
func (d *driver) dropLearnersBut(ctx context.Context, st *afloat.GroupStatus, keep []afloat.HostID) error {
	for _, host := range except(briefly(st).Learners, keep...) {
		if d.mayDrop(replicaID{host, st.Group}) {
			return cmp.Or(d.order(ctx, st.Leader, "group/change", order{holder: d.holder, Group: st.Group, Remove: []afloat.HostID{host}}), errAgain)
		}
	}
	return nil
}

// forgetLearners ends the record of the learners of groups whose moves are over. The next beat passes that on.
func (d *driver) forgetLearners(groups []Placement) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.joining, func(id replicaID, _ bool) bool {
		return slices.ContainsFunc(groups, func(p Placement) bool { return p.Group == id.group })
	})
}
