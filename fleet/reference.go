package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// This file decides, from one checksum per replica, which replicas have the right value, called the reference. It does
// no I/O.
//
// The reference is the value shared by at least two replicas of the old build, if they are most of that build's
// replicas. Failing that, it is the value of a majority of the voters, as long as that majority does not contradict the
// old build. One replica alone is never a reference. See docs/internals/comparing.md.
//
// The build that a host runs now may not be the build that computed its state. So a replica that may hold the last
// state computed by the old build is never quarantined, unless some reference replica is known to hold such a state
// too. lineage.go shows how a host knows that.

// agreement classifies the outcome of a comparison. The values are in order of rising severity.
type agreement uint8

const (
	agreed       agreement = iota
	incomparable           // Replicas of one build differ without any pattern, or too few give the same sort of checksum.
	disputed               // Two builds differ, and there is no reference.
	diverged               // Some replicas differ from the reference.
)

// verdict is the outcome of comparing one value from each replica. If it is unknown which replicas are right, reference
// has the replicas that may hold the old build's state.
type verdict struct {
	agreement
	reference, dissenters []afloat.HostID
}

// panel describes the replicas in a comparison: their builds, and where their states came from.
type panel struct {
	voters []afloat.HostID
	// builds has the identity of each replica's program, as in [Report.identity]. It lacks the replicas that have not answered.
	builds map[afloat.HostID]string
	// ends is the open rollout, or nil.
	ends *Ends
	// returned has the hosts that have run the new build, and may be back on the old one with the state that the new one has computed.
	returned []afloat.HostID
	// uncertain has the replicas that may have received a peer's snapshot since before the rollout began.
	uncertain []afloat.HostID
	// teachers maps each uncertain replica to the peer from which it last received a snapshot, or to 0 if that is
	// unknown.
	teachers map[afloat.HostID]afloat.HostID
	// unpassed has the replicas that are on probation, since they have not matched on the build that runs them. The
	// build before it computed their state until then.
	unpassed []afloat.HostID
}

// note records what a replica has reported about where its state came from.
func (p *panel) note(sum ReplicaChecksum) {
	if sum.Returned {
		p.returned = append(p.returned, sum.Host)
	}
	if !sum.Original {
		p.uncertain, p.teachers[sum.Host] = append(p.uncertain, sum.Host), sum.Teacher
	}
	if sum.OnProbation || sum.Inherited {
		p.unpassed = append(p.unpassed, sum.Host)
	}
}

// isOld reports whether a host runs the build on which it began the open rollout.
func (p panel) isOld(id afloat.HostID) bool {
	return p.ends != nil && p.builds[id] != "" && p.builds[id] == p.ends.start(id).build()
}

// mayHaveOld reports whether some voter runs the old build, or has not answered and might run it.
func (p panel) mayHaveOld() bool {
	return slices.ContainsFunc(p.voters, func(id afloat.HostID) bool {
		return p.isOld(id) || p.builds[id] == "" && p.ends != nil && p.ends.Stage != WentForward
	})
}

// commonest returns the largest subset of hosts that share one value.
func commonest(hosts []afloat.HostID, values map[afloat.HostID]string) (most []afloat.HostID) {
	holders := map[string][]afloat.HostID{}
	for _, id := range hosts {
		if holders[values[id]] = append(holders[values[id]], id); len(holders[values[id]]) > len(most) {
			most = holders[values[id]]
		}
	}
	return most
}

// consensus returns the hosts that share one value, if they are at least two and more than half of hosts. Otherwise it
// returns nil.
func consensus(hosts []afloat.HostID, values map[afloat.HostID]string) []afloat.HostID {
	if most := commonest(hosts, values); len(most) >= 2 && 2*len(most) > len(hosts) {
		return most
	}
	return nil
}

// hasRunNew reports whether a host runs the new build, has run it, or has not answered and might run it.
func (p panel) hasRunNew(id afloat.HostID) bool {
	return !p.isOld(id) || slices.Contains(p.returned, id) || slices.Contains(p.unpassed, id)
}

// isOriginal reports whether a replica's state is known to have been computed only by the old build.
func (p panel) isOriginal(id afloat.HostID) bool {
	return !p.hasRunNew(id) && !slices.Contains(p.uncertain, id)
}

// isTouched reports whether a replica's host has run the new build, or it has taken a snapshot from a host on which that
// build may have been trusted. A replica gives no snapshot while it is on probation.
func (p panel) isTouched(id afloat.HostID) bool {
	teacher := p.teachers[id]
	return p.hasRunNew(id) || teacher != 0 && (slices.Contains(p.returned, teacher) || !p.isOld(teacher) && !slices.Contains(p.unpassed, teacher))
}

// judge returns the verdict on the replicas' values. Replicas whose state may come from the new build can never outvote
// one whose state may come from the old build, however many they are. That case is reported as a dispute, in which it
// is unknown which side is right.
func (p panel) judge(values map[afloat.HostID]string) verdict {
	v := p.count(values)
	if trusted := except(v.dissenters, p.unpassed...); v.agreement == diverged && p.ends == nil && len(trusted) > 0 && len(except(v.reference, p.unpassed...)) == 0 {
		return verdict{disputed, trusted, v.reference} // Replicas on probation never outvote a trusted one.
	}
	if v.agreement != diverged || p.ends == nil || slices.ContainsFunc(v.reference, p.isOriginal) {
		return v
	}
	witnesses := slices.DeleteFunc(slices.Clone(v.dissenters), p.hasRunNew)
	if len(witnesses) == 0 && slices.ContainsFunc(v.reference, p.isTouched) {
		// The new build produces the majority's value. So a differing replica that has only just started on that build
		// may differ because of the state that the old build left it.
		witnesses = except(v.dissenters, except(v.dissenters, p.unpassed...)...)
	}
	if len(witnesses) == 0 {
		return v
	}
	return verdict{disputed, witnesses, v.reference}
}

func (p panel) count(values map[afloat.HostID]string) verdict {
	all := sortedKeys(values)
	newer := slices.DeleteFunc(slices.Clone(all), p.isOld)
	old, most := except(all, newer...), commonest(all, values)
	ofOld, ofNewer := consensus(old, values), consensus(newer, values)
	isMajority := 2*len(except(p.voters, most...)) < len(p.voters)
	switch {
	case len(all) < 2:
		return verdict{agreement: incomparable}
	case len(most) == len(all):
		return verdict{agreed, all, nil}
	case ofOld != nil && len(newer) > 0:
		reference := slices.DeleteFunc(slices.Clone(all), func(id afloat.HostID) bool { return values[id] != values[ofOld[0]] })
		return verdict{diverged, reference, except(all, reference...)}
	case len(most) >= 2 && isMajority && (slices.ContainsFunc(most, p.isOld) || !p.mayHaveOld()):
		return verdict{diverged, most, except(all, most...)}
	case len(old) == 1 && (len(newer) == 1 || ofNewer != nil && values[ofNewer[0]] != values[old[0]]):
		return verdict{disputed, old, slices.DeleteFunc(newer, func(id afloat.HostID) bool { return values[id] == values[old[0]] })}
	}
	return verdict{agreement: incomparable}
}

// judgeStates compares the state checksums. It uses only the replicas whose checksum was made in the same way (ByKind)
// as the first one's.
func (p panel) judgeStates(sums []markedChecksum) verdict {
	values := map[afloat.HostID]string{}
	for _, sum := range sums {
		if sum.ByKind == sums[0].ByKind {
			values[sum.Host] = sum.Checksum
		}
	}
	return p.judge(values)
}

// trustedBuildDiffers reports whether two replicas of the old build have different checksums, or two of any one build if no old replica is left.
func (p panel) trustedBuildDiffers(sums []markedChecksum) bool {
	ofBuild := map[string]string{}
	return slices.ContainsFunc(sums, func(sum markedChecksum) bool {
		build := p.builds[sum.Host]
		ofBuild[build] = cmp.Or(ofBuild[build], sum.Checksum)
		return ofBuild[build] != sum.Checksum && (p.isOld(sum.Host) || !p.mayHaveOld())
	})
}

// trails has each replica's running checksums of command results (marks), reduced to the log indexes at which all of
// the replicas have a mark.
type trails map[afloat.HostID][]status.ResultMark

func sharedTrails(sums []markedChecksum) trails {
	shared, holders := trails{}, map[uint64]int{}
	for _, sum := range sums {
		for _, mark := range sum.Results {
			shared[sum.Host] = sum.Results
			holders[mark.Index]++
		}
	}
	for id, marks := range shared {
		shared[id] = slices.DeleteFunc(slices.Clone(marks), func(m status.ResultMark) bool { return holders[m.Index] < len(shared) })
	}
	return shared
}

// upTo returns the checksum of a replica's results from the first log index at which all replicas recorded one, up to
// index.
func (t trails) upTo(id afloat.HostID, index uint64) uint32 {
	i, _ := slices.BinarySearchFunc(t[id], index, func(m status.ResultMark, index uint64) int { return cmp.Compare(m.Index, index) })
	return t[id][min(i, len(t[id])-1)].Sum - t[id][0].Sum
}

// judgeResults compares the results of the commands that all replicas in t have run. Results cannot be computed again,
// so a chance difference cannot be told from a lasting one. A difference therefore counts only between builds, and only
// if the replicas of the build that is taken as right agree with each other.
func (p panel) judgeResults(t trails) verdict {
	values := map[afloat.HostID]string{}
	for id, marks := range t {
		if len(marks) >= 2 {
			values[id] = fmt.Sprint(t.upTo(id, marks[len(marks)-1].Index))
		}
	}
	if len(values) < 2 {
		return verdict{agreement: agreed} // No command was run, or the other replicas' build keeps no results.
	}
	v := p.judge(values)
	for _, id := range v.dissenters {
		sameBuild := func(other afloat.HostID) bool { return p.builds[other] == p.builds[id] }
		if p.isOld(id) || !slices.ContainsFunc(v.reference, p.isOld) && slices.ContainsFunc(v.reference, sameBuild) {
			return verdict{agreement: incomparable}
		}
	}
	return v
}

// firstDifference describes, as exactly as the replicas' running checksums of results allow, the log entry at which a
// verdict's two sides began to differ. They are known to differ at index.
func (t trails) firstDifference(v verdict, index uint64) string {
	hasTrail := func(id afloat.HostID) bool { return len(t[id]) > 0 }
	right, wrong := slices.IndexFunc(v.reference, hasTrail), slices.IndexFunc(v.dissenters, hasTrail)
	if right >= 0 && wrong >= 0 {
		a, b := v.reference[right], v.dissenters[wrong]
		for i, mark := range t[a] {
			switch {
			case t.upTo(a, mark.Index) == t.upTo(b, mark.Index):
			case i <= 1: // The difference may be older than the trails.
				return fmt.Sprintf("at or before entry %d", mark.Index)
			case t[a][i-1].Index+1 == mark.Index:
				return fmt.Sprintf("first at entry %d", mark.Index)
			default:
				return fmt.Sprintf("first among entries %d to %d", t[a][i-1].Index+1, mark.Index)
			}
		}
	}
	return fmt.Sprintf("at or before entry %d", index)
}

// describe names some hosts and their builds.
func (p panel) describe(hosts []afloat.HostID) string {
	builds := map[string]bool{}
	for _, id := range hosts {
		builds[p.builds[id]] = true
	}
	return fmt.Sprintf("%s (%s)", listed("host", hosts), strings.Join(sortedKeys(builds), ", "))
}
