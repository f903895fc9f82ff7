package replica

import (
	"errors"
	"io"
	"testing"
)

func TestARefusalAfterAnAttemptInDoubtKeepsItsReasonAndClaimsNothing(t *testing.T) {
	err := AfterDoubt(ErrBusy)
	for target, want := range map[error]bool{ErrBusy: true, ErrUnknown: true, ErrRefused: false, ErrNotApplied: false, ErrInvalid: false} {
		if errors.Is(err, target) != want {
			t.Errorf("it matches %q: %v", target, !want)
		}
	}
	for _, other := range []error{nil, io.EOF, ErrIDReused} {
		if errors.Is(AfterDoubt(other), ErrUnknown) {
			t.Errorf("%v is put in doubt", other)
		}
	}
}
