package raft

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

type id = backend.HostID

// world runs one group by hand, for scripts. Time stands still unless a script
// moves it, and after every step no two replicas may disagree on what is committed.
type world struct {
	t       *testing.T
	members map[id]*member
	// hold picks messages to keep back instead of delivering.
	hold      func(*Message) bool
	held      []Message
	boots     uint64
	committed map[uint64]backend.Entry
	leaders   map[uint64]uint64 // term to boot
	// empty is what a wiped replica starts with. If the logs begin at index 1, it has the members that a first snapshot would bring.
	empty backend.Replica
}

type member struct {
	*Node
	disk     image
	supports backend.Level
	// stalled keeps writes from completing.
	stalled bool
	writes  []Write
	// onlyNeeded puts off the loads that no write waits for.
	onlyNeeded bool
	// unreadableLog means that no entry can be read back from the disk.
	unreadableLog bool
}

// image is a replica's disk.
type image struct {
	backend.Replica
	entries []backend.Entry // from index 1, with zero ones for those that came in a snapshot
	// accepted is the store's flag.
	accepted bool
	// folder is 0 unless the test tells folders apart.
	folder uint64
}

func (d *image) clone() image { return image{d.Replica, slices.Clone(d.entries), d.accepted, d.folder} }

func (d *image) apply(u *backend.Update) {
	if u.Cut != 0 {
		d.entries = d.entries[:min(int(u.Cut-1), len(d.entries))]
	}
	if u.State != nil {
		d.State = *u.State
	}
	for len(d.entries) < int(d.Base.Index) {
		d.entries = append(d.entries, backend.Entry{})
	}
	d.entries = append(d.entries, u.Entries...)
	d.Last = uint64(len(d.entries))
}

var levelTwo = backend.Level{Protocol: 2, App: 2}

// firstTicket is that of a founder.
var firstTicket = backend.Ticket{Began: firstPosition, Proof: firstPosition}

func voters(hosts ...id) (members backend.Membership) {
	for _, host := range hosts {
		members = append(members, backend.Member{Host: host, Role: backend.Voter})
	}
	return members
}

func emptyWorld(t *testing.T) *world {
	return &world{
		t: t, members: map[id]*member{}, committed: map[uint64]backend.Entry{}, leaders: map[uint64]uint64{},
		empty: NewState(1, 1, "test", 0),
	}
}

// newWorld starts proven voters 1 to n, on accepted seats. Each has a log with the given terms, if any are
// given. As in the Raft paper, the logs begin at index 1, and nobody leads. See also founded.
func newWorld(t *testing.T, n int, logs ...[]uint64) *world {
	w := emptyWorld(t)
	var founders []Founder
	for i := range n {
		founders = append(founders, Founder{Host: id(i + 1), Accepted: true})
	}
	w.empty.Snapshot = origin(firstPosition, backend.FirstLevel, founders)
	w.empty.Snapshot.Position = backend.Position{}
	for i, f := range founders {
		d := image{Replica: w.empty, accepted: true}
		d.Standing, d.Ticket = backend.Proven, firstTicket
		if logs != nil {
			for _, term := range logs[i] {
				d.Last++
				d.entries = append(d.entries, backend.Entry{Index: d.Last, Term: term, Level: backend.FirstLevel})
				if term > d.Term {
					d.Term, d.Terms = term, append(d.Terms, backend.Position{Index: d.Last, Term: term})
				}
			}
		}
		w.startOn(f.Host, d)
	}
	return w
}

func (w *world) at(host id) *member { return w.members[host] }

func (w *world) restart(host id) {
	m := w.at(host)
	w.boots++
	m.writes = nil
	boot := w.boots
	if m.disk.folder != 0 {
		boot = NewBoot(m.disk.folder, boot)
	}
	h := &Host{ID: host, CacheBytes: 1 << 30, Limits: DefaultLimits(), Accepted: m.disk.accepted}
	m.Node = New(h.Init(time.Second), m.disk.Replica, Options{Boot: boot, Supports: m.supports, Pinned: backend.FirstLevel})
}

// startOn starts a replica on a disk that believes all it holds, as one whose mark is intact does.
func (w *world) startOn(host id, d image) {
	if w.members[host] == nil {
		w.members[host] = &member{supports: levelTwo}
	}
	w.at(host).disk = d.clone()
	w.restart(host)
}

// restore restarts a replica on an old disk, after a reboot, so that nothing tells it so.
func (w *world) restore(host id, backup image) {
	backup.Standing = min(backup.Standing, backend.Unproven)
	w.startOn(host, backup)
}

// wipe restarts a replica with nothing, as an invitation would, on a store that is not accepted.
func (w *world) wipe(host id) { w.startOn(host, image{Replica: w.empty}) }

// accept is an operator accepting the stores that some hosts run on.
func (w *world) accept(hosts ...id) {
	for _, host := range hosts {
		w.at(host).disk.accepted, w.at(host).host.Accepted = true, true
	}
}

// only holds back every message that is not between two of the hosts.
func (w *world) only(hosts ...id) {
	w.held = nil
	w.hold = func(m *Message) bool { return !slices.Contains(hosts, m.From) || !slices.Contains(hosts, m.To) }
}

// onlyButForHeartbeats is only, but the others still answer heartbeats. So a leader takes them for a quorum that could commit a Rejoin.
func (w *world) onlyButForHeartbeats(hosts ...id) {
	w.only(hosts...)
	cut := w.hold
	w.hold = func(m *Message) bool { return cut(m) && m.Type != MsgHeartbeat && m.Type != MsgHeartbeatReply }
}

// alsoHold holds back one more type of message.
func (w *world) alsoHold(t Type) {
	before := w.hold
	w.hold = func(m *Message) bool { return m.Type == t || (before != nil && before(m)) }
}

func (w *world) heal() { w.hold, w.held = nil, nil }

// heldOf returns the held messages of one type.
func (w *world) heldOf(t Type) []Message {
	return slices.DeleteFunc(slices.Clone(w.held), func(m Message) bool { return m.Type != t })
}

func (w *world) deliver(messages ...Message) {
	for i := range messages {
		if to := w.at(messages[i].To); to != nil {
			to.Step(&messages[i])
		}
	}
	w.settle()
}

// settle runs until nothing is left to do.
func (w *world) settle() {
	w.t.Helper()
	for busy := true; busy; {
		busy = false
		for host := id(1); host <= MaxMembers; host++ {
			if m := w.at(host); m != nil {
				busy = w.step(m) || busy
				w.check(m)
			}
		}
	}
}

func (w *world) step(m *member) (busy bool) {
	m.Applied(m.commit)
	m.Flush()
	if write := (Write{}); m.TakeWrite(&write) {
		m.writes = append(m.writes, write)
	}
	for ; !m.stalled && len(m.writes) > 0; busy = true {
		m.syncOne()
	}
	for load := range m.Loads() {
		if (load.Needed || !m.onlyNeeded) && !m.unreadableLog {
			m.Loaded(load, slices.Clone(m.disk.entries[load.First-1:load.Last]))
			busy = true
		}
	}
	var sent []Message
	m.host.Outbox.Drain(func(_ id, messages []Message) { sent = append(sent, messages...) })
	for i := range sent {
		if msg := &sent[i]; w.hold != nil && w.hold(msg) {
			w.held = append(w.held, *msg)
		} else if to := w.at(msg.To); to != nil {
			to.Step(msg)
		}
	}
	return busy || len(sent) > 0
}

func (m *member) syncOne() {
	if m.writes[0].Supplanted {
		m.disk.accepted, m.host.Accepted = false, false
	}
	m.disk.apply(&m.writes[0].Update)
	m.Synced(m.writes[0].Receipt)
	m.writes = m.writes[1:]
}

func (w *world) check(m *member) {
	w.t.Helper()
	if m.Err() != nil {
		w.t.Fatal(m.Err())
	}
	if m.Leads() {
		if boot, ok := w.leaders[m.term]; ok && boot != m.boot {
			w.t.Fatalf("term %d has a second leader, on host %d", m.term, m.host.ID)
		}
		w.leaders[m.term] = m.boot
	}
	for _, e := range m.disk.entries[:min(m.commit, m.log.synced)] {
		if e.Index == 0 {
			continue
		}
		if first, ok := w.committed[e.Index]; ok && (first.Term != e.Term || string(first.Data) != string(e.Data)) {
			w.t.Fatalf("host %d has committed %+v in place of %+v", m.host.ID, e, first)
		}
		w.committed[e.Index] = e
	}
}

// campaign lets every follower's leader expire, ends the listening after a reboot, and has one host stand for election.
func (w *world) campaign(host id) {
	w.t.Helper()
	for _, m := range w.members {
		if !m.Leads() || m == w.at(host) {
			m.becomeFollower(0)
		}
		m.hearsay.listensUntil = 0
	}
	w.at(host).startPreVote()
	w.settle()
}

func (w *world) elect(host id) {
	w.t.Helper()
	for range 2 { // the first try may only teach it the term
		if w.campaign(host); w.at(host).Leads() {
			return
		}
	}
	w.t.Fatalf("host %d was not elected", host)
}

// outwait lets an election timeout go by for one candidate alone, which then asks again: see awaitsWitnesses.
func (w *world) outwait(host id) {
	w.t.Helper()
	w.at(host).host.Now += time.Second
	w.at(host).Tick(true)
	w.settle()
}

// beat has a leader send heartbeats, and prod its followers, without its clock moving far.
func (w *world) beat(host id) {
	w.t.Helper()
	for range 3 {
		w.at(host).host.Now += time.Millisecond
		for i := range w.at(host).peers {
			w.at(host).peers[i].waitingSince = -time.Second
		}
		w.at(host).Tick(true)
		w.settle()
	}
}

// pass lets time go by for everyone.
func (w *world) pass(d time.Duration) {
	w.t.Helper()
	for elapsed := time.Duration(0); elapsed < d; elapsed += 5 * time.Millisecond {
		for _, m := range w.members {
			m.host.Now += 5 * time.Millisecond
			m.Tick(m.host.Now%(100*time.Millisecond) < 5*time.Millisecond)
		}
		w.settle()
	}
}

func (w *world) propose(host id, data string) uint64 {
	w.t.Helper()
	at := w.at(host).Propose(backend.EntryCommand, backend.FirstLevel, []byte(data))
	w.settle()
	return at.Index
}

func (w *world) leader() id {
	var best *member
	for _, m := range w.members {
		if m.Leads() && (best == nil || m.term > best.term) {
			best = m
		}
	}
	if best == nil {
		return 0
	}
	return best.host.ID
}

// expect fails unless a condition holds.
func (w *world) expect(condition bool, rule string) {
	w.t.Helper()
	if !condition {
		for host := id(1); int(host) <= len(w.members); host++ {
			w.t.Logf("host %d: %+v", host, w.at(host).Status())
		}
		w.t.Fatal("expected that " + rule)
	}
}
