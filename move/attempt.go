package move

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/afloat-raft/afloat"
)

const (
	// patience is the timeout for writing one entry. frozenPatience is the timeout for the last steps of a move, during
	// which no group serves the slots. If those steps take longer, the attempt fails, and the giving group serves the
	// slots again.
	patience, frozenPatience = 10 * time.Second, time.Second
	// catchUpBytes is the size of a page of changed rows. It is larger than a page of scanned rows, so that the copy
	// catches up with the writes.
	catchUpBytes = 8 * PageBytes
	// The giving group stops serving the slots, so that the copy can finish, once at most freezeBytes of changes are
	// left to copy. It also does so after maxRounds pages that each took all the changes that were waiting.
	freezeBytes, maxRounds = PageBytes / 4, 8
)

var (
	errBusy    = errors.New("it is busy with another move")
	errRefused = errors.New("it has refused a step of the move")
)

// writer writes the log entries of slot moves. Each entry carries the highest cross-group snapshot number (cut) and
// application level that any earlier answer has reported. So a receiving group is never at a lower level than the rows
// that it is given.
type writer struct {
	groups Groups
	cut    uint64
	level  uint16
}

func (w *writer) write(ctx context.Context, group afloat.GroupID, e entry) (a answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	e.Cut = w.cut
	req := afloat.Request{Command: encode(&e), Level: w.level, Frees: e.Step != page} // A full disk must not keep slots frozen.
	result, err := w.groups.Step(ctx, group, req)
	for ; errors.Is(err, afloat.ErrUnknown) && ctx.Err() == nil; result, err = w.groups.Step(ctx, group, req) {
		sleep(ctx, minPause)
	}
	if err == nil {
		err = cbor.Unmarshal(result, &a)
	}
	switch w.cut, w.level = max(w.cut, a.Cut), max(w.level, a.Level); {
	case err != nil:
	case a.Verdict == taken:
		return a, nil
	case a.Verdict == busy:
		err = errBusy
	default:
		err = errRefused
	}
	return a, fmt.Errorf("group %d: %w", group, err)
}

// attempt is one try at carrying out a move, by the host that leads the giving group. protocol.go lists its steps.
type attempt struct {
	writer
	replica *Replica
	out     Giving
	founded int
	number  uint64
	pages   uint64
	// frozenAt is when this attempt asked the giving group to stop serving the slots, or zero.
	frozenAt time.Time
}

func (a *attempt) toGiver(ctx context.Context, e entry) (answer, error) {
	e.Attempt = a.number
	return a.write(ctx, a.replica.group, e)
}

func (a *attempt) toTaker(ctx context.Context, e entry) error {
	e.Peer, e.Attempt, e.Founded = a.replica.group, a.number, a.founded
	_, err := a.write(ctx, a.out.To, e)
	return err
}

// run takes the move from its current phase to its end. If undoFor is not nil and the move is not yet committed, run
// undoes the move, and records undoFor as the reason.
func (a *attempt) run(ctx context.Context, undoFor error) error {
	giver, err := a.write(ctx, a.replica.group, entry{Step: claim})
	switch a.out, a.founded, a.number = giver.State.Out, giver.State.Founded, giver.State.Attempt; {
	case err != nil || a.out.Phase == Idle:
		return err
	case a.out.Phase == Copying && undoFor != nil:
		giver, err = a.toGiver(ctx, entry{Step: undo, Ending: Ending{Undone: strings.ToValidUTF8(undoFor.Error(), "?")}})
	case a.out.Phase == Copying:
		if err = a.copyAndSeal(ctx); err == nil {
			giver, err = a.toGiver(ctx, entry{Step: commit})
		}
	}
	switch {
	case err != nil:
	case giver.State.Out.Phase == Given:
		err = a.toTaker(ctx, entry{Step: activate, Moves: giver.State.Moves})
	default:
		err = a.toTaker(ctx, entry{Step: drop})
	}
	if err != nil {
		return err
	}
	var ending Ending
	if !a.frozenAt.IsZero() {
		ending.Frozen = time.Since(a.frozenAt)
	}
	_, err = a.toGiver(ctx, entry{Step: finish, Ending: ending})
	return err
}

// copyAndSeal copies the slots to the receiving group, freezes them, and sends the last changes. It returns nil once
// the receiving group's copy is sealed, which means complete.
func (a *attempt) copyAndSeal(ctx context.Context) error {
	if err := a.toTaker(ctx, entry{Step: open, Slots: a.out.Slots}); errors.Is(err, errBusy) {
		a.dropAbandonedCopy(ctx, a.out.To)
		return err
	} else if err != nil {
		return err
	}
	if err := a.awaitClaim(ctx); err != nil {
		return err
	}
	t := a.replica.watch(a.out.Slots, a.number)
	defer a.replica.unwatch(t)
	if err := a.copy(ctx, t); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(ctx, frozenPatience)
	defer cancel()
	a.frozenAt = time.Now()
	giver, err := a.toGiver(ctx, entry{Step: freeze})
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return fmt.Errorf("this host's replica has not applied the freeze: %w", ctx.Err())
	case <-t.life.Done():
		if err := context.Cause(t.life); !errors.Is(err, errFrozen) {
			return err
		}
	}
	for t.waiting() > catchUpBytes { // The rest fits in one entry with the baggage.
		if _, err := a.sendChanges(ctx, t, entry{}); err != nil {
			return err
		}
	}
	_, err = a.sendChanges(ctx, t, entry{Seal: true, Baggage: giver.Baggage})
	return err
}

// awaitClaim waits until this host's replica has applied the entry that began the attempt, which another replica may
// have answered. Until then this replica may lack some of the slots' rows.
func (a *attempt) awaitClaim(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep(ctx, minPause) {
		if s := a.replica.written.Load(); s == nil {
			return errClosed
		} else if s.Attempt >= a.number {
			return nil
		}
	}
	return ctx.Err()
}

// copy sends the slots' rows, and then the changes that t has collected meanwhile, until few are left. Pages take
// effect in order, and a row that changes after t began to collect is sent again after that change. So the receiving
// group ends up with each row's latest value.
func (a *attempt) copy(ctx context.Context, t *tap) error {
	for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
		rows, next, err := a.replica.store.Scan(a.out.Slots, cursor)
		if cursor = next; err == nil && len(rows) > 0 {
			err = a.sendPage(ctx, entry{Rows: rows})
		}
		if err == nil && t.waiting() >= PageBytes {
			_, err = a.sendChanges(ctx, t, entry{})
		}
		if err = errors.Join(err, context.Cause(t.life), ctx.Err()); err != nil {
			return err
		}
	}
	for rounds := 0; rounds < maxRounds && t.waiting() > freezeBytes && t.life.Err() == nil; {
		left, err := a.sendChanges(ctx, t, entry{})
		if err != nil {
			return err
		} else if left == 0 {
			rounds++
		}
	}
	return context.Cause(t.life)
}

func (a *attempt) sendChanges(ctx context.Context, t *tap, e entry) (left int, _ error) {
	e.Rows, left = t.take(catchUpBytes)
	return left, a.sendPage(ctx, e)
}

func (a *attempt) sendPage(ctx context.Context, e entry) error {
	a.pages++
	e.Step, e.Page = page, a.pages
	return a.toTaker(ctx, e)
}
