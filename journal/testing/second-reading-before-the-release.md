# A second reading before release 0.1.0

A reader who wrote none of the code since fcf84218b tried to break it, judged its changed checks, and compared the promises with their text at f61102df7. The verdicts are model-labelled.

## One loss: a promotion deleted the last copy

Since 0277026a5 a standby's folder can be promoted without its archive, so it may be the only copy. But the code still treated it as a cache. If one file could not be read, `promote` deleted all of them before it looked at the archive, also with `--no-fence`, and then said that nothing was changed.
On real processes, with the archive and one file moved away, none of the 16 files was left. By reading, another cluster's archive overwrote the folder too, before the question and before the check of the hosts.

Since 110b75f5e the files stay until an update has replaced them, and `promote` refuses another cluster's archive. In the same run, the promotion then succeeded once the file was put back. `TestACopyThatCannotBeReadIsKeptWhileTheArchiveCannotReplaceIt` has the first case; the second was only run by hand.
A folder that is really damaged is still refused whole. That is a known issue.

## What held

| code | what was done | result |
|---|---|---|
| promotion, and cuts without a quorum | Three runs of nine hosts under 24 writers. Three times in each, a cell lost two of its three hosts, and the archiver and the standby were killed at random. `promote` was then started eight times, and killed after a random delay, as were the standby's hosts. One run had `--no-fence`, and two ended without a quorum. | Each key had every write acknowledged before the cut, and none sent after it. A rerun kept the new cluster's writes. |
| founding, 9c09dd194 | Read against its model. A host was killed and wiped at the start of each of ten `grow` commands, under checked load. Only three of the kills fell within a founding, and nothing shows that one reached the new rule. | All 19,167 answers were right. Each first command failed, and its rerun after `host accept` succeeded. |
| the split store, rollouts and rehearsals | Real hosts of 4e5f285d rolled forward, back and forward, with a host frozen for 3 s in each step, and committed. No host was slow enough for the start timeout, and no fork was left behind. | All 18,378 answers were right. |
| `freshness.Judge` | Read line by line against the code that it replaced, with the offline tools. | No difference that matters. |
| 3303dcab6, 6471640bf, 73ce90c1f, 53900a92d, 9e2670fc8 | Read. | Nothing found. |
| the commits that claim to change only comments | Their Go tokens were compared, as far as ef6364cbe. | The claim is true of each. |

## The changed checks

| check | verdict | how it was judged |
|---|---|---|
| [the race detector's overlay](the-detector-and-the-fake-clock.md) | As strict. | Six races were planted on the fake clock, five of them around timers, and each was run 40 times. Five were reported in every run, with the overlay and without. The sixth depends on the schedule: 23 times with it, 24 without. |
| [the store's tests and planted bugs](changed-checks-store-packages.md) | As strict. | A diff by words shows only new names, and the listed changes. The six bugs that moved, and `offline-tool-writes-a-mark`, were planted, and each was caught by every check that it names. |
| [imports and paths](changed-checks-release.md), [the page of known failures](changed-checks-manual.md) | As strict. The rule of imports is stricter. | Read. |
| [the archive's three](changed-checks-archive.md) | As strict. The refused promotion is stricter. | Read. |
| [placement after a repair](changed-checks-scale.md#a-repair-shares-a-dead-hosts-replicas-out) | **Weaker on peers and waves, as its author says:** 16 peers for 8, and a sixth wave. It is stricter on load. | The old limit could be met only by doubling one host, so no test can have both. The fleet also grew from 60 hosts to 600, so no test now bounds the peers of a small fleet without spares. |
| [the load of `earlier-dead-hosts`](changed-checks-outages.md) | As strict for a group that pauses. **It no longer fails if only the clients that dial dead hosts wait.** | P5 excludes that wait. Read, and not run. |
| the simulated operator's vouching | **Looser, and undone in 446d9a8c8.** Under `TrustDisk`, seeds that had no leader got a vouching. | The rule is again that of fcf84218b, and the two seeds are an expected failure. |
| the simulated operator's recovery | As strict. | A recovery that never ends still fails at the same limit. Read. |
| the model of founding, and the flood of reads | Stricter. | One more refuted rule, and one more case that must pass. |
| not listed: `serving` in `test/scripts/fleet/drive.sh` | As strict, unless `LOST` is set. | It then excuses those hosts' groups, and the step `vouch` demands a leader for all. |
| not listed: the tests that run a page's commands | As strict. | The four rewritten pages of installation, backups and archives have as many blocks, lines and promised outputs as before. |
| `bench/dense`, idling (c917a0de4) | A fair method at 125 s, and **too kind at its default of 10 s**. | The old one measured the sweep that it had itself caused. But 10 s usually miss Go's periodic collection. The recorded 0.030 cores is of 125 s. The step from 0.052 is a change of method, and no gain. Read, and not run. |
| `blackout_s` (766cef26a) | Stricter. | It ends with the last pause of over 2 s that a writer saw, and not with the last election. It does not see a group without writers, such as the directory, but the step `serving` still waits for that. Read. |

## The promises' text

The rewrite had widened or softened these, and each is mended:

- P6 named one case in which the old program cannot roll back alone. A detached mirror is another.
- P7 had lost the old disks that are all that is left of a group's former voters, and the old store beneath a volume.
- The fault model had lost the voter that was removed while it was down, and the restart that gives up a newer log.
- The known issues counted "four" undetectable losses, of the fault model's twelve cases. The row on foundings left out the proposer that restarts.

Every other row that has gone was fixed, or was a fault of a check that has been replaced.
