package kit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFeedResumesFromItsCursorAndSaysWhatItHasDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		follow := func(consumer string, handlerErr, wantErr error, want ...int) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			var got []int
			err := d.events.Follow(ctx, d.Client(), consumer, func(events []Event[int]) error {
				for _, e := range events {
					if got = append(got, e.Value); e.Key != "key" || e.ID != fmt.Sprint(e.Value) || !e.Time.Equal(newYear) || e.Number != uint64(e.Value) {
						t.Errorf("the event is %+v", e)
					}
				}
				return handlerErr
			})
			if !errors.Is(err, wantErr) || !slices.Equal(got, want) {
				t.Fatalf("%s gets %v, %v; want %v, %v", consumer, got, err, want, wantErr)
			}
		}
		publish := func(numbers ...int) {
			for _, n := range numbers {
				d.want(fmt.Sprint(n), "", nil, Step{"publish", "", n})
			}
		}
		quiet := context.DeadlineExceeded
		follow("early", nil, quiet)
		publish(1, 2, 1)
		d.want("refused", "", errNo, Step{"publish", "", 0}, refuse)
		follow("a", errNo, errNo, 1, 2)
		follow("a", nil, quiet, 1, 2)
		publish(3)
		follow("a", nil, quiet, 3)

		check(t, d.events.Retain(t.Context(), d.Client(), 40)) // That is room for two.
		publish(4, 5, 6)
		follow("a", nil, ErrFellBehind)
		follow("early", nil, ErrFellBehind)
		follow("new", nil, quiet, 5, 6)
		check(t, d.events.Skip(t.Context(), d.Client(), "a"))
		follow("a", nil, quiet, 5, 6)
	})
}
