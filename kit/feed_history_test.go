package kit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

func (d desk) publish(numbers ...int) {
	d.t.Helper()
	for _, n := range numbers {
		d.want(fmt.Sprint(n), "", nil, Step{"publish", "", n})
	}
}

// warehouse is a consumer that does as Follow says.
type warehouse struct {
	known map[string]bool
	taken []int
	// whileHandling, unless nil, runs once, before the cursor moves.
	whileHandling func()
}

// follow returns nil if the feed has become quiet.
func (w *warehouse) follow(d desk) error {
	ctx, cancel := context.WithTimeout(d.t.Context(), 10*time.Second)
	defer cancel()
	err := d.events.Follow(ctx, d.Client(), "warehouse", func(events []Event[int]) error {
		for _, e := range events {
			if !w.known[e.Name] {
				w.known[e.Name], w.taken = true, append(w.taken, e.Value)
			}
		}
		if f := w.whileHandling; f != nil {
			w.whileHandling = nil
			f()
		}
		return nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return nil
	}
	return err
}

func (w *warehouse) want(d desk, want ...int) {
	d.t.Helper()
	if err := w.follow(d); err != nil || !slices.Equal(w.taken, want) {
		d.t.Fatalf("the consumer has taken %v, %v; want %v", w.taken, err, want)
	}
}

func newWarehouse() *warehouse { return &warehouse{known: map[string]bool{}} }

// wayBack returns a function that takes the group that serves "key" back to its present state.
func (d desk) wayBack() func() {
	m := d.fleet.machines[d.fleet.servers(route.SlotOf("key"))[0]]
	var saved bytes.Buffer
	d.fleet.mu.Lock()
	defer d.fleet.mu.Unlock()
	check(d.t, m.Snapshot(afloat.Point{})(&saved))
	return func() {
		d.fleet.mu.Lock()
		defer d.fleet.mu.Unlock()
		check(d.t, m.Restore(afloat.Point{Stamp: afloat.Stamp{1}}, bytes.NewReader(saved.Bytes())))
	}
}

// The clock stands still, so the time does not tell the events apart.
func TestEventsAfterARestoreHaveNewNamesAndThoseInTheBackupKeepTheirs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, w := newDesk(t), newWarehouse()
		d.publish(1, 2)
		backup := d.fleet.backUp(t, d.fleet)
		d.publish(3, 4)
		w.want(d, 1, 2, 3, 4)
		check(t, d.fleet.restore(backup))
		d.publish(5, 6, 7)
		w.want(d, 1, 2, 3, 4, 5, 6, 7)
		check(t, d.fleet.restore(backup))
		d.publish(8)
		w.want(d, 1, 2, 3, 4, 5, 6, 7, 8)
	})
}

func TestACursorDoesNotPassEventsThatTookThePlaceOfThoseItsConsumerHasRead(t *testing.T) {
	for _, after := range [][]int{{4}, {4, 5}, {4, 5, 6}} {
		synctest.Test(t, func(t *testing.T) {
			d, w := newDesk(t), newWarehouse()
			d.publish(1)
			w.want(d, 1)
			goBack := d.wayBack()
			d.publish(2, 3)
			w.whileHandling = func() {
				goBack()
				d.publish(after...)
			}
			w.want(d, append([]int{1, 2, 3}, after...)...)
		})
	}
}

func TestAConsumerIsToldIfTheEventsThatTookThePlaceOfItsOwnAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, w := newDesk(t), newWarehouse()
		w.want(d)
		check(t, d.events.Retain(t.Context(), d.Client(), 1))
		goBack := d.wayBack()
		d.publish(1)
		w.whileHandling = func() {
			goBack()
			d.publish(2, 3)
		}
		if err := w.follow(d); !errors.Is(err, ErrFellBehind) {
			t.Fatalf("the consumer has taken %v, %v", w.taken, err)
		}
	})
}

func TestAConsumerDoesNotWaitForEventsThatTheGiverHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, w := newStepped(t, newScripted(1, 0)), newWarehouse()
		d.publish(1)
		m := d.moveOf("key")
		recoverGiver := d.survivorOf(m.From)
		d.publish(2)
		d.move(m)
		d.publish(3)
		recoverGiver()
		w.want(d.desk, 1, 3)
	})
}

func TestAConsumerIsToldOfEventsThatWereDroppedWhereItHasNoCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, w := newStepped(t, newScripted(1, 0)), newWarehouse()
		m := d.moveOf("key")
		var asSplitAddsIt bytes.Buffer
		check(t, d.fleet.machines[m.To].Snapshot(afloat.Point{})(&asSplitAddsIt))
		w.want(d.desk)
		d.fleet.mu.Lock()
		check(t, d.fleet.machines[m.To].Restore(afloat.Point{Stamp: afloat.Stamp{1}}, &asSplitAddsIt))
		d.fleet.mu.Unlock()
		d.move(m)
		check(t, d.events.Retain(t.Context(), d.Client(), 1))
		d.publish(1, 2)
		if err := w.follow(d.desk); !errors.Is(err, ErrFellBehind) {
			t.Fatalf("the consumer has taken %v, %v", w.taken, err)
		}
		check(t, d.events.Skip(t.Context(), d.Client(), "warehouse"))
		w.want(d.desk, 2)
	})
}

func TestAConsumerThatFailedAtItsFirstEventIsToldWhenThatIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		check(t, d.events.Retain(t.Context(), d.Client(), 1))
		d.publish(1)
		if err := d.events.Follow(t.Context(), d.Client(), "warehouse", func([]Event[int]) error { return errNo }); !errors.Is(err, errNo) {
			t.Fatal(err)
		}
		d.publish(2)
		if err := newWarehouse().follow(d); !errors.Is(err, ErrFellBehind) {
			t.Fatalf("the consumer gets %v", err)
		}
	})
}

func TestAConsumerOfAnOlderBuildReadsEventsWithANewField(t *testing.T) {
	type old struct{ Cents int }
	type wider struct {
		Cents int
		Fee   int `cbor:",omitzero"`
	}
	s := &Service{Name: "bank"}
	feed := NewFeed[wider](s, "books")
	pay := NewCommand(s, "pay", func(tx *Tx, cents int) (int, error) {
		feed.Publish(tx, wider{cents, 1})
		return 0, nil
	})
	box := NewSandbox(s, newYear)
	defer box.Close()
	must(pay.Do(t.Context(), box.Client(), "ada", "1", 5))
	err := NewFeed[old](new(Service), "books").Follow(t.Context(), box.Client(), "warehouse", func(events []Event[old]) error {
		return Refusal(fmt.Sprint(events[0].Value))
	})
	if !errors.Is(err, Refusal("{5}")) {
		t.Fatalf("the consumer gets %v", err)
	}
}
