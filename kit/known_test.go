//go:build known_failures

package kit

import (
	"testing"
	"time"
)

func TestAnIDWithoutADateDoesNotRunAgainAfterKeepIDs(t *testing.T) {
	d := newDesk(t)
	d.want("1", "", nil, countA)
	d.Advance(3 * d.KeepIDs)
	_, _ = d.run.Do(t.Context(), d.Client(), "key", "1", []Step{countA})
	d.want("2", "a=1 ", nil, scan)
}

func TestADateThatCannotBeStoredStopsNoGroupInTheHandlerOfAMessage(t *testing.T) {
	s := &Service{Name: "dates"}
	due := NewValue[time.Time](s, "due")
	remind := NewMessage(s, "remind", func(tx *Tx, seconds int64) { due.Put(tx, time.Unix(seconds, 0)) })
	set := NewCommand(s, "set", func(tx *Tx, seconds int64) (int, error) {
		remind.Send(tx, tx.Key(), seconds)
		return 0, nil
	})
	box := NewSandbox(s, newYear)
	defer box.Close()
	defer func() {
		if stop := recover(); stop != nil { // A sandbox panics where a replica would stop.
			t.Error(stop)
		}
	}()
	_, _ = set.Do(t.Context(), box.Client(), "ada", "1", 1_900_000_000_000)
}
