package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/ticks"
)

const timeout, beat = time.Second, time.Second / 10

// scene is host 1's policy, and its view of a group of three healthy voters, which it leads.
type scene struct {
	*Policy
	View
	clock  ticks.Clock
	shared [4]uint64
	// probes are those that were sent, and the hosts in returning send theirs back at once.
	probes    []Probe
	returning []backend.HostID
	// eachBeat, unless nil, runs before each verdict.
	eachBeat func()
}

func newScene() *scene {
	s := &scene{clock: ticks.Clock{Now: time.Hour, ElectionTimeout: timeout}}
	s.Policy = New(1, &s.clock, s)
	s.View = View{Group: &Group{}, Replica: &Replica{}, Voters: s, Votes: true, TermStart: 1}
	for host := range backend.HostID(3) {
		s.Members = append(s.Members, Member{
			Host: host + 1, Self: host == 0, Role: backend.Voter, Record: &Record{},
			Answers: true, InStep: true, MaySucceed: host != 0, AnsweredRehearsal: true, HeardAt: s.clock.Now,
		})
	}
	s.Elected(s.Group, 0)
	s.advance(10, 1, 2, 3)
	return s
}

func (s *scene) SendProbe(p Probe)                  { s.probes = append(s.probes, p) }
func (s *scene) SendEcho(Echo)                      {}
func (s *scene) IsQuorum(set Set) bool              { return s.IsMajority(set) }
func (s *scene) IsMajority(set Set) bool            { return int(set.count()) > len(s.Members)/2 }
func (s *scene) member(host backend.HostID) *Member { return &s.Members[host-1] }

// advance commits entries up to an index, and has some hosts sync and apply them.
func (s *scene) advance(index uint64, hosts ...backend.HostID) {
	s.Last, s.Commit, s.Settled, s.CommittedAt = index, index, s.Commit, s.clock.Now
	for _, host := range hosts {
		s.member(host).Synced, s.member(host).Applied = index, index
	}
	s.Synced, s.Applied = s.member(1).Synced, s.member(1).Applied
}

// run lets beats go by, up to a limit, until the verdict is not to stay. It returns the last verdict, and when that came.
func (s *scene) run(limit time.Duration) (v Verdict, after time.Duration) {
	for after < limit && v.Action == Stay {
		after += beat
		s.clock.Now += beat
		s.Policy.Beat(func(host backend.HostID, n uint64) uint64 { s.shared[host] += n; return s.shared[host] })
		if s.eachBeat != nil {
			s.eachBeat()
		}
		s.View.Beat, s.JustSettled = true, s.clock.Now%(timeout/2) == 0
		v = s.Judge(&s.View)
		s.returnProbes()
	}
	return v, after
}

func (s *scene) returnProbes() {
	for ; len(s.probes) > 0; s.probes = s.probes[1:] {
		if p := s.probes[0]; slices.Contains(s.returning, p.To) {
			s.ProbeReturned(p.To, p.Timing)
		}
	}
}

// stick leaves the leader with an entry that only it has, and whose write has timed out.
func (s *scene) stick() {
	s.Last++
	s.Synced, s.member(1).Synced = s.Last, s.Last
	s.WriteGivenUp(s.Group)
}

// stallInCopy has the leader's disk stall, as it has once done for four timeouts. Hosts 1 and 2 are copying.
func (s *scene) stallInCopy(third Fitness) {
	s.SetCopying(true)
	s.SetLeaving(true)
	s.NoteSlowSync(4 * timeout)
	s.HostFitness, s.Fitness, s.member(2).Fitness, s.member(3).Fitness = Stalled, Stalled, Copying, third
	s.advance(20, 2, 3)
}

func (s *scene) strain() { s.eachBeat = func() { s.Strained(s.Group, 1) } }

// cutOff has host 2 say that it reaches host 3, which the leader does not hear.
func (s *scene) cutOff(wouldStay bool) {
	s.member(3).Answers, s.member(3).MaySucceed = false, false
	s.NoteHelper(s.member(2).Record, Report{PartitionedHost: 3, WouldStay: wouldStay}, false, false)
}

func transfer(to backend.HostID, reason Reason, terms ...Terms) Verdict {
	return Verdict{Action: Transfer, Reason: reason, To: to, Terms: append(terms, Terms{})[0]}
}

func TestVerdictsOnALeader(t *testing.T) {
	for name, c := range map[string]struct {
		given func(*scene)
		want  Verdict
		after time.Duration // unless the verdict is to stay
	}{
		"all is well":                       {given: func(*scene) {}},
		"its host is slow, but not leaving": {given: func(s *scene) { s.HostFitness, s.Fitness = Stalled, Stalled }},
		"its host is leaving": {
			func(s *scene) { s.SetLeaving(true); s.Fitness = Draining }, transfer(2, Unfit), beat},
		"its host is leaving, and host 3 is first in rank": {
			func(s *scene) { s.SetLeaving(true); s.Fitness, s.FirstInRank = Draining, 2 }, transfer(3, Unfit), beat},
		"its host is leaving, and the first in rank is less fit": {
			func(s *scene) { s.SetLeaving(true); s.Fitness, s.member(2).Fitness = Draining, Copying }, transfer(3, Unfit), beat},
		"its host is leaving, and the first in rank led last": {
			func(s *scene) { s.SetLeaving(true); s.Fitness = Draining; s.member(2).Record.LedLast() }, transfer(3, Unfit), beat},
		"its host is leaving, and the first in rank is behind": {
			func(s *scene) { s.SetLeaving(true); s.Fitness = Draining; s.advance(11, 1, 3) }, transfer(3, Unfit), beat},
		"its host is leaving, and no voter is fitter": {given: func(s *scene) {
			s.SetLeaving(true)
			s.Fitness, s.member(2).Fitness, s.member(3).Fitness = Copying, Copying, Full
		}},
		"its host copies and has stalled once, and the others copy too": {given: func(s *scene) {
			s.SetLeaving(true)
			s.Fitness, s.member(2).Fitness, s.member(3).Fitness = Stalled, Copying, Copying
		}},
		"its host copies": {
			func(s *scene) { s.SetLeaving(true); s.Fitness = Copying }, transfer(2, Unfit, Terms{Contacts: AsMany}), beat},
		"its host is leaving, but it has not committed in its term": {given: func(s *scene) { s.SetLeaving(true); s.Fitness, s.TermStart = Draining, 11 }},
		"its host is leaving, and a third transfer has just failed": {func(s *scene) {
			s.SetLeaving(true)
			s.Fitness = Draining
			s.TransferFailed(s.Group, s.member(2).Record, Terms{}, 3)
		}, transfer(3, Unfit), 4 * beat},
		"it is damaged": {func(s *scene) { s.Fitness = Damaged }, transfer(2, Unfit), beat},
		"it is damaged, and a transfer is under way": {given: func(s *scene) { s.Fitness, s.Successor = Damaged, 3 }},
		"it is damaged, and a transfer with terms is under way": {
			func(s *scene) { s.Fitness, s.Successor, s.Terms.Contacts = Damaged, 3, AsMany }, transfer(3, Urgent), beat},
		"it was removed, and the others are about to stop": {func(s *scene) {
			s.Votes, s.Removed, s.member(2).Fitness, s.member(3).Fitness = false, true, Draining, Draining
		}, transfer(2, Removed), beat},
		"its removal is not yet committed": {given: func(s *scene) { s.Votes = false }},
		"it is behind its followers":       {func(s *scene) { s.advance(20, 2, 3) }, transfer(2, Lags), beat + timeout/2},
		"it is behind, and every disk is slow": {func(s *scene) {
			s.advance(20, 2, 3)
			s.HostFitness, s.member(2).Fitness, s.member(3).Fitness = Stalled, Stalled, Stalled
		}, transfer(2, Lags), beat + timeout*3/2},
		"it is behind in a usual stall, and all copy": {func(s *scene) { s.stallInCopy(Copying) }, transfer(2, Lags), beat + 8*timeout},
		"it is behind in a usual stall, and a transfer with stricter terms is under way": {
			func(s *scene) { s.stallInCopy(Fit); s.Successor, s.Terms.Contacts = 3, MoreQuick }, transfer(3, Urgent, Terms{Contacts: AsMany}), beat + timeout/2},
		"it is behind in a usual stall, and a voter is fit": {
			func(s *scene) { s.stallInCopy(Fit) }, transfer(3, Unfit, Terms{Contacts: AsMany}), beat},
		"it is always one beat behind": {given: func(s *scene) {
			s.eachBeat = func() { s.advance(s.Last, 1); s.advance(s.Last+1, 2, 3) }
		}},
		"a Rejoin waits, and a voter was vouched for later": {
			func(s *scene) { s.RejoinOverdue, s.member(3).VouchedLater = true, true }, transfer(3, RejoinWaits), beat},
		"a follower reaches a member that it does not": {
			func(s *scene) { s.cutOff(false) }, transfer(2, PartialPartition, Terms{Contacts: More}), beat},
		"that follower is less fit, and would pass the leadership back": {given: func(s *scene) { s.cutOff(false); s.member(2).Fitness = Copying }},
		"that follower is less fit, but would stay": {
			func(s *scene) { s.cutOff(true); s.member(2).Fitness = Copying }, transfer(2, PartialPartition, Terms{Contacts: More}), beat},
		"a follower reaches a member whose path fails under overload": {given: func(s *scene) {
			s.PathFailing(3)
			s.NoteHelper(s.member(2).Record, Report{PartitionedHost: 3}, true, true)
		}},
		"writes fail, and its links carry nothing": {(*scene).stick, Verdict{Action: Resign, Reason: WritesFail, To: 2}, 2 * timeout},
		"writes fail, and wait for its own disk":   {given: func(s *scene) { s.stick(); s.member(1).Synced, s.member(3).InStep = s.Commit, false }},
		"writes fail, and its links carry other groups' entries": {given: func(s *scene) {
			s.stick()
			s.eachBeat = func() { s.NoteAcknowledgement(2); s.NoteAcknowledgement(3) }
		}},
		"writes are refused, and its paths are quick": {given: func(s *scene) { s.strain(); s.returning = []backend.HostID{2, 3} }},
		"writes are refused, and a path is slow": {
			func(s *scene) { s.strain(); s.returning = []backend.HostID{2} },
			transfer(2, SlowPaths, Terms{Contacts: MoreQuick, QuickBytes: leastQuickBytes}), 4 * beat},
		"writes are refused, and its shard is too busy to time a path": {given: func(s *scene) {
			s.eachBeat = func() { s.Strained(s.Group, 1); s.NoteLateRound(beat) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			c.given(s)
			if got, after := s.run(10 * timeout); got != c.want || got.Action != Stay && after != c.after {
				t.Errorf("the verdict is %+v after %v, want %+v after %v", got, after, c.want, c.after)
			}
		})
	}
}

func TestVerdictsOfAFollower(t *testing.T) {
	for name, c := range map[string]struct {
		eachBeat func(*scene)
		want     Reason
		after    time.Duration
	}{
		"the leader hears it":                        {eachBeat: func(s *scene) { s.NoteHeartbeat(s.Group, false) }},
		"the path to the leader fails":               {func(s *scene) { s.LeaderPathFailing(s.Group) }, PathFails, 0},
		"the leader says that it does not hear it":   {func(s *scene) { s.NoteHeartbeat(s.Group, true) }, RepliesLost, timeout / 2},
		"the leader says so only now and then":       {eachBeat: func(s *scene) { s.NoteHeartbeat(s.Group, s.clock.Now%(4*beat) != 0) }},
		"the leader asks again, and commits nothing": {func(s *scene) { s.LeaderAsksAgain(s.Group) }, AcknowledgementsLost, timeout},
		"the leader asks again, and commits":         {eachBeat: func(s *scene) { s.LeaderAsksAgain(s.Group); s.LeaderKeepsUp(s.Group) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			began := s.clock.Now
			for c.eachBeat(s); s.JudgeLeader(s.Group).Action == Stay && s.clock.Now < began+10*timeout; c.eachBeat(s) {
				s.clock.Now += beat
			}
			got, after := s.JudgeLeader(s.Group), s.clock.Now-began
			if got.Reason != c.want || (got.Action == Distrust) != (c.want != NoReason) || got.Action == Distrust && after != c.after {
				t.Errorf("the verdict is %+v after %v, want %q after %v", got, after, c.want, c.after)
			}
			if s.clock.Now += timeout; s.JudgeLeader(s.Group).Action != Stay {
				t.Error("the distrust has outlasted its cause by a timeout")
			}
		})
	}
}

func TestVerdictsOnARequestedTransfer(t *testing.T) {
	s := newScene()
	s.member(2).Fitness = Copying
	for to, want := range map[backend.HostID]Verdict{
		0: transfer(3, Requested), 1: {}, 2: {}, 3: transfer(3, Requested, Terms{Contacts: AsMany}), 4: {},
	} {
		if got := s.JudgeRequest(&s.View, to); got != want {
			t.Errorf("a transfer to %d gets %+v, want %+v", to, got, want)
		}
	}
}

// The leader is in contact with two of the three members, and has found no path slow.
func TestASuccessorIsHeldToTheTerms(t *testing.T) {
	for _, c := range []struct {
		rule   ContactRule
		survey Survey
		want   bool
	}{
		{AnyQuorum, Survey{}, true},
		{AsMany, Survey{Contacts: 1}, false},
		{AsMany, Survey{Contacts: 2}, true},
		{More, Survey{Contacts: 2}, false},
		{More, Survey{Contacts: 3}, true},
		{MoreQuick, Survey{Contacts: 3, QuickPaths: 2}, false},
		{MoreQuick, Survey{Contacts: 3, QuickPaths: 3}, true},
	} {
		s := newScene()
		s.PathFailing(3)
		if s.Successor, s.Terms.Contacts = 2, c.rule; s.Approves(&s.View, c.survey) != c.want {
			t.Errorf("under rule %d, the approval of %+v is not %v", c.rule, c.survey, c.want)
		}
	}
}

func TestAHostThatHasResignedIsBlamedUntilEachPathProvesQuick(t *testing.T) {
	s := newScene()
	s.stick()
	s.run(10 * timeout)
	*s.Group = Group{}
	for _, quick := range []backend.HostID{2, 3} {
		if !s.Blamed() {
			t.Fatalf("the blame has ended before the path to host %d has proved quick", quick)
		}
		s.returning = append(s.returning, quick)
		s.run(40 * timeout)
	}
	if s.Blamed() {
		t.Error("the blame has outlasted its cause")
	}
}

func TestAFollowerReportsAPartiallyPartitionedMemberOnlyOnceItReachesIt(t *testing.T) {
	for _, returning := range [][]backend.HostID{nil, {3}} {
		s := newScene()
		s.returning, s.eachBeat = returning, func() { s.NotePartitioned(s.Group, Origin{}, 3) }
		if s.run(2 * timeout); s.Report(s.Group) != (Report{}) {
			t.Errorf("it reports %+v too early", s.Report(s.Group))
		}
		if s.run(2 * timeout); (s.Report(s.Group) == Report{PartitionedHost: 3, WouldStay: true}) != (returning != nil) {
			t.Errorf("with probes back from %v, it reports %+v", returning, s.Report(s.Group))
		}
	}
}

func TestAVerdictAllocatesNothing(t *testing.T) {
	s := newScene()
	s.stick()
	s.Strained(s.Group, 1)
	s.SetLeaving(true)
	s.member(2).InStep, s.member(3).InStep = false, false // So it weighs a resignation on each beat, and stays.
	s.run(3 * timeout)
	if n := testing.AllocsPerRun(100, func() { s.Judge(&s.View) }); n != 0 {
		t.Errorf("a verdict allocates %v times", n)
	}
}
