# app-2: with one host silent, a client's first write took 10 to 20 s

**How it showed.** On a group that had seen over 4,096 clients, a new or idle client's write waited until the silent host's connection was given up, and could then end in `ErrUnknown`.

**The cause.** The write's `after` was 0, or old, so the member that it moved to said `TOOOLD`. It could not take a new number while the silent host had an attempt under the old one.

**The fix** (`kv/hold.go`). A write is held, without a number, until the client has heard the group's index within the last second. If need be a read fetches that. The read is a call like any other, so it leaves
a silent host as soon as the group serves through another. The rule for taking a new number is unchanged, so a write still takes effect once. A write that ends while it is held is "not applied".

What remains: if the group forgets the client between that index and the retry, which takes 4,096 other clients, or 65,536 of their requests under way, in about two seconds, nobody but the silent host can say whether the write ran. It waits 2 s for that, where it waited up to 20 s, and then ends in `ErrUnknown`.

**The tests.** In `TestAClientsFirstWriteDoesNotWaitForASilentHost` the cases with 4,200 earlier clients took 10 s and 20 s without the fix, and take a fraction of a second with it. `kv/hold_test.go` has the rules.
The tests' stage answers the new read by itself, with no index, so that the older tests see what they saw before.

**The cost.** One linearizable read before a write to a group that the client has not heard of for a second; not measured. No format changes.

**Attack.** Someone else sent a million increments with deadlines from 1 µs up, while connections were cut, the index went stale and the client was closed, and again under the race detector.
Each callback came once, and every count lay within what the errors allowed.

**A client that is forgotten meanwhile.** `TestAForgottenWriteAtASilentHostSoonEndsAsUnknown` took 20 s without the shorter wait. The cost: if that host was only paused, for 2 to 20 s, the caller gets `ErrUnknown` where it could have had the answer.

`TestAWriteOfAClientThatIsForgottenMeanwhileDoesNotWaitForASilentHost` also demands that the write succeeds, and is still expected to fail. A client that takes a new number at once was tried. It passes that test in 0.6 s, and in the new one, where the write
arrived and only its answer was lost, it counts twice. The client reads the same bytes in both. A group that remembered more would need a new level, since every replica must forget alike, and would only move the bound.
A second reader agrees that the client cannot tell, and found no path on which the shorter wait gives a false "not applied". A leader could tell by searching its log from the write's index, while that is kept. That would be a new request, and was not tried.
