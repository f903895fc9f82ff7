package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// A backend is a complete copy if a fresh start from its files, found by name and read from the device, would give the
// content that it has now. That takes three things: the files still have their names (names.go), the files that only a
// start reads are as they were written ([instance.rereadSome]), and every entry and snapshot can be read. verify.go
// checks those for the second backend. This file checks the primary: in the background scan for damage, for `storage
// verify`, and before any other copy is deleted.

// verdictTime is how long a check of the primary backend stays valid as the precondition for deleting another copy of
// the data.
const verdictTime = 30 * time.Second

// scope says how much of the primary backend a check reads.
type scope int

const (
	startOnly scope = iota + 1
	// unsharedOnly leaves out the snapshots of which the second backend has no other copy: see [Store.hasOneCopy].
	unsharedOnly
	wholeCopy
)

var errChecking = errors.New("the authority is being checked")

// check is one check of the primary backend. It is under Store.mu, and its fields never change once done is closed.
type check struct {
	scope scope
	// urgent means that the check is not paced, since a full disk is waiting for the second backend to be deleted.
	urgent bool
	done   chan struct{}

	instance uint64
	endedAt  time.Duration
	// err is nil if the copy is complete. It matches [backend.ErrDamaged] unless the check itself has failed.
	err error
}

func (c *check) ended() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// checks is the state of the store's checks of the primary backend for damage. It is under Store.mu.
type checks struct {
	// next is the check that has been requested and has not begun, or nil. All who ask before it begins share it.
	next *check
	// clearing is the check of the primary backend that must pass before the store deletes another copy of the data by
	// itself, or nil.
	clearing *check
	// fault says why a start could not open the backend instance whose id is faulty. It stays until a later check
	// passes, and the next check is due at retryAt.
	fault            error
	faulty           uint64
	retryAt, backoff time.Duration
	bytes            int64 // read since the store was opened
	// loggedBytes counts the bytes written since the check's last step. A step reads more than that, so that a check
	// ends under any load.
	loggedBytes int
}

// checking is how far the check under way has come. Only [Store.checkStep] uses it.
type checking struct {
	*check
	of     *instance
	stage  checkStage
	reread rereading
	// renewed says that the check has already made the backend rewrite the files that only a start reads.
	renewed bool
	walk    walk
	damage  error // the first that the walk has met
}

type checkStage int

const (
	leavingMemory checkStage = iota
	readingStart
	renewing
	readingAll
)

// rereading does one step of verifying the files that a backend reads only when it opens. It comes from
// [backend.Rereader], and is nil until first needed.
type rereading func(maxBytes int) (bytes int, done bool, err error)

// rereadSome does one step of verifying the files that only the backend instance's next Open would read. The last step
// checks that its open files still have their names. The caller holds i.tidying.
func (i *instance) rereadSome(next *rereading, maxBytes int) (bytes int, done bool, err error) {
	if rereader, ok := i.Backend.(backend.Rereader); ok {
		if *next == nil {
			*next = rereader.Reread()
		}
		if bytes, done, err = (*next)(maxBytes); !done || err != nil {
			return bytes, false, err
		}
	}
	err = i.names.CheckOpen()
	return bytes, err == nil, err
}

// hindersStart returns err, which is from rereadSome, or nil if the damage is only in entries, which a start does not
// read.
func hindersStart(err error) error {
	if _, ok := errors.AsType[*backend.EntryError](err); ok {
		return nil
	}
	return err
}

// askForCheck requests a check of the primary backend for damage, and returns one that begins after this call.
func (s *Store) askForCheck(of scope) *check {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nextCheck(of)
}

// nextCheck is askForCheck for a caller that holds mu.
func (s *Store) nextCheck(of scope) *check {
	if s.checks.next == nil {
		s.checks.next = &check{done: make(chan struct{})}
	}
	s.checks.next.scope = max(s.checks.next.scope, of)
	signal(s.checkWake)
	return s.checks.next
}

// awaitCheck returns a check's outcome. Without Run it does the work itself.
func (s *Store) awaitCheck(c *check) error {
	for !s.isRunning() && !c.ended() {
		if !s.checkStep() {
			return cmp.Or(s.Err(), ErrClosed)
		}
	}
	select {
	case <-c.done:
		return c.err
	case <-s.failed:
		return s.Err()
	case <-s.quit:
		return ErrClosed
	}
}

// prepareDeletion requests the check of the primary backend that must pass before another copy of the data is deleted,
// unless one is under way or has a recent result. It needs mu.
func (s *Store) prepareDeletion() *check {
	c := s.checks.clearing
	if c == nil || c.ended() && (c.instance != s.authority.id || s.options.Now() > c.endedAt+verdictTime) {
		s.checks.clearing = s.nextCheck(wholeCopy)
	}
	return s.checks.clearing
}

// clearDeletion returns nil once the primary backend has been found complete, so that the store may delete another copy
// by itself. It returns errChecking while that check runs.
func (s *Store) clearDeletion() error {
	s.mu.Lock()
	if known := s.knownFault(); known != nil {
		s.mu.Unlock()
		return known
	}
	c, running := s.prepareDeletion(), s.running
	s.mu.Unlock()
	if running && !c.ended() {
		return errChecking
	}
	err := s.awaitCheck(c)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.checks.clearing == c {
		s.checks.clearing = nil
	}
	return err
}

// evictionAwaitsCheck reports whether the second backend is to be deleted because the disk is full, and only a check of
// the primary backend is still awaited.
func (s *Store) evictionAwaitsCheck() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.checks.clearing
	return c != nil && c.urgent && !c.ended()
}

// knownFault returns damage that the primary backend is known to have, or nil. It needs mu.
func (s *Store) knownFault() error {
	if damage := s.knownDamage(); len(damage) > 0 {
		return damage[0].Err
	}
	return s.startFault()
}

// startFault returns the known reason why a restart could not open the primary backend, or nil. It needs mu.
func (s *Store) startFault() error {
	if s.authority == nil || s.authority.id != s.checks.faulty {
		return nil
	}
	return s.checks.fault
}

// checkStep does one step of checking the primary backend for damage, and reports whether there was one. It has a
// goroutine to itself, so that a second backend that hangs cannot hold up the check that its own deletion waits for.
func (s *Store) checkStep() bool {
	s.checkMu.Lock()
	defer s.checkMu.Unlock()
	c := &s.checking
	s.mu.Lock()
	authority := s.borrowForBackground()
	if authority != nil && c.check == nil {
		if s.startFault() != nil && s.options.Now() >= s.checks.retryAt {
			s.nextCheck(startOnly)
		}
		c.check, s.checks.next = s.checks.next, nil
	}
	paced, stride := c.check != nil && !c.urgent, stepBytes+2*min(s.checks.loggedBytes, 16*stepBytes)
	s.checks.loggedBytes = 0
	s.mu.Unlock()
	if authority == nil {
		return false
	}
	defer s.giveBack(authority)
	if c.check == nil {
		return false
	} else if c.of != authority { // it has just begun, or the store has switched
		*c = checking{check: c.check, of: authority}
	}

	bytes, done, err := s.checkSome(c, stride)
	s.mu.Lock()
	s.checks.bytes += int64(bytes)
	if done || err != nil {
		c.instance, c.endedAt, c.err = authority.id, s.options.Now(), err
		close(c.done)
		*c = checking{}
		signal(s.mirrorWake)
		signal(s.spaceWake)
	}
	s.mu.Unlock()
	if paced {
		s.budget.Spend(bytes + turnCostBytes)
	}
	return true
}

func (s *Store) checkSome(c *checking, stride int) (bytes int, done bool, err error) {
	switch c.stage {
	case leavingMemory:
		c.stage = readingStart
		return 0, false, s.leaveMemory(c)
	case readingStart:
		return s.checkStart(c, stride)
	case renewing:
		if s.renew(c.of) {
			c.stage, c.renewed, c.reread = leavingMemory, true, nil
		}
		return 0, false, nil
	}
	return s.checkPiece(c)
}

// leaveMemory checks STORE, and evicts the primary backend from the page cache, so that the check reads from the
// device. It does not flush the backend, since a flush may wait for the space of a mirror whose deletion waits for this
// check.
func (s *Store) leaveMemory(c *checking) error {
	if err := s.amend(s.unlessRecordReads); err != nil {
		return err
	}
	if c.scope == startOnly {
		return disk.EvictUnshared(s.fs, c.of.dir)
	}
	return disk.EvictAll(s.fs, c.of.dir)
}

// checkStart does one step of verifying the files that only a start reads. If they are damaged, the backend rewrites
// them from its memory, and they are read once more.
func (s *Store) checkStart(c *checking, stride int) (bytes int, done bool, err error) {
	if !c.of.tidying.TryLock() { // whoever has it may be waiting for the budget, or for room
		s.pause()
		return 0, false, nil
	}
	bytes, done, err = c.of.rereadSome(&c.reread, stride)
	c.of.tidying.Unlock()
	if err != nil && hindersStart(err) == nil { // The damage is only in entries, so reading them all shows whether any is still needed.
		s.mu.Lock()
		c.scope, err = wholeCopy, nil
		s.mu.Unlock()
	}
	damaged := unreadable(err) || errors.Is(err, fs.ErrNotExist)
	switch {
	case damaged && !c.renewed:
		s.log.Error("what the next start will read is damaged, and is written again from memory; check the disk", "err", err)
		c.stage = renewing
		return bytes, false, nil
	case damaged:
		err = fmt.Errorf("a restart could not open %s: %w", c.of.dir, asDamaged(err))
		s.log.Error("the authority is damaged beyond what it can write again; move the replicas, or switch to the mirror", "err", err)
	case !done:
		return bytes, false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.checks.backoff = min(max(2*s.checks.backoff, recheckInterval), lastRetry); err == nil {
		s.checks.backoff = 0
	}
	s.checks.fault, s.checks.faulty, s.checks.retryAt = err, c.of.id, s.options.Now()+s.checks.backoff
	c.stage = readingAll
	if c.damage = err; c.scope == startOnly {
		return bytes, true, err
	}
	return bytes, false, nil
}

// checkPiece reads the next entries, or the next chunk of a snapshot. It goes on past damage, so that all of that is listed for repair.
func (s *Store) checkPiece(c *checking) (bytes int, done bool, err error) {
	s.mu.Lock()
	p, more := s.nextPiece(&c.walk)
	sequence := s.sequence
	s.mu.Unlock()
	if !more {
		return 0, true, cmp.Or(c.damage, c.of.names.CheckOpen())
	}
	if c.scope == unsharedOnly && p.blob != 0 && p.chunk == 0 && s.hasOneCopy(c.of, p.blobID()) {
		c.walk.turn.chunk = c.walk.turn.snapshot.Chunks()
		return 0, false, nil
	}
	before := c.walk.turn
	if bytes, err = s.readPiece(&c.walk.turn, c.of, p); err != nil { // a single error may be transient, so the piece is read again
		c.walk.turn = before
		bytes, err = s.readPiece(&c.walk.turn, c.of, p)
	}
	if err == nil {
		return bytes, false, nil
	}
	s.mu.Lock()
	stored, written := s.newSuspect(p, 0) != nil, s.applying || s.sequence != sequence
	s.mu.Unlock()
	switch {
	case !stored:
	case p.blob == 0 && errors.Is(err, backend.ErrNotFound) && written: // a part has been dropped meanwhile, and the rest is still to be read
		c.walk.turn = before
		s.pause()
	case !unreadable(asDamage(err)):
		return bytes, true, err
	case c.damage == nil:
		c.damage = fmt.Errorf("group %d cannot be read: %w", p.group, asDamaged(err))
	}
	return bytes, false, nil
}

// hasOneCopy reports whether deleting the second backend would lose nothing if the given snapshot were damaged. That
// backend must name the very same file, and must be getting every batch, since one that lags may have a sound older
// snapshot and the log after it. A backend in another folder is not asked, because its disk may hang.
func (s *Store) hasOneCopy(authority *instance, id backend.BlobID) bool {
	s.mu.Lock()
	a, r := s.attached, s.current()
	if a == nil || a.pair != r.Pair() || r.LiesApart() || a.mirror == authority {
		s.mu.Unlock()
		return false
	}
	a.mirror.users++
	s.mu.Unlock()
	defer s.giveBack(a.mirror)
	return authority.sharesFileWith(a.mirror, id)
}

// pause sleeps for a moment, if the store has other goroutines that could make progress meanwhile.
func (s *Store) pause() {
	if s.isRunning() {
		time.Sleep(time.Millisecond)
	}
}

func (s *Store) isRunning() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.running
}

// asDamaged makes an error match [backend.ErrDamaged].
func asDamaged(err error) error {
	if errors.Is(err, backend.ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", backend.ErrDamaged, err)
}
