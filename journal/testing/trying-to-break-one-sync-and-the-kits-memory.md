# Trying to break one sync, and the kit's memory

A model that wrote none of the code read the second store format, Pebble's spill files, the kit's rows in memory, disputes, and the doors' bulk question. Then it tried to make them lose data or answer wrongly.
It ran a689f41e, 890422f0 and 8c411af5, on a machine with about ten runnable threads for each core, so only answers count.

**It found no loss and no wrong answer.** It found one outage, which is [a known issue](../../docs/reference/known-issues.md).

## The small build

Most of the new code runs only once something is large. So some runs used a build with small thresholds, which was not committed:

| threshold | shipped | small |
|---|---|---|
| the kit's default cache | 256 MiB | 24 KiB |
| `maxDirtyBytes`, `maxDirtyRows`, `lagBytes` | 4 MiB, 65,536, 256 KiB | 20 KiB, 13, 300 |
| `firstBlocks`, `writesUnderWay` | 16, 2 | 1, 1 |
| Pebble's `spillBytes`, a spill file's size, the sweep's slack | 256 KiB, 32 MiB, 16 MiB | 200, 256 KiB, 256 KiB |

## What was tried

| try | build | outcome |
|---|---|---|
| All tests of `kit`, and of `examples/payments`, whose real processes are killed, split and restored under load | small | They pass. One test of `kit/internal/state` expects a `Sync` that does not lag, and so cannot pass in this build. |
| `machinetest` on the kit, with 40 new histories of 600 entries in place of 2 of 200 | small | It passes. |
| `test/powercut` in format 2: 26 cuts among 10 switches on ext4, and 40 cuts each on ext4 and xfs before the old program goes back | small | Nothing was lost. The old program went back after 48 of those 80. |
| The torture at the seeds 905311, 771203 and 771204: 39 faults of 21 sorts, and 228,607 answered writes | small | Every promise held. |
| Eight stores of format 2 whose only host was killed after its last answer, without their marks: on flat, on Pebble, switched, and switched back, each with a last write of 100 B or 400 kB. That write was zeroed or cut off in each file that had it, or one file was deleted. Then an export, alone or after each sort of rollback | shipped | Of 219 cases, 153 exports had every write, 33 failed with an error, 30 rollbacks were refused, and 3 said that they left stale replicas. None lacked a write in silence. |
| Both real programs of 4e5f285d on those stores: `host`, `inspect`, `verify`, `export`, `discard`, and `rollback` with and without `--allow-stale` | shipped | All 112 refused, and changed no file. |
| Three hosts founded on the real 4e5f285d, under `afloat bench` with values of up to 400 KiB: twice forward, two kills, a freeze, and back; then forward, the commit, and a kill of all | shipped | All 32,459 answers were right. The stores kept format 1 until the commit, and 4e5f285d refused one after it. |
| The same, founded on today's v1, so with format 2 and today's doors throughout | small | All 32,456 answers were right. |

## Applications whose bytes vary

Three hosts on the fake clock, with one to three groups, went forward one host at a time and then back, while each compared its groups every second. The table counts the runs, of 24, in which a group stopped answering.

| what varies | with `SnapshotsVary` | without |
|---|---|---|
| a snapshot, once in eight, as a map of two keys does | 0 | 0 |
| a snapshot, every other time | 0 | 0 |
| a snapshot, in one process of four, as gob's type ids can | 0 | 3 |
| a result, once in eight | **8** | 6 |

The right column breaks the rule for `Snapshot` that 4e5f285d had already. The bold figure is the find. A program that encodes its snapshots from a map is likely to do so with its results, and 4e5f285d did not compare those.
A difference between states must repeat before it counts, but a result cannot be asked for again. So when the last old replica has the rarer order, that is a dispute, and a dispute stops the group.

To ignore the results of a kind with `SnapshotsVary` would end that. But results are all that is compared for such a kind, so a faulty build would then pass unseen. The rule was left, since `Apply` has always had to be deterministic.
The changelog has the upgrade step, and `TestAResultThatDiffersByChanceStopsNoGroup` is the expected failure. A kind could instead say that its results vary.

## False alarms

- The first torture broke P6, with "went back with only 0 whole replicas". Its stores had been put on the file system of its runtime folders, so no host kept a mark, as their logs said. The same seed passed with the stores on a disk.
- `TestAZeroedLastWriteNeverPassesForATornOne` failed three times of three on Pebble in format 2. It zeroed no spill file, so it damaged the mirror alone, and did not expect the store's report of that. 6ff09792 had changed the test to do so meanwhile. It was not run again here.

## What was not tried

- A rehearsal was only read in part, and run by the kit's own tests. Nothing was aimed at a leak into live state.
- The doors had the torture's faults and the two fleets above, of three to six hosts. Nothing was aimed at `CLUSTER LEADERS`, such as an index from a replica that a recovery has left behind.
- No disk was filled, and no host was started on the eight damaged stores.
- The kit met real kills only in the tests of `examples/payments`, and no real power cut. Its tests in the small build ran out of their five minutes under `-race`, with no race reported until then.
