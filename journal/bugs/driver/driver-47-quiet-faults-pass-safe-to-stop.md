# driver-47: `safe-to-stop` counted on links and disks that nothing was using

**Found by** an independent test of the operator's tools, which attacked the fix of driver-62 on real processes.

**How it showed.** Status was healthy, `safe-to-stop` succeeded, and writes then stopped. In one case the link between two followers dropped every packet. In another a follower's disk had failed while its groups were quiet. In a third the link lost only large packets.

**The cause.** The transport's watchdog does not listen on a connection that carries no messages, so a dead one stayed open. And nothing wrote to the disk.

**The fix.** A peer that has kept the failure detector's rhythm, and is then silent for three election timeouts ([now one and a half](../pauses/pauses-17-a-connection-to-a-vanished-machine.md)), has its connections closed once. The next dial fails, and the host reports that as before. To report the silence itself would be wrong for good if the peer had merely stopped its rhythm.
`safe-to-stop` and the driver first have a host's peers write a small file, unless they have just synced their logs (`fleet/disk_probe.go`). One that fails says so in its report until a write works, and no group counts on it.

**The tests.** `TestALinkBetweenFollowersThatDropsEverythingInSilenceIsAProblem` and `TestSafeToStopDoesNotCountOnAQuietVoterThatCannotWrite` failed without the fixes. The finder's scripts for these two pass.

**The cost.** Each sync of the log reads the clock once more. `safe-to-stop` surveys twice, and waits 5 s for a disk that hangs.

**The third case,** and a cut between hosts with over 64 peers, which keep no rhythm. Padded keepalives would only stall the connection, and the small handshake of the next would succeed. It takes a large message with an answer.
We had thought that hosts of 93481c62 know none, but they return the leadership policy's path probes. So the order that tries a peer's disk now also names the other voters that it would need, and it sends each a probe (`transport/trial.go`).
One that is not back in 5 s, the disk's limit, makes that peer unreachable in the report until a later one is. Probes on a timer were not built: they leave a time in which the report is false, and cost every idle link bytes.
`TestSafeToStopDoesNotCountOnAnIdleLinkThatLosesLargePackets` was an expected failure, and passes unchanged. `TestAnIdleLinkThatIsCutFailsATrialUntilItHeals` has hosts without a rhythm.
It costs a connection of the bulk lane and 64 KiB for each such pair of voters, and `safe-to-stop` takes 5 s when it first meets a bad link. A link that snapshots fill for that long is refused until the probe is through.

**A regression, found by CI.** A host that could not dial its peer, though the peer could dial it, never opened the bulk lane, and so reported the link as cut for good. A probe now takes the data lane once that dial has failed (`TestALinkThatOnlyTheOtherEndCanDialPassesATrial`).

**Open.** Status by itself tries nothing. A link between two hosts of 93481c62 is not tried. The disk's probe writes to the store's own folder, and not to a backend's other disk.
