# Checks that changed with the check of the second format

No limit, load or seed was changed. [The record](check-of-the-second-format.md) has the runs.

| check | what changed | why |
|---|---|---|
| the rig's `wrong-*` and `earlier-wrong` | After the halt, the stage waits for a status that the other hosts have answered, and judges that. It used to judge the first. | At a load average of 480 it found that more than the canary was touched. The hosts' logs show no start of any other release, and the next status agrees. A host that misses status's 3 s shows no program, which the stage took for a changed one. The finding did not print what it had read, so that cause is inferred. |
| the rig's `behind-doors-level-2` | The earlier build is changed to know only kv's level 2. Doors must send no batch before this build's commit, as they once had to. The stage as it was is now `behind-doors-level-4`. Both doubt a run at any other level. | No stage had met kv's level 2 since 4e5f285d became the earlier build. |
| the rig's `earlier-v1` and `earlier-v2` | Every store must have format 1 before the commit, and format 2 after it. | new promise 402 |
| `TestAZeroedLastWriteNeverPassesForATornOne` | It also zeroes the last write in Pebble's spill files. | Since bc6dc9e3 a large last write is not in Pebble's log. The test then damaged only the mirror, and failed on the right report that the mirror differs. With the spill file zeroed, 32 more cuts lost nothing, and three of them hit a spill file. |
