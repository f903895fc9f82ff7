package timerslack

import (
	"errors"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// With cgo, and so with the race detector, Go cannot reach every thread.
func TestEveryThreadGetsTheSlackOrNoneDoes(t *testing.T) {
	want, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err := Relax(); err == nil {
		want = int(slack)
	} else if !errors.Is(err, errors.ErrUnsupported) {
		t.Fatal(err)
	}
	const threads = 16
	var locked sync.WaitGroup
	locked.Add(threads)
	for range threads {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if got, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); got != want || err != nil {
				t.Errorf("a thread has a slack of %d ns, not %d: %v", got, want, err)
			}
			locked.Done()
			locked.Wait()
		}()
	}
	locked.Wait()
}
