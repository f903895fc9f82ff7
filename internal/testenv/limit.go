package testenv

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"
)

// WithLimit is context.WithTimeout for the time limit of a whole test. A test that uses over half of its limit can fail
// on a busy machine, so it is noted in the file that AFLOAT_NEAR_LIMITS names. `make test-ci` prints that file.
func WithLimit(parent context.Context, t testing.TB, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(parent, limit)
	began := time.Now()
	context.AfterFunc(ctx, func() {
		if used := time.Since(began); used > limit/2 {
			noteNearLimit(fmt.Sprintf("%s used %.0f s of its %.0f\n", t.Name(), used.Seconds(), limit.Seconds()))
		}
	})
	return ctx, cancel
}

// noteNearLimit drops the note if no file is named or it cannot be written, since no test depends on it.
func noteNearLimit(note string) {
	if file, err := os.OpenFile(os.Getenv("AFLOAT_NEAR_LIMITS"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644); err == nil {
		_, _ = file.WriteString(note)
		_ = file.Close()
	}
}
