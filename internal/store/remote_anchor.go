package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"time"
)

// The remote anchor, as opposed to the folder of anchor.go, keeps a copy of the mark outside the machine. test/spec/remote_anchor.pml is the model of these rules.
//
//  1. A start writes a floor before the store serves, and the running store raises it. The disk has synced all that
//     a floor names, so a disk that is behind one is old. A floor never shows that a disk is current.
//  2. A stop in good order writes a final value, after which that run acknowledges nothing. It proves the disk of that run,
//     as the mark would. The next start replaces it by compare-and-swap, so it proves one start of one copy.
//  3. STORE records that the store has an anchor, and no start succeeds without that anchor's value.
//     Otherwise a final value would outlast a run, and prove a copy that lacks the run's writes.
//  4. A value that names another run than the disk's last leaves the disk unproven, whatever the mark or TrustDisk says.
//     Either another copy of the store has run, or the anchor was restored and no longer knows whether one has.

const (
	// anchorInterval is how often a running store raises its floor, or checks that the anchor still has it.
	anchorInterval = time.Second
	// anchorPatience bounds each use of the anchor. It is less than closePatience.
	anchorPatience = 7 * time.Second
	// anchorTries bounds the swaps of one move. A swap fails without a fault if an earlier one arrives late.
	anchorTries = 3

	anchorFormat = "boot=%016x sequence=%d generation=%d final=%t"
)

var (
	errAnchorAhead = errors.New("the anchor is ahead of this process, so this machine was put back together with its memory")
	errOtherCopy   = errors.New("another copy of this store has written to the anchor; stop the wrong one first")
)

// anchorValue is what the anchor holds for a store. The zero value is none.
type anchorValue struct {
	mark
	final bool
}

func (v anchorValue) encode() string {
	text := fmt.Sprintf(anchorFormat, v.boot, v.sequence, v.generation, v.final)
	return fmt.Sprintf("%s crc=%08x", text, crc32.Checksum([]byte(text), castagnoli))
}

// decodeAnchorValue takes a damaged value for none.
func decodeAnchorValue(text string) (v anchorValue) {
	if _, err := fmt.Sscanf(text, anchorFormat, &v.boot, &v.sequence, &v.generation, &v.final); err != nil || v.encode() != text {
		return anchorValue{}
	}
	return v
}

// isAheadOf reports whether the disk, whose authority is at sequence, is old. A record without a boot was found to be so by
// an earlier start, whose own writes may since have brought it level.
func (v anchorValue) isAheadOf(r *record, sequence uint64) bool {
	return v.boot != 0 && (sequence < v.sequence || r.generation < v.generation || r.boot == 0)
}

// proves applies rule 2. A start that failed before it moved the anchor has left the disk as the stop did, but for its boot.
func (v anchorValue) proves(r *record, sequence uint64) bool {
	return r.hasRemoteAnchor() && v.final && (v.boot == r.boot || v.boot == r.anchorBoot && v.sequence == sequence)
}

// doubts applies rule 4.
func (v anchorValue) doubts(r *record) bool {
	return r.hasRemoteAnchor() && v.boot != r.boot && v.boot != r.anchorBoot
}

// anchoring is a store's side of its anchor. The start, the goroutine that raises the floor and Close use it in turn.
// Everything else reads only the atomic fields.
type anchoring struct {
	// found is the value that the start has judged the disk by.
	found anchorValue
	// proven and doubted are that value's verdicts by rules 2 and 4.
	proven, doubted bool
	// held is what the anchor was last known to hold.
	held string
	// first is the floor of this run's start, and sent is the highest value that the run has tried to write.
	first, sent mark
	dueAt       time.Duration

	// pair names an authority and a mirror. The floor is known to be beyond every STORE from before those.
	pair atomic.Uint64
	// trouble is why the last move failed, or nil.
	trouble atomic.Pointer[error]
}

func (a *anchoring) err() error {
	if trouble := a.trouble.Load(); trouble != nil {
		return *trouble
	}
	return nil
}

func (s *Store) anchorName() string {
	return strings.TrimSuffix(markName(s.options.Host, s.current().id), markSuffix)
}

// loadAnchor applies rule 3, before the start has changed anything.
func (s *Store) loadAnchor() error {
	a, anchored := &s.anchoring, s.current().hasRemoteAnchor()
	if s.options.Anchor != nil && s.options.AnchorDir != "" {
		return errors.New("a store can have an anchor's folder or a remote anchor, and not both; nothing was changed")
	}
	if s.options.Anchor == nil && anchored && !s.options.anchorLost {
		return fmt.Errorf("%w, and none was given; nothing was changed. Give the host its anchor, "+
			"or leave that with: afloat store unanchor --data %s --anchor URL", ErrNeedsAnchor, s.options.Dir)
	} else if s.options.Anchor == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), anchorPatience)
	defer cancel()
	held, err := s.options.Anchor.Load(ctx, s.anchorName())
	if err != nil {
		return fmt.Errorf("%w; nothing was changed: %w", ErrAnchorUnavailable, err)
	}
	if a.held, a.found = held, decodeAnchorValue(held); anchored && a.found.boot == 0 {
		return fmt.Errorf("%w, and this one has no valid value for %s; nothing was changed. Check that it is the right anchor. "+
			"If that was emptied or is lost, run: afloat store unanchor --data %s --lost", ErrNeedsAnchor, s.anchorName(), s.options.Dir)
	}
	return nil
}

// judgeByAnchor notes the anchor's verdicts, and reports whether the disk is behind it.
func (s *Store) judgeByAnchor(r *record, sequence uint64) bool {
	a := &s.anchoring
	a.proven, a.doubted = a.found.proves(r, sequence), a.found.doubts(r)
	return a.found.isAheadOf(r, sequence)
}

// claimAnchor writes the floor of a start. STORE begins to require a value only once there is one.
func (s *Store) claimAnchor(v verdict) error {
	if s.options.Anchor == nil {
		return nil
	}
	a := &s.anchoring
	if v == behind { // The store has a new id, and the former value stays with the newer disk.
		a.held = ""
	}
	if err := s.moveAnchor(context.Background(), false); err != nil {
		return fmt.Errorf("%w: %w", ErrAnchorUnavailable, err)
	}
	if a.first = a.sent; s.current().hasRemoteAnchor() {
		return nil
	}
	if v != behind || a.found.boot == 0 {
		s.log.Warn("the store now has an anchor: it will not start without that, and builds that know no such anchor, from f88932a2 to 4e5f285d, cannot open it. "+
			"`afloat store unanchor` undoes this", "name", s.anchorName())
	}
	return s.amend(func(r *record) error {
		r.anchorBoot = r.boot
		return nil
	})
}

// moveAnchor tells the anchor how far the disk has come.
func (s *Store) moveAnchor(ctx context.Context, final bool) error {
	ctx, cancel := context.WithTimeout(ctx, anchorPatience)
	defer cancel()
	a, r := &s.anchoring, s.current()
	s.mu.Lock()
	to := anchorValue{mark{boot: r.boot, sequence: s.sequence, generation: r.generation}, final}
	s.mu.Unlock()
	defer func() { a.sent = to.mark }()

	name, next, failure := s.anchorName(), to.encode(), errors.New("it refuses to replace the value that it shows")
	for range anchorTries {
		if a.held != next {
			swapped, err := s.options.Anchor.CompareAndSwap(ctx, name, a.held, next)
			if err != nil {
				failure = err
			} else if swapped {
				a.confirm(next, r)
				return nil
			}
		}
		held, err := s.options.Anchor.Load(ctx, name)
		if err != nil {
			return err
		} else if held == next {
			a.confirm(next, r)
			return nil
		}
		if err := s.mayReplace(held, to); err != nil {
			if errors.Is(err, errOtherCopy) { // That copy's floor is beyond every earlier state of this disk too.
				a.pair.Store(r.pair())
			}
			return err
		}
		a.held = held
	}
	return failure
}

func (a *anchoring) confirm(held string, r *record) {
	a.held = held
	a.pair.Store(r.pair())
}

// mayReplace judges a value that the store has not expected in the anchor. A start replaces only the value that it has judged the
// disk by. A running store also replaces whatever a late swap, a restore of the anchor or another copy of the store has left.
// It never lowers the sync number, so a disk that was behind the floor stays behind it.
func (s *Store) mayReplace(held string, to anchorValue) error {
	switch a, v := &s.anchoring, decodeAnchorValue(held); {
	case held == a.held:
	case a.first.boot == 0:
		return errors.New("the store's value has changed during the start")
	case v.boot == a.first.boot && !a.sent.covers(v.mark):
		return errAnchorAhead
	case v.sequence > to.sequence:
		return errOtherCopy
	case v.boot != a.first.boot && v.generation >= a.first.generation:
		s.log.Error(errOtherCopy.Error())
	}
	return nil
}

// tellAnchor moves the anchor of a store that has started. A failure costs only evidence, so the store serves on.
func (s *Store) tellAnchor(ctx context.Context, final bool) {
	a := &s.anchoring
	before := a.err()
	if a.first.boot == 0 || s.Err() != nil || s.PutBack() {
		return
	}
	id := s.ID()
	err := s.moveAnchor(ctx, final)
	if err == nil && !final {
		err = s.requireAnchorAgain(id)
	}
	switch {
	case errors.Is(err, errAnchorAhead):
		s.Disown(err)
	case ctx.Err() != nil: // Close has begun.
		return
	case err != nil && final:
		s.log.Warn("the anchor was not told of this stop, so the store will be unproven if the machine reboots", "err", err)
	case err != nil && before == nil:
		s.log.Warn("cannot write to the anchor; the host serves on, but could not start again now", "err", err)
	case err == nil && before != nil:
		s.log.Info("the anchor is up to date again")
	}
	a.trouble.Store(&err)
}

// requireAnchorAgain follows a move under an id. A store that has taken that id while it ran has not required its anchor since.
func (s *Store) requireAnchorAgain(id uint64) error {
	if s.current().hasRemoteAnchor() {
		return nil
	}
	return s.amend(func(r *record) error {
		if r.id != id {
			return errUnchanged
		}
		r.anchorBoot = r.boot
		return nil
	})
}

// raiseAnchor raises the floor if that is due. It is for a store without Run.
func (s *Store) raiseAnchor() {
	if a := &s.anchoring; a.first.boot != 0 && s.options.Now() >= a.dueAt {
		a.dueAt = s.options.Now() + anchorInterval
		s.tellAnchor(context.Background(), false)
	}
}

// keepRemoteAnchor raises the floor until Close, which does not wait for a slow request.
func (s *Store) keepRemoteAnchor() {
	ctx, cancel := context.WithCancel(context.Background())
	s.background.Go(func() {
		<-s.quit
		cancel()
	})
	s.repeat(func() bool {
		s.tellAnchor(ctx, false)
		return false
	}, s.anchorWake, time.Tick(anchorInterval))
}

// anchorKnowsMirror reports whether the floor is beyond every STORE that does not name the mirror. Such a STORE, if it
// were put back after a switch, would lead a start to the former authority alone. A switch back has the same pair, and never waits.
func (s *Store) anchorKnowsMirror() bool {
	return s.anchoring.first.boot == 0 || s.anchoring.pair.Load() == s.current().pair()
}

// Unanchor frees a stopped store from its anchor. It is a start and a stop, so the anchor judges the disk once more, and
// is left with a floor that proves no copy. If o.Anchor is nil, the anchor is lost, and the replicas become unproven.
func Unanchor(o Options) error {
	o.anchorLost = o.Anchor == nil
	s, err := begin(o, false, func(s *Store) error {
		if !s.current().hasRemoteAnchor() {
			return nil
		}
		if err := s.start(); err != nil {
			return err
		}
		s.anchoring.first = mark{} // So Close writes no final value.
		return s.amend(func(r *record) error {
			r.anchorBoot = 0
			return nil
		})
	})
	if err != nil {
		return err
	} else if s.authority == nil {
		return s.release()
	}
	return s.Close()
}
