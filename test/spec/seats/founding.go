package main

import (
	"math"
	"slices"
)

// This file models founding, up to the commit of index 2. From there on the model of seats applies.
//
// Host 0 proposes. Each call of Create, and each fresh start within one, is an attempt, and may found an
// incarnation. An attempt's requests stay deliverable for ever, and one answer at a time may be late.
// An incarnation counts as committed as soon as a majority of the founders has held index 2 while
// proven, whether or not a leader hears of it.
//
// A campaign is one step, in which any blank replicas vote. Only those keep a term: a replica with index 2 votes for anyone.
// A leader's entry stays deliverable for ever, to any replica whose term is not higher. While the
// leader's disk is there it could win a higher term, so until then its entry is taken in any term.
// So within bounds that lose no disk, campaigns are not counted, and leave the voters' terms alone.

const (
	maxDisks, maxAttempts = 8, 7

	past = 0x80 // marks a boot that has ended

	firstFence = 2 // the term after the proposer's
)

// foundingRule selects a variant of the rule for a bootstrap. The zero value is Afloat's rule, and each field breaks
// one clause of it.
type foundingRule struct {
	noToken          bool // an attempt believes the answers to another
	noFence          bool // a replica that says blank stays in its term
	fenceStays       bool // the fence is always term 2
	hidesVote        bool // a blank replica shows its term even if it has voted in that
	keepsAnswers     bool // one round is enough to delete blank replicas
	ignoresTerms     bool // two rounds are equal if they have the same blank boots
	ignoresBoots     bool // a second round is enough if every blank replica shows its fence
	firstBlank       bool // a new round begins with the first word of each blank replica, and at no other time
	keepsBoot        bool // a disk without a replica offers the same boot to every attempt
	countsUnaccepted bool // a round may be the first of two though some founder has answered from a disk that is not accepted
	deleteAtOnce     bool // blank replicas are deleted before all have answered
	deleteUnaccepted bool // blank replicas are deleted though some founder has answered from a disk that is not accepted
	unopenedIfBlank  bool // a proposer takes any blank replica of its own for one that it has proposed, and never given an entry
	deleteUnchecked  bool // a replica obeys that order even if it is no longer blank
	anyBoot          bool // any boot of a founder may take its first seat
	majorityShown    bool // index 2 is appended once a majority is proven
	blankCampaigns   bool // a blank replica campaigns
	electsUnaccepted bool // blank replicas elect a disk that is not accepted, though index 2 is not committed
	staleTakesEntry  bool // a stale replica takes index 2 before that is committed
	yieldsToAnyone   bool // a proven blank replica deletes itself for any leader of another incarnation
	ignoresTickets   bool // blank replicas are deleted though a majority of their founders may have committed
	neverYields      bool // no replica deletes itself for such a leader
}

// foundingModel is a rule, and the bounds within which it is tried.
type foundingModel struct {
	foundingRule
	founders, attempts, crashes, newDisks uint8
	campaigns                             uint8
	late                                  bool // an answer may be late
	oldDisksRun                           bool // a replaced disk may return at any time, even beside its successor
	unaccepted                            bool // nobody accepts the new disks: they lie beneath volumes that are missing
	alone                                 bool // but a host runs on one disk at a time
	accepts                               bool // until an operator accepts one that is empty, since the host's other disks are lost
	synced                                bool // the proposer syncs index 2 before it sends that, as Afloat does; earlier builds do not
	neverServed                           bool // the caller says that no incarnation has committed
	heal, always                          bool // see foundingModel.check
}

// replica is a disk's replica of the group, and is zero if the disk has none. It is blank until it has the entry at
// index 2.
type replica struct {
	incarnation uint8 // the number of the attempt that founded it, plus 1
	proven      bool
	term        uint8
	voted       bool // in that term
	full        bool // it has index 2
	elected     bool // it has won a term after the first
	proposed    bool // the process that runs has proposed it; only if some disks are not accepted
}

// enter moves a blank replica to a term, unless it is there or beyond.
func (r *replica) enter(term uint8) {
	if !r.full && r.term < term {
		r.term, r.voted = term, false
	}
}

// fill gives a replica index 2. Its term no longer matters.
func (r *replica) fill() { r.full, r.term, r.voted = true, 0, false }

type disk struct {
	host     uint8
	boot     uint8 // of its replica, or of the next one: the disk's number plus 1 (see renew)
	gone     bool
	accepted bool
	replica
}

// What a founder answers.
const (
	silent = iota
	absent
	blank
	exists
)

// answer names the boot of a blank replica, or the one that the next replica will have.
type answer struct {
	says uint8
	sighting
	accepted bool
	unopened bool  // it has a blank replica of the attempt's unopened incarnation
	ticket   uint8 // the incarnation of a blank replica that is proven, or 0
	unseated uint8 // the incarnation whose seat it has just taken back unused, or 0; only if the model is synced
}

// sighting is what a round records of a blank replica.
type sighting struct{ boot, term uint8 }

type attempt struct {
	disk     uint8
	running  bool
	unopened uint8              // the incarnation that its process has proposed and given no entry, or 0
	fence    uint8              // the term that its question has a blank replica enter
	answers  [maxHosts]answer   // of this round
	blanks   [maxHosts]sighting // of the last complete round
	unserved set                // the incarnations that it has found to have committed nothing
	unseated [maxHosts]uint8    // what any answer so far has said of that
	doomed   [maxHosts]uint8    // the boots that it has told to delete themselves

	// The incarnation.
	founded  bool
	seats    [maxHosts]uint8 // the boots that the first snapshot names
	shown    set             // the founders that have shown themselves proven
	appended bool            // index 2 exists
	led      uint8           // the highest term after the first that has had a leader, or 0
	ledTerms termSet         // all such terms
	holders  set             // the founders that have held index 2 while proven
}

// termSet has a bit for each term. Terms that are 64 apart share one, which only allows more steps.
type termSet [8]uint8

func (ts *termSet) add(term uint8)      { ts[term/8%8] |= 1 << (term % 8) }
func (ts *termSet) has(term uint8) bool { return ts[term/8%8]&(1<<(term%8)) != 0 }

// nextLedTerm returns the first term after the given one that has had a leader, or 0.
func (a *attempt) nextLedTerm(term uint8) uint8 {
	for term < a.led {
		if term++; a.ledTerms.has(term) {
			return term
		}
	}
	return 0
}

// founding is the whole state.
type founding struct {
	nDisks, nAttempts, crashes, campaigns uint8
	overlooked                            bool // see overlooks
	disks                                 [maxDisks]disk
	attempts                              [maxAttempts]attempt
	late                                  struct {
		answer
		attempt, host uint8
	}
}

// The kinds of step. Each acts on attempt k and disk d.
const (
	create  = iota // d begins an attempt
	ask            // d answers the question
	askLate        // the same, and the answer is held back
	deliver        // the late answer arrives
	erase          // d is told to delete its blank replica
	invite         // d is invited, is sent the first snapshot, and replies
	take           // d syncs index 2
	elect          // d campaigns, and wins if the voters are enough
	follow         // d enters the next term that has had a leader
	crash          // d restarts
	replace        // d's host starts on a new disk
	admit          // d is accepted, and its host's other disks are lost
	nSteps
)

type step struct {
	kind, k, d uint8
	term       uint8 // of a campaign
	voters     set   // the disks whose blank replicas vote in it
}

func (m *foundingModel) everyone() set { return only(m.founders) - 1 }

func (m *foundingModel) committed(a *attempt) bool { return a.holders.majorityOf(m.everyone()) }

func (m *foundingModel) losesDisks() bool { return m.newDisks > 0 && (!m.oldDisksRun || m.accepts) }

func (m *foundingModel) start() (s founding) {
	for h := range m.founders {
		s.addDisk(h, true)
	}
	return s
}

func (s *founding) addDisk(host uint8, accepted bool) {
	s.disks[s.nDisks] = disk{host: host, boot: 1 + s.nDisks, accepted: accepted}
	s.nDisks++
}

// reboot gives a disk's replica a new boot, and ends the attempt that runs there, which is only in memory.
func (s *founding) reboot(d uint8) {
	s.renew(&s.disks[d])
	s.disks[d].proposed = false
	s.abandon(d)
}

func (s *founding) abandon(d uint8) {
	for k := range s.nAttempts {
		if a := &s.attempts[k]; a.disk == d {
			a.running, a.answers, a.blanks, a.shown, a.unserved = false, [maxHosts]answer{}, [maxHosts]sighting{}, 0, 0
			a.unseated, a.unopened = [maxHosts]uint8{}, 0
		}
	}
}

func (s *founding) lose(d uint8) {
	s.disks[d] = disk{host: s.disks[d].host, gone: true}
	s.abandon(d)
}

func (s *founding) delete(t *disk) {
	t.replica = replica{}
	s.renew(t)
}

// renew gives a disk a new boot. To keep the model finite it marks the old one as past, wherever that is named.
func (s *founding) renew(t *disk) {
	retire := func(named *uint8, as uint8) {
		if *named == t.boot {
			*named = as
		}
	}
	retire(&s.late.boot, t.boot|past)
	for k := range s.nAttempts {
		a := &s.attempts[k]
		retire(&a.answers[t.host].boot, t.boot|past)
		retire(&a.blanks[t.host].boot, t.boot|past)
		retire(&a.doomed[t.host], 0)
		retire(&a.seats[t.host], 0)
	}
}

// try takes a step if it can be taken, and reports whether that changed anything.
func (m *foundingModel) try(s *founding, x step) bool {
	a, t := &s.attempts[x.k], &s.disks[x.d]
	if x.d >= s.nDisks || t.gone {
		return false
	}
	before := *s
	for d := range s.nDisks {
		if m.alone && x.kind != deliver && d != x.d && s.disks[d].host == t.host && !s.disks[d].gone {
			s.reboot(d)
		}
	}
	reaches := t.host != 0 || (a.running && a.disk == x.d) // a host sends nothing to itself
	switch {
	case x.kind == create && t.host == 0 && s.nAttempts < m.attempts:
		s.abandon(x.d)
		s.attempts[s.nAttempts] = attempt{disk: x.d, running: true, fence: firstFence}
		if t.proposed && !s.attempts[t.incarnation-1].appended || m.unopenedIfBlank && !t.full {
			s.attempts[s.nAttempts].unopened = t.incarnation
		}
		s.nAttempts++
	case x.kind == crash && s.crashes < m.crashes:
		s.crashes++
		s.reboot(x.d)
	case x.kind == replace && s.nDisks < m.founders+m.newDisks:
		if s.addDisk(t.host, !m.unaccepted); !m.oldDisksRun {
			s.lose(x.d)
		}
	case x.kind == admit && m.accepts && !t.accepted && t.incarnation == 0:
		for d := range s.nDisks {
			if d != x.d && s.disks[d].host == t.host {
				s.lose(d)
			}
		}
		t.accepted = true
	case x.k >= s.nAttempts:
	case x.kind == ask && reaches:
		m.hear(s, x.k, t.host, m.answer(s, x.k, t))
	case x.kind == askLate && m.late && t.host != 0 && (a.running || m.noToken):
		s.late.answer, s.late.attempt, s.late.host = m.answer(s, x.k, t), x.k, t.host
	case x.kind == deliver && s.late.says != silent && (s.late.attempt == x.k || m.noToken):
		m.hear(s, x.k, s.late.host, s.late.answer)
	case x.kind == erase && reaches && t.boot == a.doomed[t.host] && (!t.full || m.deleteUnchecked):
		s.delete(t)
	case x.kind == invite && a.founded && (t.host != 0 || a.led != 0):
		m.invite(s, x.k, t)
	case t.incarnation != x.k+1:
	case x.kind == take && x.d != a.disk && !a.holders.has(0) && a.led == 0 && m.synced:
	case x.kind == take && a.appended && (t.term <= a.led || (reaches && t.term == 1) || s.hasLeader(x.k)):
		if t.proven {
			a.holders |= only(t.host)
		}
		// A stale replica takes no entry of a founding that may yet fail: it would answer "exists" for ever.
		if t.proven || m.committed(a) || m.staleTakesEntry {
			t.fill()
		}
	case x.kind == follow && m.losesDisks():
		t.enter(a.nextLedTerm(t.term))
	case x.kind == elect && !t.accepted && a.led == 0 && !m.committed(a) && !m.electsUnaccepted:
	case x.kind == elect && m.mayCampaign(s, x.k, x.d):
		m.campaign(s, x)
	}
	return *s != before
}

// mayCampaign takes a blank replica to have heard the leader of its term, if that term has had one.
func (m *foundingModel) mayCampaign(s *founding, k, d uint8) bool {
	a, t := &s.attempts[k], &s.disks[d]
	heardLeader := a.led != 0 && (a.ledTerms.has(t.term) || !m.losesDisks())
	return t.incarnation == k+1 && t.proven && (t.full || m.blankCampaigns || heardLeader) && s.campaigns < m.campaigns
}

// electorate returns the disks whose blank replicas could vote in incarnation k, and the highest term that it has reached.
func (s *founding) electorate(k uint8) (disks set, term uint8) {
	term = max(1, s.attempts[k].led)
	for d, t := range s.disks[:s.nDisks] {
		if t.incarnation == k+1 && t.proven && !t.full {
			disks, term = disks|only(uint8(d)), max(term, t.term)
		}
	}
	return disks, term
}

// campaign has each of the step's voters vote if it may. The candidate wins if they, and the replicas with index 2, are a majority.
func (m *foundingModel) campaign(s *founding, x step) {
	a, t := &s.attempts[x.k], &s.disks[x.d]
	votes := only(t.host)
	for d := range s.nDisks {
		switch v := &s.disks[d]; {
		case v.incarnation != x.k+1 || !v.proven:
		case v.full || !m.losesDisks():
			votes |= only(v.host)
		case x.voters.has(d):
			if v.enter(x.term); v.term == x.term && !v.voted {
				v.voted, votes = true, votes|only(v.host)
			}
		}
	}
	if m.losesDisks() {
		s.campaigns++
	} else {
		x.term = math.MaxUint8
	}
	if votes.majorityOf(m.everyone()) {
		a.led, a.appended, t.elected = max(a.led, x.term), true, m.losesDisks()
		a.ledTerms.add(x.term)
		t.fill()
	}
}

// hasLeader reports whether a disk that has won a term of incarnation k is still there.
func (s *founding) hasLeader(k uint8) bool {
	return slices.ContainsFunc(s.disks[:s.nDisks], func(t disk) bool { return t.incarnation == k+1 && t.elected })
}

// answer has a blank replica first enter the attempt's fence. It shows the first term in which it could still vote.
// A disk without a replica takes back the boot that it has offered to any attempt but k.
func (m *foundingModel) answer(s *founding, k uint8, t *disk) answer {
	switch {
	case t.incarnation == 0:
		unseated := uint8(1 + slices.IndexFunc(s.attempts[:k], func(a attempt) bool { return m.synced && a.seats[t.host] == t.boot }))
		if own, late := s.attempts[k], s.late; !m.keepsBoot {
			s.renew(t)
			if s.attempts[k] = own; late.attempt == k {
				s.late = late
			}
		}
		return answer{absent, sighting{boot: t.boot}, t.accepted, false, 0, unseated}
	case t.full:
		return answer{exists, sighting{boot: t.boot}, t.accepted, false, 0, 0}
	}
	if !m.noFence {
		t.enter(s.attempts[k].fence)
	}
	return answer{blank, sighting{t.boot, t.term + bit(t.voted && !m.hidesVote)}, t.accepted, t.incarnation == s.attempts[k].unopened, t.incarnation * bit(t.proven), 0}
}

// hear has an attempt act on an answer. After two equal rounds it deletes the blank replicas, and once all are absent it founds.
func (m *foundingModel) hear(s *founding, k, host uint8, said answer) {
	a := &s.attempts[k]
	if !a.running || a.founded {
		return
	} else if said.says == exists {
		s.abandon(a.disk)
		return
	} else if said.says == blank && said.boot != a.blanks[host].boot && m.firstBlank {
		a.blanks[host].boot = said.boot
		m.startRound(s, k)
		return
	}
	a.unseated[host], said.unseated = max(a.unseated[host], said.unseated), 0
	a.answers[host] = said
	var answered, blanks, accepted, unopened set
	var round [maxHosts]sighting
	for h := range m.founders {
		if a.answers[h].says != silent {
			answered |= only(h)
		}
		if a.answers[h].accepted {
			accepted |= only(h)
		}
		if a.answers[h].unopened {
			unopened |= only(h)
		}
		if a.answers[h].says == blank {
			blanks, round[h] = blanks|only(h), a.answers[h].sighting
		}
	}
	enough := answered == m.everyone()
	switch {
	case enough && accepted != answered && blanks != 0 && blanks == unopened: // no disk has an entry of theirs, so one round is enough
	case !enough && !m.deleteAtOnce, enough && !accepted.majorityOf(answered):
		return
	case blanks != 0 && accepted != answered && !m.deleteUnaccepted && (!m.countsUnaccepted || m.settles(a, round)):
		return // the missing volume may have index 2
	case blanks != 0 && enough && !m.settles(a, round):
		// A leader whose disk is lost was dead when this round ended, and the next will hear from one of its voters.
		// The same goes for another process with this host's id, which may have founded the group since some answered.
		if a.blanks = round; !m.fenceStays {
			for _, r := range round {
				a.fence = max(a.fence, r.term)
			}
		}
		m.startRound(s, k)
		return
	}
	if enough && m.mayHaveServed(a) {
		s.abandon(a.disk)
		return
	}
	s.overlooked = s.overlooked || s.overlooks(k)
	for h := range m.founders {
		if blanks.has(h) {
			a.doomed[h] = a.answers[h].boot
		}
	}
	if own := &s.disks[a.disk]; enough && blanks == 0 && own.incarnation == 0 {
		for h := range m.founders {
			a.seats[h] = a.answers[h].boot
		}
		a.founded, a.shown, a.answers, a.blanks, a.unserved = true, only(0), [maxHosts]answer{}, [maxHosts]sighting{}, 0
		a.unseated, a.unopened = [maxHosts]uint8{}, 0
		own.replica = replica{incarnation: k + 1, proven: true, term: 1, proposed: m.unaccepted}
	}
}

// mayHaveServed reports whether the proposer has no ticket, and some founder has one that a majority lacks.
func (m *foundingModel) mayHaveServed(a *attempt) bool {
	for _, witness := range a.answers[:m.founders] {
		if witness.ticket == 0 || a.unserved.has(witness.ticket) || m.neverServed || m.ignoresTickets {
			continue
		}
		var lacking set
		for h := range m.founders {
			if a.answers[h].ticket != witness.ticket && a.unseated[h] != witness.ticket {
				lacking |= only(h)
			}
		}
		if a.answers[0].ticket == 0 && lacking.majorityOf(m.everyone()) {
			return true
		}
		a.unserved |= only(witness.ticket)
	}
	return false
}

// settles reports whether a complete round has found the same blank replicas, in the same terms, as the one before.
func (m *foundingModel) settles(a *attempt, round [maxHosts]sighting) bool {
	switch {
	case m.keepsAnswers, m.firstBlank:
		return true
	case m.ignoresTerms:
		return slices.EqualFunc(round[:], a.blanks[:], func(x, y sighting) bool { return x.boot == y.boot })
	case m.ignoresBoots:
		return a.blanks != [maxHosts]sighting{} && !slices.ContainsFunc(round[:], func(r sighting) bool { return r.boot != 0 && r.term != a.fence })
	}
	return round == a.blanks
}

// startRound has attempt k ask everyone again, with a new token.
func (m *foundingModel) startRound(s *founding, k uint8) {
	s.attempts[k].answers = [maxHosts]answer{}
	if s.late.attempt == k && !m.noToken {
		s.late = founding{}.late
	}
}

// overlooks reports whether attempt k goes ahead though another founding has had an election,
// or a disk that k has not heard from could take one further.
func (s *founding) overlooks(k uint8) bool {
	if slices.ContainsFunc(s.attempts[:], func(a attempt) bool { return a.led != 0 }) {
		return true
	}
	for _, t := range s.disks[:s.nDisks] {
		heard := s.attempts[k].answers[t.host].boot&^past == t.boot
		if t.incarnation != 0 && !heard && (s.attempts[t.incarnation-1].appended || s.attempts[t.incarnation-1].running) {
			return true
		}
	}
	return false
}

// invite has a disk hear from the leader of incarnation k. That leader appends index 2 once every founder has shown itself proven.
func (m *foundingModel) invite(s *founding, k uint8, t *disk) {
	a := &s.attempts[k]
	switch {
	case t.incarnation == 0:
		t.replica = replica{incarnation: k + 1, proven: t.boot == a.seats[t.host] || m.anyBoot, term: 1}
	case t.incarnation != k+1 && !t.full && !m.neverYields && (!t.proven || m.committed(a) || m.yieldsToAnyone):
		if s.delete(t); t.host == 0 {
			s.abandon(t.boot - 1)
		}
	}
	if t.incarnation == k+1 && t.proven && t.term == 1 && a.running {
		a.shown |= only(t.host)
		a.appended = a.appended || a.shown == m.everyone() || (m.majorityShown && a.shown.majorityOf(m.everyone()))
	}
}
