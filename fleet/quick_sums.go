package fleet

import (
	"encoding/hex"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// Nearly every comparison finds the replicas equal, so its first look is cheap. A plan ([status.ChecksumPlan]) has the
// replicas compute a quick sum in place of a SHA-256, and spares peers that would only repeat what others say. A cheap
// look counts only if it finds what a full one would: any other outcome has every member compute its SHA-256.

// firstLook says how cheaply a group is compared. The zero value has every member compute a SHA-256.
type firstLook struct {
	quick, spares bool
	// differed means that a cheaper look has found states to differ, and could not be judged.
	differed bool
}

// planFor returns the query that has some hosts, and no others, hash their replicas. A host that is not known to heed
// plans may give only a SHA-256. So it is asked for both kinds of sum, and so is the first of the others, which can
// then be compared with everybody.
func (c *Client) planFor(hosts []afloat.HostID) url.Values {
	query, needsBridge := url.Values{}, slices.ContainsFunc(hosts, c.mayIgnorePlans)
	for _, id := range hosts {
		kind := "quick"
		if c.mayIgnorePlans(id) {
			kind = "both"
		} else if needsBridge {
			kind, needsBridge = "both", false
		}
		query.Add(kind, strconv.FormatUint(uint64(id), 10))
	}
	return query
}

func (c *Client) mayIgnorePlans(id afloat.HostID) bool {
	heeds, _ := c.heedsPlans.Load(id)
	return heeds != true
}

// mostPlanned bounds the hosts of a plan, and so its entry in the log.
const mostPlanned = 1024

// readPlan is the inverse of [Client.planFor]. planned is false if the query has no plan.
func readPlan(query url.Values) (plan status.ChecksumPlan, planned bool, err error) {
	for kind, hosts := range map[string]*[]afloat.HostID{"quick": &plan.Quick, "both": &plan.Both} {
		for _, text := range query[kind] {
			id, err := strconv.ParseUint(text, 10, 64)
			if *hosts = append(*hosts, afloat.HostID(id)); err != nil || len(*hosts) > mostPlanned {
				return plan, false, fmt.Errorf("%w: %s must name the ids of at most %d hosts", ErrRefused, kind, mostPlanned)
			}
		}
	}
	return plan, len(plan.Quick)+len(plan.Both) > 0, nil
}

// inHex returns "" for a sum that was not computed.
func inHex(sum []byte) string {
	if slices.Max(sum) == 0 {
		return ""
	}
	return hex.EncodeToString(sum)
}

// toOneKind sets each answer's Checksum so that two are equal exactly if the replicas hashed equal bytes. It reports false
// if the kinds of sum that were given do not show that for every pair. Answers that are errors are left alone.
func toOneKind(answers []markedChecksum) bool {
	var given []*markedChecksum
	var bridge *markedChecksum
	allSHA, allQuick := true, true
	for i := range answers {
		if a := &answers[i]; a.Error == "" {
			given, allSHA, allQuick = append(given, a), allSHA && a.Checksum != "", allQuick && a.Quick != ""
			if a.Checksum != "" && a.Quick != "" {
				bridge = a
			}
		}
	}
	if allSHA {
		return true
	}
	if !allQuick && (bridge == nil || slices.ContainsFunc(given, func(a *markedChecksum) bool { return a.Checksum != bridge.Checksum && a.Quick != bridge.Quick })) {
		return false
	}
	for _, a := range given {
		if allQuick {
			a.Checksum = a.Quick
		} else {
			a.Checksum = bridge.Checksum
		}
	}
	return true
}

// someDiffer reports whether two answers have different sums of one kind.
func someDiffer(answers []markedChecksum) bool {
	differ := func(a, b string) bool { return a != "" && b != "" && a != b }
	return slices.ContainsFunc(answers, func(a markedChecksum) bool {
		return slices.ContainsFunc(answers, func(b markedChecksum) bool { return differ(a.Checksum, b.Checksum) || differ(a.Quick, b.Quick) })
	})
}

// leastPeers is how many peers a replica on probation is compared with, if it has that many.
const leastPeers = 2

// spared returns the peers that need not hash for the subject's comparison, since others stand for them. That needs every
// peer to be a trusted voter of which nothing is in doubt. If they all run one build, any two stand for the rest. In a
// rollout, one of the old build stands for the others of that build. No peer on the new build is spared then, since each
// may have gone wrong on a command that only the old build has run elsewhere.
func (c *comparer) spared(lead *Replica) []afloat.HostID {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, peers := c.calm, except(lead.members(), c.subject)
	if s == nil || c.asksAll || len(peers) <= leastPeers || len(s.refereesOf(c.subject, lead.Group, lead.Voters).trusted) < len(peers) {
		return nil
	}
	if own := s.reports[c.subject]; own != nil && own.knowsOfDifferences() {
		return nil
	}
	builds, oldBuilds := map[string]bool{}, map[string]bool{}
	var old []afloat.HostID
	for _, id := range peers {
		r := s.reports[id]
		if c.silent[id] || r.withholds(lead.Group) || r.Teachers[lead.Group] != 0 || r.knowsOfDifferences() {
			return nil
		}
		if builds[r.identity()] = true; s.dir.Rollout != nil && !s.hasLeftStart(id) {
			old, oldBuilds[r.identity()] = append(old, id), true
		}
	}
	alike, needed := old, max(1, leastPeers-(len(peers)-len(old)))
	if len(builds) == 1 {
		alike, needed = peers, leastPeers
	} else if len(oldBuilds) != 1 {
		return nil
	}
	if c.mayIgnorePlans(lead.Leader) || slices.ContainsFunc(alike, c.mayIgnorePlans) {
		return nil // They would hash all the same.
	}
	turn := int(uint64(lead.Group) % uint64(len(alike))) // The peers take turns.
	return slices.Concat(alike[turn:], alike[:turn])[min(needed, len(alike)):]
}

func (r *Report) knowsOfDifferences() bool {
	return len(r.Diverged)+len(r.Findings.Differences)+len(r.Findings.Uncompared) > 0
}

// sufficesAlone reports whether a comparison of some number of replicas makes it needless to ask the others. They must all
// have answered and agreed, and what they say of themselves must bear out why the others were spared.
func (c *comparer) sufficesAlone(result *comparison, asked int) bool {
	peers := except(sortedKeys(result.builds), c.subject)
	if slices.ContainsFunc(peers, func(id afloat.HostID) bool { return result.isOld(id) && slices.Contains(result.returned, id) }) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.asksAll = true // Such a peer's state may be the new build's, in every group.
		return false
	}
	asSurveyed := !slices.ContainsFunc(peers, func(id afloat.HostID) bool {
		return result.builds[id] != c.calm.reports[id].identity() || slices.Contains(result.unpassed, id) || result.teachers[id] != 0
	})
	agree := result.varies || result.state.agreement == agreed && len(result.state.reference) == asked
	return asSurveyed && agree && result.results.agreement == agreed && result.participants == asked && !result.contested
}
