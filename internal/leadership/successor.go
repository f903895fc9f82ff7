package leadership

import (
	"cmp"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

// Record is the policy's state for one member, which a leader keeps until that member restarts. The zero value is a
// member without any history.
type Record struct {
	// failed ranks the members that led last or have failed to take over: the higher the value, the more recent the
	// failure. It is 0 for all other members.
	failed uint64
	// helpsUntil is the time until which this member counts as able to reach another member that is cut off from the
	// leader.
	helpsUntil time.Duration
	// stays means that the member has reported that it would keep the leadership, if it took over to reach a cut-off
	// member: see Report.WouldStay.
	stays bool
}

// LedLast ranks the previous leader behind the other possible successors, since the fault that deposed it may recur.
func (r *Record) LedLast() { r.failed = 1 }

// successor returns the best voter that could take over and has a better fitness than limit, or nil. A voter that has
// failed to take over ranks behind those that have not been tried.
func (v *View) successor(limit Fitness) (best *Member) {
	behind := func(m *Member) uint64 { return min(1, v.Commit-min(v.Commit, m.Synced)) }
	for i := range v.Members {
		m := &v.Members[(v.FirstInRank+i)%len(v.Members)]
		if !m.MaySucceed || m.Fitness >= limit {
			continue
		}
		if best == nil || cmp.Or(
			cmp.Compare(m.Record.failed, best.Record.failed),
			cmp.Compare(m.Fitness, best.Fitness),
			cmp.Compare(behind(m), behind(best)),
		) < 0 {
			best = m
		}
	}
	return best
}

// Heir returns the voter that a leader should tell to campaign as it resigns or stops, or 0 if there is none.
func (v *View) Heir() backend.HostID {
	if m := cmp.Or(v.successor(Stalled), v.successor(Draining+1)); m != nil {
		return m.Host
	}
	return 0
}

// trustedHeir returns the voter in whose favour a leader should resign because its own state is not trusted yet
// (Probation), or 0. Such a leader sends no snapshots, so it can commit nothing while its quorum needs one, and a
// transfer waits for a commit. A voter that has the leader's whole log can win the election, and send that snapshot.
func (p *Policy) trustedHeir(v *View) backend.HostID {
	if !v.Beat || v.Fitness != Probation || v.Commit >= v.Last || !p.clock.Elapsed(ticks.Timeout, v.CommittedAt) {
		return 0
	}
	for i := range v.Members {
		if m := &v.Members[i]; !m.Self && m.Role == backend.Voter && m.Answers && m.Fitness < Damaged && m.Synced == v.Last {
			return m.Host
		}
	}
	return 0
}

// laterVouching returns a voter that could take over, and whose disk an operator declared current (vouched for) after
// this leader's election, or nil. A Rejoin entry, which readmits a member, may wait for ever for a voter that answers
// but syncs nothing. The vouched voter counts towards committing that entry only once it has been elected itself, in a
// term far ahead of the present one.
func (v *View) laterVouching() *Member {
	for i := range v.Members {
		if m := &v.Members[i]; m.VouchedLater && m.MaySucceed && m.Fitness <= v.Fitness {
			return m
		}
	}
	return nil
}

// transferTo returns a Transfer, or Stay if next is nil or the leader has yet to commit an entry of its own term.
func (v *View) transferTo(next *Member, reason Reason, terms Terms) Verdict {
	if next == nil || v.Commit < v.TermStart {
		return Verdict{}
	}
	return Verdict{Action: Transfer, Reason: reason, To: next.Host, Terms: terms}
}

// JudgeRequest decides on a request to transfer the leadership to the voter to, or to the best voter if to is 0. No
// transfer may be under way.
//
// A named voter must be as well placed to lead as this host, and reach as many members. Otherwise a fleet would keep
// returning the leadership to its preferred host, and the other rules would keep taking it away.
func (p *Policy) JudgeRequest(v *View, to backend.HostID) Verdict {
	if to == 0 {
		return v.transferTo(v.successor(Draining), Requested, Terms{})
	}
	for i := range v.Members {
		if m := &v.Members[i]; m.Host == to && m.MaySucceed && m.Fitness <= v.HostFitness {
			return v.transferTo(m, Requested, Terms{Contacts: AsMany})
		}
	}
	return Verdict{}
}

// TransferFailed tells the policy that a leader has given up a transfer. attempt is the transfer's number within the
// term, and successor is nil if the target is no longer a member. The next transfer then waits, twice as long after
// each failure. A transfer that required the successor to reach more than just a quorum causes no wait, since it can
// fail repeatedly, and must not delay a transfer that is needed.
func (p *Policy) TransferFailed(g *Group, successor *Record, terms Terms, attempt uint64) {
	if successor != nil {
		successor.failed = 1 + attempt
	}
	if g.backOffUntil = p.clock.Now; terms.Contacts == AnyQuorum {
		g.backOffUntil = p.clock.In(ticks.Beat << min(attempt-1, 5))
	}
}

// Survey is what a successor has found out about its network paths while it prepared to take over. A count is 0 if the
// leader did not ask for it.
type Survey struct {
	// Contacts is how many members have answered over paths that are not suspected of failing, the successor included.
	Contacts uint64
	// QuickPaths is how many members the successor reaches over network paths that meet the leader's throughput goal,
	// itself included. It is 0 unless they are a majority.
	QuickPaths uint64
}

// Survey runs on a successor, and takes the measurements that its leader's Terms ask for. It sends probes, so a later
// call may find more.
func (p *Policy) Survey(v *View, countContacts bool, quickBytes int) (s Survey) {
	if countContacts {
		s.Contacts = p.rehearsedContacts(v)
	}
	if quickBytes > 0 {
		s.QuickPaths = p.rehearsedQuickPaths(v, min(quickBytes, mostQuickBytes))
	}
	return s
}

// Approves reports whether what a successor has found out about its network paths meets the conditions of the transfer
// that is under way. A successor that has not counted the members that it reaches need not reach any minimum.
func (p *Policy) Approves(v *View, s Survey) bool {
	enough := s.Contacts == 0 || s.Contacts >= p.contactsNeeded(v)
	return enough && (v.Terms.Contacts != MoreQuick || p.isOutdone(v, s.QuickPaths))
}
