# The race detector crashes on the fake clock

**Problem.** CI refused fcf84218b, which had passed twice here. The tests of `kv` died under the race detector, and all that was left of the output was a dump of registers, with `rip 0x41c729` and `rbx 0`.

**Trace.** In the same test program built here, that address is `__tsan::SlotLock`, at the first use of the context's slot, which was nil. A context loses its slot for a moment while its own thread takes another, so two threads were using one context.
In Go 1.26's `runtime/time.go`, every timer of a `synctest` bubble fires with the bubble's one context. That is safe for the timers that the bubble's scheduler fires. But a goroutine that sets or polls a timer which is already due fires it itself, and several goroutines can do that at once.

This test has none of our code, and crashed 6 times in 6, twice with the same kind of dump and four times with `CHECK failed: ... slot_locked`, which is golang/go#78156:

```go
synctest.Test(t, func(t *testing.T) {
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() {
			for range 20000 {
				<-time.After(0)
			}
		})
	}
	wg.Wait()
})
```

| option | that test | cost |
|---|---|---|
| run the detector with `GOMAXPROCS=1` | 6 of 6 pass | Tests on the real clock share the process, and would change their timing. Goroutines never run at once. |
| skip fake-clock tests under the detector | not tried | It would no longer see some hundreds of tests, in 17 packages. |
| avoid due timers in our code | not tried | It cannot be done for a ticker that fell due while its goroutine waited for something else. |
| **give those timers the processor's context, as real timers have** | 30 of 30 pass | Two lines of the runtime are changed through `go test -overlay`, in builds with the detector only. |

The last is `.ci/race-overlay`. No test, limit or degree of parallelism changed. The detector now orders a due timer after others of the same processor, where it ordered it after others of the same bubble.
Delete the script when Go has the fix. The `go` command refuses to overlay a toolchain that it downloaded into its module cache, so `make test-ci` needs an installed Go.
