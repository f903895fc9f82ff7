package sim

import (
	"time"

	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

// noteInterval is how often a host saves its notes of how far its peers' stores have come. This file exchanges those
// notes as the transport and package afloat do: see package runs.

const noteInterval = 5 * time.Second

// greeting returns this end's half of the handshake.
func (s *socket) greeting() *wire.Hello {
	hello := s.owner.hello()
	s.shown = s.owner.store.NotesOf(s.id)
	hello.Notes = s.shown
	return hello
}

// duePoint returns the report of the store's progress (its point) that precedes this end's next write, or nil if none
// is due.
func (s *socket) duePoint() *runs.Point {
	if !s.owner.world.keepsNotes || s.owner.ticks < s.nextPointAt {
		return nil
	}
	point, ok := s.owner.store.Reached()
	if !ok {
		return nil
	}
	s.nextPointAt = s.owner.ticks + 1
	point.Ancestry = s.owner.store.Ancestry()
	return &point
}

func (s *socket) takePoint(point runs.Point) {
	p := s.owner
	switch p.store.NotePeer(s.id, point, s.shown) {
	case runs.NewRun:
		p.onDisk(0, p.saveNotes)
	case runs.Contested:
		s.close(unexplained)
	default:
	}
}

func (p *process) saveNotes() { _ = p.store.SavePeerNotes() } // the next call tries again

func (p *process) keepNotes() {
	p.onDisk(noteInterval, func() {
		p.saveNotes()
		p.keepNotes()
	})
}

// isBehind reports whether the notes in a peer's handshake show the store to be an old copy. It fails the run if they
// say that of a sound disk.
func (p *process) isBehind(hello *wire.Hello) bool {
	behind := p.store.IsBehind(hello.Notes)
	if behind && !p.lineage.copied && !p.flipped {
		p.world.fail("host %d takes its own sound disk for an old one, by the notes of host %d", p.id, hello.From)
	}
	return behind
}

// becomeStale stands in for Host.onBehind: it makes the replicas stale once a peer's notes have shown the store to be
// an old copy.
func (p *process) becomeStale(notes []runs.Point) {
	if p.oldID == p.store.ID() {
		return
	}
	p.oldID, p.shownOld, p.shownOldInCalm = p.store.ID(), true, !p.world.stormy
	p.note("peer shows a disk to be old", "")
	p.onDisk(0, func() {
		if p.foundOldAs = p.oldID; p.store.RecordOld() != nil {
			return
		}
		p.enqueue(func() {
			p.shard.MakeStale(notes, func() {
				p.lost = true // until its replicas have caught up
				p.onDisk(0, func() {
					if p.store.Renew() == nil {
						p.foundOldAs = 0
					}
				})
			})
		})
	})
}
