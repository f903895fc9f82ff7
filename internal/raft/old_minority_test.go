package raft

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A minority of the hosts moves at random between old, empty and copied disks, and the originals keep their marks.
// Meanwhile the others reboot and are vouched for, links fail, disks stall, logs are compacted and the voters change.
func TestAnyMinorityOfOldEmptyOrCopiedDisksLosesNoWrite(t *testing.T) {
	seeds := uint64(30)
	if os.Getenv("AFLOAT_LONG") != "" {
		seeds = 2000
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			hosts := 3 + random.IntN(4)
			s := &diskStorm{world: founded(t, id(hosts)), random: random, backups: map[id][]image{}}
			s.at(1).ProposeLevel(levelTwo)
			for range 3 {
				s.stores = map[id][]image{}
				for _, i := range random.Perm(hosts)[:min(random.IntN(6), (hosts-1)/2)] {
					s.stores[id(i+1)] = nil
				}
				s.fewest = max(s.fewest, 2*len(s.stores)+1)
				if s.fewest > s.fewestEver() {
					clear(s.stores) // they would have been no minority when their disks were copied
				}
				for range 120 {
					s.strike()
				}
				s.calm()
			}
		})
	}
}

type diskStorm struct {
	*world
	random  *rand.Rand
	backups map[id][]image
	// stores has the other disks of each host of the minority.
	stores map[id][]image
	fewest int // voters
}

func (s *diskStorm) fewestEver() int {
	fewest := len(s.members)
	for _, e := range s.committed {
		if e.Kind == backend.EntryMembers {
			members, _ := backend.DecodeMembership(e.Data)
			fewest = min(fewest, countVoters(afterJoint(members)))
		}
	}
	return fewest
}

func countVoters(members backend.Membership) (voters int) {
	for _, m := range members {
		if m.Role != backend.Learner {
			voters++
		}
	}
	return voters
}

func (s *diskStorm) anyHost() id { return id(1 + s.random.IntN(len(s.members))) }

func (s *diskStorm) strike() {
	host := s.anyHost()
	m := s.at(host)
	_, inMinority := s.stores[host]
	switch s.random.IntN(24) {
	case 0:
		s.restore(host, m.disk)
	case 1:
		s.restart(host)
	case 2:
		if !inMinority {
			m.Vouch()
		}
	case 3:
		m.stalled = s.random.IntN(3) == 0
	case 4:
		s.backups[host] = append(s.backups[host], m.disk.clone())
	case 5, 6, 7:
		if inMinority {
			s.changeDisk(host)
		}
	case 8, 9:
		cut, slow, side := s.random.Uint64()&s.random.Uint64()&s.random.Uint64(), s.random.Uint64()&s.random.Uint64(), s.random.Uint64()&s.random.Uint64()
		s.hold = func(m *Message) bool {
			link := uint64(1) << (7*m.From + m.To)
			return cut&link != 0 || slow&link != 0 && len(m.Entries) > 0 || side>>m.From&1 != side>>m.To&1
		}
	case 10:
		s.hold = nil
	case 11:
		for range min(len(s.held), 20) {
			s.deliver(s.held[s.random.IntN(len(s.held))])
		}
	case 12:
		if m.applied > m.Snapshot().Index && m.applied <= m.log.synced {
			header := m.HeaderAt(m.applied)
			header.Size = 1
			m.Compact(header, m.applied, false)
		}
	case 13, 14:
		s.changeVoters()
	case 15:
		m.HandOver(0)
	case 16, 17:
		s.onlySome()
	case 18: // as when a zone is put back
		for host := range id(len(s.members)) {
			if _, inMinority := s.stores[host+1]; inMinority && len(s.backups[host+1]) > 0 {
				s.restore(host+1, s.backups[host+1][s.random.IntN(len(s.backups[host+1]))])
			}
		}
		s.onlySome()
	default:
		s.wait(time.Duration(s.random.IntN(2000)) * time.Millisecond)
	}
	for host := range id(len(s.members)) {
		if s.at(host + 1).Accepting() {
			s.propose(host+1, fmt.Sprint(s.random.Int()))
		}
	}
}

// onlySome leaves a majority among itself for a while.
func (s *diskStorm) onlySome() {
	var some []id
	for _, i := range s.random.Perm(len(s.members))[:len(s.members)/2+1+s.random.IntN(2)] {
		some = append(some, id(i+1))
	}
	s.only(some...)
	s.wait(2 * time.Second)
}

func (s *diskStorm) changeDisk(host id) {
	left, stores, backups := s.at(host).disk.clone(), s.stores[host], s.backups[host]
	s.stores[host] = append(stores, left)
	switch kind := s.random.IntN(5); {
	case kind < 2 && len(stores) > 0:
		i := s.random.IntN(len(stores))
		s.startOn(host, stores[i])
		s.stores[host] = slices.Delete(s.stores[host], i, i+1)
	case kind == 2 && len(backups) > 0:
		s.restore(host, backups[s.random.IntN(len(backups))])
	case kind == 3:
		s.wipe(host)
	default:
		s.restore(host, left)
	}
}

func (s *diskStorm) changeVoters() {
	leader, a, b := s.leader(), s.anyHost(), s.anyHost()
	if leader == 0 {
		return
	}
	change := Change{Promote: []id{a, b}}
	if countVoters(s.at(leader).members) > s.fewest && s.random.IntN(2) == 0 {
		change = Change{Demote: []id{a}}
	}
	_, _ = s.at(leader).ChangeMembers(change)
}

// wait is pass, in longer steps, and with snapshots that arrive.
func (s *diskStorm) wait(d time.Duration) {
	const step = 50 * time.Millisecond
	for ; d > 0; d -= step {
		for host := range id(len(s.members)) {
			m := s.at(host + 1)
			m.host.Now += step
			m.Tick(m.host.Now%(2*step) < step)
			if offer := m.Offer(); offer != nil && s.random.IntN(4) == 0 {
				m.Install(*offer)
			}
			s.step(m)
		}
		s.settle()
	}
}

// calm ends the faults, and demands that every host counts again after two vouchings at most.
func (s *diskStorm) calm() {
	s.heal()
	for host, m := range s.members {
		m.stalled = false
		s.accept(host)
	}
	for range 2 {
		if s.wait(5 * time.Second); s.leader() != 0 {
			break
		}
		for host, m := range s.members {
			if _, inMinority := s.stores[host]; !inMinority {
				m.Vouch()
			}
		}
	}
	s.wait(5 * time.Second)
	s.expect(s.leader() != 0, "the group has a leader")
	lead := s.at(s.leader())
	s.expect(s.propose(s.leader(), "calm") == lead.commit, "it takes a write")
	for index := range s.committed {
		s.expect(index <= lead.commit, "it has every write")
	}
	for _, m := range s.members {
		s.expect(m.Standing() == backend.Proven && m.log.last == lead.commit, "every host has caught up")
	}
}
