# driver-62: `safe-to-stop` allowed an outage, beside a cut link or a full disk

**Found by** an independent test of upgrades, on real processes.

**How it showed.** Of three hosts, 2 and 3 could not reach each other. Status was healthy, `safe-to-stop --host 1` succeeded, and after that host's stop no write worked. Likewise if host 3 had a full disk while its groups were quiet.
By reading, the same test found that the application's own groups were not counted.

**The cause.** A voter was judged by its leader alone. A leader knows only its own links, and calls a follower healthy that has all of its log.

**The fix.** Each host reports the peers that it fails to dial and has no connection with. One function, `commitsWithout`, judges the voters that would remain: those with room must be a majority, and [enough of those must reach each other](driver-63-cut-links-held-up-the-way-back.md).
`safe-to-stop`, the driver, its plans and status's way back all go through it. A cut link between two voters of a group is a problem in status. `safe-to-stop` also counts unlisted groups that have a leader.

**Options that were dropped.**
- Asking only that *some* remaining voter reaches a majority. That voter may lack the newest log, and then nobody can be elected.
- Calling a full voter unreliable everywhere. A host with a full disk would then never count as caught up after its restart, and a fleet whose disks are all full could not go back. Now such a fleet goes back, since it takes no writes either way.
- Reporting every voter without a connection. A voter that was just added has none for up to a second, so status would be unhealthy after each repair.

**The tests.** `TestAHostIsSparedOnlyIfTheRemainingVotersCanCommit`, `TestACutLinkIsAProblemAndTheHostThatBridgesItIsNotSafeToStop` and `TestSafeToStopCountsTheApplicationsOwnGroups`. Both of the finder's scripts pass.

**The cost.** With three replicas, a rollout in either direction waits while the other two hosts of a group are cut from each other, or one of them is full. A report has one more field, which earlier builds skip.

**What is left.** A link that drops packets in silence shows only after about 5 s: the watchdog's 2 s, the next dial, and its 2 s. Beyond 64 peers an idle link is not watched at all. A cut between two hosts of 93481c62 is not reported.
The driver, status's other lines and `/readyz` do not count the application's own groups.
