# driver-52: status was healthy while unequal election timeouts caused elections without end

**Found by** an independent test of the product's reports, on real processes.

**How it showed.** One host of three was restarted with `--election-timeout 10s`. Terms rose by about 30 in 15 s, and status was healthy.

**The cause.** `Config` demands equal timeouts, the flag's help did not say so, and nothing checked it.

**The fix.** Hosts report their timeouts. A difference is a problem in status, except while a driver is at work, which may be changing them.

**The test.** `TestUnequalElectionTimeoutsAreAProblem` failed without the fix. The finder's script passes.

**The elections.** A leader with 10 s sends a heartbeat every 3 s, and its followers waited for 1 s. The failure detector and the watchdog likewise expected it to speak at their own pace.

| | verdict |
|---|---|
| A host runs at the shortest, or longest, timeout of its peers. | Not built. Two neighbours can then still differ, unless the value spreads through the fleet, and something must take it back. |
| Each speaks as often as its quickest peer needs. | Not built. A shard's beat would have to change while it runs. |
| **Each listens by the longer timeout of the two.** | Chosen. It needs no agreement, and an operator who raises the timeout wants more patience. |

The handshake now names the timeout. A follower waits for its leader by the longer one, and the detector and the watchdog of that link go by it too. A follower puts off applying only as long as its leader would, or a quicker leader would call it unhealthy.

`TestAHostWithALongerElectionTimeoutCausesNoElections` was an expected failure, and passes unchanged.

**The cost.** Five bytes in a handshake, which 93481c62 skips. While the timeouts differ, a silent leader can cost the longest of them, so status still calls that a problem.

**What is left.** A host of 93481c62 neither names its timeout nor heeds another's. Change the timeout after the upgrade, and not with it.
