# What only showed on real processes

Several features had passed in package tests and the simulator only. Giving each a test with the
two real programs (`e2e/level_test.go`, `peers_test.go`, `pressure_test.go`) found three faults.

- **No operator's command used joint consensus.** `host replace` took single steps at every level.
  A swap cannot keep the old rule that the directory names only voters, since the directory and the
  group change at different moments. Swapping first would have it name a host with no replica for as
  long as the slowest snapshot of a batch takes. So it is written first, once the learner has caught up,
  and the swap follows. Only this order was built.
- **A host with another host's certificate started**, to be refused by every peer. Now it does not start.
- **A killed driver could keep its claim.** Its last beat was still on its way when the next run began
  to watch, which took it for alive and gave up. `TestAKilledDriverGoesOnWhenItIsRunAgain` hit that on a
  busy machine. The tests in `fleet` had been excusing it. It now takes two beats, some time apart.

The new tests were run against planted bugs. They caught a read before apply, a read before the leader's
own term, level 2 sent to an old peer, a snapshot that starts again after a break, and a host without
limits on buffered and pending bytes. With only the first of those two limits gone, the overload test
still passed. With both in place, 2 GiB sent over 1,024 connections to a host that could commit
nothing took it to between 400 and 660 MiB (five runs, a shared 32-core machine).
