# core-154: late news made a replica stale whose vote no leader had needed

**Who found it.** The simulator, in seed 75009776 at b81417cd.

**How it showed.** A group of three had no leader for 40 s after the faults had ended. Two of its replicas were stale.

**The cause.** Host 2 was put back, and no handshake showed that at first. It voted for host 3 in a handover that the two proven voters would have won anyway, and then caught up and was proven.
The simulator took it for healed, and put back host 3's disk. 66 ms later a peer showed host 2 to be old. A replica that has voted while unproven is not spared by such news, since its leader may rest on old disks.
No host was waiting for answers, so [core-141](core-141-old-disks-outran-their-answers.md) is not the cause. It is the cost of that older rule, which the known issues already named.

**It is open.** No write is lost, and `group recover` brings the group back. The replica could be spared if it knew that its vote was not counted, for example because it had answered no pre-vote.
That loosens a rule of safety to gain availability after two restores within a second, and was not tried.

**The test.** `TestAReplicaWhoseVoteWasNotNeededIsSparedByLateNewsOnceItHasCaughtUp` is expected to fail. It passes if the request for the vote is held back.

**Seen again** in seed 101746 at ba9a1e0c, with the same steps: host 1 votes in a handover, is proven by a `Rejoin`, and is shown to be old by the restored host 3. The seed passes if the vote is not held against it.
A rule for handovers alone would not close the case, since an ordinary election can do without the vote too.
