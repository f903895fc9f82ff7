# slow-6: large writes outran a migration's copy for ever

**Found by** a tester of the limits (`limits/5`).

**How it showed.** Disks took 40 MiB a second, and clients wrote 22 in values of 512 KiB. After 200 s a migration stood at 22%, and it showed a few minutes left all along.

**The cause.** A host whose copy does not gain lowers its leaders' credit, down to 256 bytes. But any credit lets one entry of each group through in each round trip, so large writes were not slowed at all.

**The fix.** While the credit is lowered, a follower holds back its acknowledgement of a large write. It answers once the leader says that a write waits for it, which the leader already did for paced catching up.
`afloat storage migrate` gives no time left if the backlog has grown over a minute, and says that the writes outrun the copy.

| `limits/5` | the migration | payments' p99 |
|---|---|---|
| before | 16% after 70 s | |
| after | ended in 21 s | 142 ms |
| that first form (below), on all three hosts at once | 14% after 80 s | 592 ms, and none failed |

**The cost.** The host's replicas lag for up to 12 s, as they did under small writes. A group that needs one meanwhile waits until it has caught up. In a first form it held each entry for a beat even then, and the test timed out.

**What is left.** The last row, which `limits/7` shows on the final form too, and by reading, a state that takes longer than those 12 s to copy. A longer pause would cost the host its place in the leaders' logs, and the snapshots that it then needs would have to be copied too. Only a limit on the clients' writes mends that.

**The tests.** `TestAHostWhoseSwitchCannotKeepUpTakesLargeWritesOnlyIfItIsNeeded` and `TestProgressPromisesNoEndWhileWritesOutrunTheCopy`.
