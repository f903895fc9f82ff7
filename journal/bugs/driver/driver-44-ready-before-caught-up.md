# driver-44: `/readyz` said 200 for a host that no group could count on

**Found by** a review of the operator's commands, on real processes.

**How it showed.** A tool restarted hosts in turn, and went on when `/readyz` said 200. One host had lost its disk, and was ready while all its replicas were stale. The next restart stopped writes. A drained host was ready too.

**The cause.** The probe asked only whether each replica knew a leader.

**The fix** (`fleet/ready.go`). It fails while the host is drained or full. After a start or any trouble of its own, the host surveys its peers, and applies the judgement of `safe-to-stop` to itself until that has passed once.
To ask at every probe would cost a large fleet thousands of reports a second, and would let one leader's broken admin port take all its followers out of a load balancer.

**The tests.** Those of `fleet/ready_test.go` failed without the fix. The finder's script passes.

**The cost.** A load balancer gives no traffic to a host that is catching up, drained or full.

**What is left.** A host that falls behind later, or loses a link to another follower, stays ready.
