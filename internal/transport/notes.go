package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

// This file exchanges the points and notes of package runs, by which a host learns that its disk is an old copy. A
// point says how far a store has come in one run, which is one start of the store. A host sends its points to its
// peers, and each peer keeps the latest as a note. Every handshake returns those notes, and a store that is behind one
// of them is an old copy.

// Notebook has the history of a host's own store, and the latest watermarks that its peers have sent of theirs (its
// notes). A store that is behind a peer's note is an old copy. The store implements Notebook.
type Notebook interface {
	// Reached returns the store's current watermark, to be sent to the peers, if it has one yet.
	Reached() (runs.Point, bool)
	Ancestry() runs.Ancestry
	// IsBehind reports whether the watermarks that a peer has recorded of this host's store show that the store is an
	// old copy.
	IsBehind(notes []runs.Point) bool
	NotesOf(peer backend.HostID) []runs.Point
	NotePeer(peer backend.HostID, p runs.Point, shown []runs.Point) runs.Change
	// SavePeerNotes makes the recorded watermarks of the peers' stores durable. It is the only method that waits for
	// the disk.
	SavePeerNotes() error
}

var (
	errBehind     = errors.New("is an old copy")
	errUnaccepted = errors.New("the peer's store is not accepted")
	errContested  = errors.New("another run of the peer's store has been heard since this connection's handshake")
)

// addNotes puts into a handshake the watermarks that this host has recorded of the peer's store. That also asks the
// peer to keep sending its watermark.
func (t *Transport) addNotes(ours *wire.Hello, to backend.HostID) {
	if book := t.opts.Notebook; book != nil {
		ours.KeepsNotes, ours.Notes = true, book.NotesOf(to)
		ours.Ancestry, ours.Hosts = book.Ancestry(), t.everKnown()
	}
}

// checkNotes fails a handshake in which the peer returns a watermark that this host's store is behind, since the store
// is then an old copy. The peer must have passed every other check.
//
// Only a peer that this host has dialled is believed. A caller might be a copy of a peer, running in a drill on copies
// of all the disks, and its watermarks would make every real store look old. So a caller is dialled back.
func (t *Transport) checkNotes(c *conn, from backend.HostID) error {
	book := t.opts.Notebook
	if book == nil || !book.IsBehind(c.hello.Notes) {
		return nil
	}
	if c.origin == dialled {
		t.opts.Behind(from, c.hello.Notes)
	} else {
		t.ensurePeer(from).dialBack(c.hello.Advertise)
	}
	return fmt.Errorf("the store of host %d %w, by the notes of host %d", t.opts.Host, errBehind, from)
}

// hasForgottenPoint reports whether a handshake returns a watermark that this store has sent since its current start,
// and yet has not reached. Only a restore of the machine with its memory can cause that.
func (t *Transport) hasForgottenPoint(theirs *wire.Hello) bool {
	if t.opts.Notebook == nil {
		return false
	}
	own, ok := t.opts.Notebook.Reached()
	return ok && slices.ContainsFunc(theirs.Notes, func(p runs.Point) bool { return p.Run == own.Run && !own.Reaches(p) })
}

// dialBack dials a peer that has called. It uses the address that the caller advertised only if no other is known.
func (p *peer) dialBack(advertised string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.address == "" && p.advertised == "" {
		p.advertised = advertised
	}
	if !p.closed {
		p.lanes[controlLane].startDialling()
	}
}

// appendPoint appends the store's current watermark, if it has changed. So the first watermark precedes the first
// message from a replica whose disk is known to be current. After that, at most one is sent in each watchdog tick. The
// caller must have set c.writing.
func (c *conn) appendPoint(t *Transport, frames []byte) []byte {
	now := t.ticks.Load()
	if now < c.nextPointAt || !c.hello.KeepsNotes || t.opts.Notebook == nil {
		return frames
	}
	point, ok := t.opts.Notebook.Reached()
	if !ok || point == c.lastPoint {
		return frames
	}
	if !t.hasTold.Load() && !t.hasTold.Swap(true) {
		signal(t.toldFirst)
	}
	c.lastPoint, c.nextPointAt = point, now+1
	return wire.AppendPoint(frames, point)
}

// takePoint records the last watermark of the peer's store among some whole, verified frames. If the peer's store has
// started anew, it waits for the record to be saved before the peer's messages are delivered.
func (r *reader) takePoint(frames []byte) error {
	t := r.from.t
	point, ok := wire.LastPoint(frames)
	if !ok || t.opts.Notebook == nil {
		return nil
	}
	point.Ancestry = r.hello.Ancestry
	saved, err := t.saver.note(t.opts.Notebook, r.from.host, point, r.shown)
	if saved == nil {
		return err
	}
	select {
	case <-saved:
		return err
	default:
		r.socket.LeavePoller()
	}
	select {
	case <-saved:
	case <-t.ctx.Done():
	case <-time.After(t.limits.noteTimeout): // a host whose disk hangs promises nothing, and may still pass requests on
	}
	return err
}

// noteSaver batches the disk writes that save the peers' watermarks, so that all readers that wait for a write share
// it.
type noteSaver struct {
	wake chan struct{}

	mu sync.Mutex
	// next is the next write to begin.
	next *noteSave
	// ofRun has, for each peer, the done channel of the write that saves the first watermark since its store last
	// started. All of that peer's connections wait for it.
	ofRun map[backend.HostID]chan struct{}
}

// noteSave is one disk write of the peers' watermarks. err is set before done is closed.
type noteSave struct {
	done chan struct{}
	err  error
}

func newNoteSave() *noteSave { return &noteSave{done: make(chan struct{})} }

func newNoteSaver() *noteSaver {
	return &noteSaver{wake: make(chan struct{}, 1), next: newNoteSave(), ofRun: map[backend.HostID]chan struct{}{}}
}

// note records the watermark of a peer's store. It returns a channel that is closed once a watermark from that store's
// latest start has been saved, or nil if there is nothing to wait for.
func (s *noteSaver) note(book Notebook, peer backend.HostID, point runs.Point, shown []runs.Point) (<-chan struct{}, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch book.NotePeer(peer, point, shown) {
	case runs.Contested:
		return nil, errContested
	case runs.NewRun:
		s.ofRun[peer] = s.hurry().done
	default:
	}
	return s.ofRun[peer], nil
}

// hurry makes the next write begin at once, and returns it. The caller holds s.mu.
func (s *noteSaver) hurry() *noteSave {
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return s.next
}

// saveNow returns nil once all the peers' watermarks that have been recorded so far are durable.
func (s *noteSaver) saveNow(ctx context.Context) error {
	s.mu.Lock()
	save := s.hurry()
	s.mu.Unlock()
	select {
	case <-save.done:
		return save.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keepNotes saves the peers' watermarks in the background: at once when [noteSaver.hurry] asks for it, and otherwise
// every noteInterval.
func (t *Transport) keepNotes() {
	ticker := time.NewTicker(t.limits.noteInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		case <-t.saver.wake:
		}
		t.saver.mu.Lock()
		save := t.saver.next
		t.saver.next = newNoteSave()
		t.saver.mu.Unlock()
		save.err = t.saveNotes()
		close(save.done)
	}
}

func (t *Transport) saveNotes() (err error) {
	if book := t.opts.Notebook; book != nil {
		if err = book.SavePeerNotes(); err != nil {
			t.log.warn("cannot save how far the peers have come, so after a restart this host may not notice that one is on an old disk", "reason", err)
		}
	}
	return err
}

// AskForNotes asks a known host whether this store is an old copy, by making one attempt at a handshake. It skips that
// if the two are already connected, and an operator has confirmed that host's store to be on its real volume. If the
// host knows this store to be old, [Options.Behind] has returned before AskForNotes does. The handshake makes no host
// join a cluster.
//
// It reports whether the host is up, on whichever store.
func (t *Transport) AskForNotes(host backend.HostID) bool {
	_, err := t.askForNotes(host, t.limits.dialTimeout)
	return err == nil || errors.Is(err, errBehind) || errors.Is(err, errUnaccepted) || errors.Is(err, ErrNotJoined)
}

// AskForNotesPatiently asks a host whether this store is an old copy, with a dial timeout that outlasts a slow DNS
// resolver. It reports whether it has seen that host's records of this store. That is false if no operator has
// confirmed the host's own store, since its real volume, with its real records, may just have failed to mount.
//
// A call shares the outcome of one that is under way, unless that one's dial is slow, since its packets may be lost.
func (t *Transport) AskForNotesPatiently(host backend.HostID) (runs.Answer, bool) {
	return t.ensurePeer(host).shareAsk(func() (runs.Answer, error) { return t.askForNotes(host, t.limits.patientDialTimeout) })
}

// AskAside is AskForNotesPatiently for a host that shares no group with this one. It asks over a side connection, so
// that neither host goes on to watch the other, which could cost each as much as the fleet is large.
func (t *Transport) AskAside(host backend.HostID) (runs.Answer, bool) {
	return t.ensurePeer(host).shareAsk(func() (runs.Answer, error) {
		c, err := t.openLine(t.ctx, host, t.limits.patientDialTimeout)
		if errors.Is(err, errNoLines) {
			return t.askForNotes(host, t.limits.patientDialTimeout)
		} else if err != nil {
			return runs.Answer{}, err
		}
		if c.close(errIdle); c.hello.Unaccepted {
			return runs.Answer{}, errUnaccepted
		}
		return answerOf(c.hello), nil
	})
}

// shareAsk calls ask, or waits for the call that is under way. It reports whether the peer's records were seen.
func (p *peer) shareAsk(ask func() (runs.Answer, error)) (runs.Answer, bool) {
	shared, err, _ := p.asks.Do("", func() (any, error) { return ask() })
	answer, _ := shared.(runs.Answer)
	return answer, err == nil || errors.Is(err, errBehind)
}

// openToAsk is [Transport.open] for a connection on which a question may be put. If the dial is slow, later questions
// do not wait for it.
func (p *peer) openToAsk(ctx context.Context, addr string, limit time.Duration) (net.Conn, error) {
	defer time.AfterFunc(p.t.limits.maxBackoff, func() { p.asks.Forget("") }).Stop()
	return p.t.open(ctx, addr, limit)
}

func (t *Transport) askForNotes(host backend.HostID, dialTimeout time.Duration) (_ runs.Answer, err error) {
	p := t.ensurePeer(host)
	p.mu.Lock()
	connected, unaccepted, answer := p.readers > 0, p.unaccepted, p.answer
	p.mu.Unlock()
	if connected && !unaccepted {
		return answer, nil
	}
	endTurn := t.awaitTurn(t.ctx, host)
	defer func() { endTurn(err) }()
	addr := p.knownAddress()
	raw, err := p.openToAsk(t.ctx, addr, dialTimeout)
	if err != nil {
		return runs.Answer{}, err
	}
	ours := t.helloFor(host, bulkLane) // on the other lanes it could replace a connection that is just being made
	ours.Idle, ours.OnlyAsks = true, unaccepted
	c, err := t.call(raw, ours, addr)
	if err != nil {
		return runs.Answer{}, err
	}
	c.close(errIdle)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unaccepted = c.hello.Unaccepted; p.unaccepted {
		return runs.Answer{}, errUnaccepted
	}
	return answerOf(c.hello), nil
}
