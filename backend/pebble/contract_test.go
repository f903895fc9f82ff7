package pebble

import (
	"errors"
	"testing"

	"go.uber.org/goleak"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
)

// small flushes and compacts within the first MiB.
var small = Driver(WithMemory(1 << 20))

// eager is small, and has flushes, compactions and sweeps under way all the time.
var eager = func() backend.Driver {
	d := small
	d.Open = func(o backend.Options) (backend.Backend, error) {
		b, err := small.Open(o)
		if err == nil {
			b.(*instance).sweeper.slackBytes = 1
		}
		return b, err
	}
	return d
}()

// No failure in any test may leave one of Pebble's goroutines behind.
func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestContract(t *testing.T) {
	backendtest.Run(t, backendtest.Suite{Driver: eager})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(tb testing.TB, errs ...error) {
	tb.Helper()
	if err := errors.Join(errs...); err != nil {
		tb.Fatal(err)
	}
}
