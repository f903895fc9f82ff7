# flakes-41: too many fleets for one race detector

**How it showed.** CI refused 7de9612. Under the race detector, `TestARetiredHostIsRefusedEvenWhileItsPeerStarts` and `TestGoingBackToAnEarlierBuildGetsPastTheReplicasThatHaveStopped` ran out of their minute.
Five tests of `fleet` had done so before on a busy machine, which we put down to that machine.

**The cause.** They were starved, by the other tests of their own process. On 32 cores `go test` ran 32 fleets at once, some 150 hosts, under one detector.
The kernel then flushed about 350,000 TLBs a second, and two fifths of the processor time was its own. The virtual machine lost a further 10 to 47% to its neighbours.
In eight processes the same tests caused about a seventh of the interrupts. The processor time of single tests, each in a process of its own:

| test | with the detector | its limit |
|---|---|---|
| `…RefusedEvenWhileItsPeerStarts`, which moves 300 replicas over TLS | 60 s, when it ran out | 64 s |
| `…ForwardBackForwardCommitLosesNoWrite` | 55 s | 67 s |
| `…GoingBackToAnEarlierBuild…`, which waits for 19 s by design | 12 s | 65 s |
| any other test of one fleet | under 20 s | over 60 s |

A profile of the first and the third shows no loop that spins. The third did not hang in 120 runs on busy cores, five at a time, and took 39 s at most. Thirty at a time on three cores all ran out.

**The fix.** In `make test` each test of `fleet` has a process of its own, with four cores if there are that many. The first two run without the detector, and `make test-full` runs them with it, one at a time.
No test, limit, load or seed has changed.

**The cost.** A race that only those two would show is found by `make test-full`, and no longer by CI.
