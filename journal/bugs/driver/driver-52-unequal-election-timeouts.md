# driver-52: status was healthy while unequal election timeouts caused elections without end

**Found by** an independent test of the product's reports, on real processes.

**How it showed.** One host of three was restarted with `--election-timeout 10s`. Terms rose by about 30 in 15 s, and status was healthy.

**The cause.** `Config` demands equal timeouts, the flag's help did not say so, and nothing checked it.

**The fix.** Hosts report their timeouts. A difference is a problem in status, except while a driver is at work, which may be changing them.

**The test.** `TestUnequalElectionTimeoutsAreAProblem` failed without the fix. The finder's script passes.

**What is left.** The elections go on for as long as the timeouts differ, as in a rolling change of them. To end them, hosts would have to agree on one pace in the handshake, which was not tried.
`TestAHostWithALongerElectionTimeoutCausesNoElections` is expected to fail. Hosts of 93481c62 report no timeout.
