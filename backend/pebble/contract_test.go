package pebble

import (
	"errors"
	"testing"

	"go.uber.org/goleak"

	"github.com/afloat-raft/afloat/backend/backendtest"
)

// small flushes and compacts within the first MiB.
var small = Driver(WithMemory(1 << 20))

// No failure in any test may leave one of Pebble's goroutines behind.
func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestContract(t *testing.T) {
	backendtest.Run(t, backendtest.Suite{Driver: small})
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
