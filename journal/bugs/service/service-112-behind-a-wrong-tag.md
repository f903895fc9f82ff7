# service-112: a command ran behind a TAG that was no number

**Found by** a search for tests that fail by chance: `TestNothingRunsBehindAFailureWhoseKeysAreUnknown` did, once in 300 runs, and here once in 3,200.

**The cause.** That one refusal built its request by itself, without the time of its arrival or the fact that more had come. So it passed for a lone command whose wait was long over, and opened all slots if the writer ran before the reader had the next command.

**The fix.** It takes the path of all other requests (`take` in `kv/internal/front/commands.go`). The test then passed 3,200 runs.

**The test.** `TestNothingRunsBehindAWrongTagThatArrivedByItself`, which failed every time.
