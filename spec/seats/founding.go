package main

import "slices"

// This file models founding, up to the commit of index 2. From there on the model of seats applies.
//
// Host 0 proposes. Each call of Create, and each fresh start within one, is an attempt, and may found an
// incarnation. An attempt's requests stay deliverable for ever, and one answer at a time may be late.
// Elections after term 1 are one step. An incarnation counts as committed as soon as a majority
// of the founders has held index 2 while proven, whether or not a leader hears of it.

const (
	maxDisks, maxAttempts = 8, 7

	past = 0x80 // marks a boot that has ended
)

// foundingRule is Afloat's rule when it is zero. Each field breaks a clause.
type foundingRule struct {
	noToken          bool // an attempt believes the answers to another
	noFence          bool // a replica that says blank stays in term 1
	keepsAnswers     bool // the first word of a blank replica does not have everyone asked again
	keepsBoot        bool // a disk without a replica offers the same boot to every attempt
	deleteAtOnce     bool // blank replicas are deleted before all have answered
	deleteUnaccepted bool // blank replicas are deleted though some founder has answered from a disk that is not accepted
	deleteUnchecked  bool // a replica obeys that order even if it is no longer blank
	anyBoot          bool // any boot of a founder may take its first seat
	majorityShown    bool // index 2 is appended once a majority is proven
	blankCampaigns   bool // a blank replica campaigns
	electsUnaccepted bool // blank replicas elect a disk that is not accepted, though index 2 is not committed
	staleTakesEntry  bool // a stale replica takes index 2 before that is committed
	yieldsToAnyone   bool // a proven blank replica deletes itself for any leader of another incarnation
	neverYields      bool // no replica deletes itself for such a leader
}

// foundingModel is a rule, and the bounds within which it is tried.
type foundingModel struct {
	foundingRule
	founders, attempts, crashes, newDisks uint8
	late                                  bool // an answer may be late
	oldDisksRun                           bool // a replaced disk may return at any time, even beside its successor
	unaccepted                            bool // nobody accepts the new disks: they lie beneath volumes that are missing
	alone                                 bool // but a host runs on one disk at a time
	heal, always                          bool // see foundingModel.check
}

// replica is zero if the disk has none. It is blank until it has the entry at index 2.
type replica struct {
	incarnation       uint8 // the number of the attempt that founded it, plus 1
	proven, pastTerm1 bool
	full              bool // it has index 2
}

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
	says, boot uint8
	accepted   bool
}

type attempt struct {
	disk    uint8
	running bool
	answers [maxHosts]answer
	blanks  [maxHosts]uint8 // the boot of the last blank replica that each host has told of
	doomed  [maxHosts]uint8 // the boots that it has told to delete themselves

	// The incarnation.
	founded  bool
	seats    [maxHosts]uint8 // the boots that the first snapshot names
	shown    set             // the founders that have shown themselves proven
	appended bool            // index 2 exists
	elected  bool            // it has had a leader after term 1
	holders  set             // the founders that have held index 2 while proven
}

// founding is the whole state.
type founding struct {
	nDisks, nAttempts, crashes uint8
	overlooked                 bool // see overlooks
	disks                      [maxDisks]disk
	attempts                   [maxAttempts]attempt
	late                       struct {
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
	elect          // d wins a term after the first
	crash          // d restarts
	replace        // d's host starts on a new disk
	nSteps
)

type step struct{ kind, k, d uint8 }

func (m *foundingModel) everyone() set { return only(m.founders) - 1 }

func (m *foundingModel) committed(a *attempt) bool { return a.holders.majorityOf(m.everyone()) }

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
	s.abandon(d)
}

func (s *founding) abandon(d uint8) {
	for k := range s.nAttempts {
		if a := &s.attempts[k]; a.disk == d {
			a.running, a.answers, a.blanks, a.shown = false, [maxHosts]answer{}, [maxHosts]uint8{}, 0
		}
	}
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
		retire(&a.blanks[t.host], t.boot|past)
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
		if m.alone && x.kind != deliver && d != x.d && s.disks[d].host == t.host {
			s.reboot(d)
		}
	}
	reaches := t.host != 0 || (a.running && a.disk == x.d) // a host sends nothing to itself
	switch {
	case x.kind == create && t.host == 0 && s.nAttempts < m.attempts:
		s.abandon(x.d)
		s.attempts[s.nAttempts] = attempt{disk: x.d, running: true}
		s.nAttempts++
	case x.kind == crash && s.crashes < m.crashes:
		s.crashes++
		s.reboot(x.d)
	case x.kind == replace && s.nDisks < m.founders+m.newDisks:
		if s.addDisk(t.host, !m.unaccepted); !m.oldDisksRun {
			*t = disk{host: t.host, gone: true}
			s.abandon(x.d)
		}
	case x.k >= s.nAttempts:
	case x.kind == ask && reaches:
		m.hear(s, x.k, t.host, m.answer(s, x.k, t))
	case x.kind == askLate && m.late && t.host != 0 && (a.running || m.noToken):
		s.late.answer, s.late.attempt, s.late.host = m.answer(s, x.k, t), x.k, t.host
	case x.kind == deliver && s.late.says != silent && (s.late.attempt == x.k || m.noToken):
		m.hear(s, x.k, s.late.host, s.late.answer)
	case x.kind == erase && reaches && t.boot == a.doomed[t.host] && (!t.full || m.deleteUnchecked):
		s.delete(t)
	case x.kind == invite && a.founded && (t.host != 0 || a.elected):
		m.invite(s, x.k, t)
	case t.incarnation != x.k+1:
	case x.kind == take && a.appended && (a.elected || (reaches && !t.pastTerm1)):
		if t.proven {
			a.holders |= only(t.host)
		}
		// A stale replica takes no entry of a founding that may yet fail: it would answer "exists" for ever.
		t.full = t.proven || m.committed(a) || m.staleTakesEntry
	case x.kind == elect && !t.accepted && !a.elected && !m.committed(a) && !m.electsUnaccepted:
	case x.kind == elect && t.proven && (t.full || m.blankCampaigns) && s.seated(x.k).majorityOf(m.everyone()):
		a.elected, a.appended, t.full = true, true, true
	}
	return *s != before
}

func (s *founding) seated(k uint8) (hosts set) {
	for _, t := range s.disks[:s.nDisks] {
		if t.incarnation == k+1 && t.proven {
			hosts |= only(t.host)
		}
	}
	return hosts
}

// answer has a blank replica first move past term 1, so that it takes no entry from the proposer any more.
// A disk without a replica takes back the boot that it has offered to any attempt but k.
func (m *foundingModel) answer(s *founding, k uint8, t *disk) answer {
	switch {
	case t.incarnation == 0:
		if own, late := s.attempts[k], s.late; !m.keepsBoot {
			s.renew(t)
			if s.attempts[k] = own; late.attempt == k {
				s.late = late
			}
		}
		return answer{absent, t.boot, t.accepted}
	case t.full:
		return answer{exists, t.boot, t.accepted}
	}
	t.pastTerm1 = !m.noFence
	return answer{blank, t.boot, t.accepted}
}

// hear has an attempt act on an answer. Once all have answered it deletes the blank replicas, and once all are absent it founds.
func (m *foundingModel) hear(s *founding, k, host uint8, said answer) {
	a := &s.attempts[k]
	if !a.running || a.founded {
		return
	} else if said.says == exists {
		s.abandon(a.disk)
		return
	} else if said.says == blank && said.boot != a.blanks[host] && !m.keepsAnswers {
		// Another process may have founded the group since the others answered. The questions get a new token.
		a.answers, a.blanks[host] = [maxHosts]answer{}, said.boot
		if s.late.attempt == k && !m.noToken {
			s.late = founding{}.late
		}
		return
	}
	a.answers[host] = said
	var answered, blanks, accepted set
	for h := range m.founders {
		if a.answers[h].says != silent {
			answered |= only(h)
		}
		if a.answers[h].accepted {
			accepted |= only(h)
		}
		if a.answers[h].says == blank {
			blanks |= only(h)
		}
	}
	enough := answered == m.everyone()
	switch {
	case !enough && !m.deleteAtOnce, enough && !accepted.majorityOf(answered):
		return
	case blanks != 0 && accepted != answered && !m.deleteUnaccepted:
		return // the missing volume may have index 2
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
		a.founded, a.shown, a.answers, a.blanks = true, only(0), [maxHosts]answer{}, [maxHosts]uint8{}
		own.replica = replica{incarnation: k + 1, proven: true}
	}
}

// overlooks reports whether attempt k goes ahead though another founding has had an election,
// or a disk that k has not heard from could take one further.
func (s *founding) overlooks(k uint8) bool {
	if slices.ContainsFunc(s.attempts[:], func(a attempt) bool { return a.elected }) {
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
		t.replica = replica{incarnation: k + 1, proven: t.boot == a.seats[t.host] || m.anyBoot}
	case t.incarnation != k+1 && !t.full && !m.neverYields && (!t.proven || m.committed(a) || m.yieldsToAnyone):
		if s.delete(t); t.host == 0 {
			s.abandon(t.boot - 1)
		}
	}
	if t.incarnation == k+1 && t.proven && !t.pastTerm1 && a.running {
		a.shown |= only(t.host)
		a.appended = a.appended || a.shown == m.everyone() || (m.majorityShown && a.shown.majorityOf(m.everyone()))
	}
}
