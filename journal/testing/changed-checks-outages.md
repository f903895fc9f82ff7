# Checks that changed with the last work on outages

| check | what changed, and why | how it is as strict |
|---|---|---|
| The stage `earlier-dead-hosts`, its load | Each group also has one writer that stays with each of its first members, as in every other stage that judges promise 9. Before, the measure counted two clients, which pick any host at random after a failure. When both dialled dead hosts, nobody asked the group, and it seemed to have paused. | The judge, its limit of 2 s, the writes that it counts, the faults and the earlier clients are unchanged, and the load is higher. A group that completes no write for 2 s still fails. [One record, judged both ways](../results/dead-hosts-and-anchors.md#the-measure). |
| The simulator's operator, `vouchings.isDue` | It follows a status that asks for a vouching, because two hosts are dead or belong to no cluster, also if the replica is proven under `TrustDisk`. The simulator's page had always said so, but the code did it only for unproven replicas. | It was not: [the second reader](second-reading-before-the-release.md) found it looser. **The change is undone,** and its two seeds are `TestAGroupUnderTrustDiskElectsALeaderWithoutAVouching`, an expected failure. |
| The model of founding | It has the rule that a proposer may delete the blank replicas of an attempt that its own process has given up. | Every line of `checks.txt` is unchanged, and a new one refutes the looser rule `UNOPENED_IF_BLANK`. |
| `TestAFloodOfCostlyReadsIsRefusedAtOnceAndDelaysNoWrite` | It was an expected failure, and is now an ordinary test. `TestAFloodOfLargeReadsIsRefusedAtOnceAndDelaysNoWrite`, which ran half of its cases, is gone. | Its body and cases are the same. |
| The simulator's operator, `recoverFrom` | While a recovery that has outlasted its call goes on, it waits, and does not call again. Each refused repeat used to draw another crash, so a slow recovery was crashed for all of its 40 s. | The limit is the same, and each attempt is still crashed with the same chance as a first. Only seeds in which a call times out take another course. |
