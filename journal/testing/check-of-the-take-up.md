# The check of the take-up

[The rig](../../test/promises/README.md) ran on the merged tree while others still pushed to it. Whoever ran it wrote none of the product's code.

**It saw no lost write, and no wrong value in 7.2 million answers. One call of the library gave a wrong error, [since mended](#again-after-the-last-fixes): `Create` could say that a group exists which does not.**
It was not a whole run: 61 of the 106 stages ran, and only some of those on the last code. So it does not show that every promise holds.
Others found losses and wrong answers that no stage has. The README's known issues have those.

| | seed 19411, from d9590ec9 to f64a2bb0 | seed 20939, at 6b9e90b0 |
|---|---:|---:|
| runs of stages, without the controls | 59 | 12 |
| answers | 6,764,260 | 412,301 |
| of those, to wrapped stock clients | 757,082 | 0 |
| of those, in the read-back | 1,149,062 | 65,787 |
| attempts that were refused | 1,202,046 | 177,275 |
| attempts with no known outcome | 119,960 | 29,290 |
| unmarked writes that were refused | 737 | 975 |
| events of the payments' feed | 127,939 | 63,058 |
| power losses of a host | 359 | 79 |
| restored or wiped disks | 85 | 26 |

Three stages ran at once, on two cores each, where the rig's default is four. Other tests used the same cores, at a load average of 60 to 200, and the rig recorded stalls of up to 692 ms.
A limit of time that was kept there was kept. Where one was missed, these runs cannot tell a slow machine from slower code. That leaves (3), (4) and the pause in (6) open. So is every promise about overload and slow leaders, whose stages did not run.

## What broke

1. **A founding that cannot be repeated (53). This was new.** In all four foundings whose first founder was killed or lost power within 0.1 s, the next call said `ErrExists`, and no host had the group.
   A fleet's hosts all join, so none has a store from `Init`, and `Create` rests on the fleet's word that the group is new. `foundNew` in fleet/enlisting.go keeps that word in memory, while the announcement that ends it is durable.
   A restart before `NoteProposal` leaves neither. The cause was read from the error and the code of 78f291e5 and cbacecd2. A durable note of its own would mend it: `Proposes` would also overrule other hosts' notes.
2. **`grow` waits for an operator (24, 76).** A founder came back on an old disk in mid-founding. The founding then needs `host accept`, as the command says, but status advises only `group add`.
   The rig's operator accepts a store only in a healthy fleet, so the stage gave up after 2 minutes, at its fourth growth of eight. The existing groups served throughout. The stage is unchanged.
3. **Long pipelines (93, 114, 115).** No counter was wrong, and no command ran twice or out of order.
   In `behind-doors`, two pipelines of go-redis with over 300 commands met its timeout of 5 s at level 1. Around the first, a write took 35 ms. In `stock-pipelines`, seven did.
   The guard used to refuse the end of such a pipeline after 3 s. Now the library's timeout ends it, and **all commands of those seven were unknown**. Two pipelines of redis-py with values of 32 KB were still going after 2 minutes.
   They ended in 34 and 40 s at d0ea8a41, on quiet cores, and its other pipelines were 1.5 to 7 times slower here than there. That needs a quiet run.
4. **A pause of 2.7 s after a kill of all hosts (9), in the first draft of `wrong-payments`.** The draft bounded pauses as soon as each group had a leader.
   Three more such kills showed why that is too early: every replica of the kit replays its log, and 30,000 entries were unapplied on each host. The diverged canary won 12 of 17 elections once, and handed them over.
5. **`daemons` (162), not traced.** After `rollout back`, a reading of the processes was wrong, and the reading that the finding printed a moment later was right. The finding now prints what was judged. It passed in one more run, which does not clear it.
6. **The second seed met the busiest machine.** `rollout` and `payments` could not have ended before the final CI, and were stopped, so their histories were not judged. One migration in `rollout` took 105 s.
   `wrong-payments` made no money and gave no wrong answer, but is undecided: with one host cut off, a group paused for 2.5 s, during 1.5 s of which the machine stood still.

## Where the rig was stale

[The changed checks](changed-checks-grow-promises.md) has each change.

- (a) An untagged command on a direct connection now gets `ERR not run` in place of `TRYAGAIN`. That was the only finding of these four runs. Every such error in their histories begins with those words, and none had an effect.
- (b) The stage took the earlier build for one without batches.
- (c) A peer had heard the newer disk, so the unsafe set-up lost nothing. Once the victim is cut off during the copy, the checker finds 58 lost writes.
- `earlier-v1`, `earlier-v2` and `earlier-alone` first could not found a fleet, for want of a token. Those three runs are not in the table.

## Hosts of 4e5f285d

Beside the stages `earlier-*`, the script mixed.sh of the trial merge ran with `AFLOAT_UNMARKED_WRITES=allow`. Three hosts of the released programs roll forward, back and forward under `afloat bench`, commit, grow from 8 groups to 12, and are backed up and restored.
Every step succeeded in all four runs, but for the growth before the commit, which must be refused.

| founded by | to 14d9a9c8 | to 6b9e90b0 |
|---|---|---|
| `afloat` | 12,481 right answers, and 2,792 keys read back | 32,678, and 5,761 |
| `afloat-v1` | 11,055, and 2,588 | 30,670, and 5,465 |

## Each stage

The numbers in bold are the promises that broke.

| stage | seed 19411: verdict, answers and commit | seed 20939, at 6b9e90b0 |
|---|---|---|
| `control-history` | caught, 4,437 at dfd5504e |  |
| `control-trust-disk` | not caught (c), 3,854 at d9590ec9; then caught, 7,328 at dfd5504e | caught, 6,268 |
| `control-no-flush` | caught, 3,291 at dfd5504e |  |
| `control-no-compare` | caught, 6,591 at d9590ec9 | caught, 5,297 |
| `rollout` | old rule (a), 1,686,956 at d9590ec9 | stopped after 5 minutes, with no verdict (6) |
| `two-restored` | old rule (a), 6,731 at d9590ec9 | passed, 6,190 |
| `members-mixed` | passed, 351,591 at dfd5504e |  |
| `way-back` | passed, 250,645 at dfd5504e |  |
| `recovery` | passed, 87,791 at d9590ec9 |  |
| `outages` | passed, 6,489 at d9590ec9 | passed, 8,015 |
| `rot` | passed, 7,533 at f64a2bb0 |  |
| `moved-to-volumes` | passed, 38,451 at d9590ec9 |  |
| `restored-authority` | passed, 31,262 at d9590ec9 |  |
| `backups` | passed, 96,295 at dfd5504e |  |
| `wrong-folder` | passed, 18,488 at d9590ec9 | passed, 21,241 |
| `stock-pipelines` | **93, 114** (3), 603,523 at dfd5504e |  |
| `replace-again` | passed, 13,817 at dfd5504e |  |
| `retired-calls` | passed, 13,956 at dfd5504e |  |
| `given-up` | passed, 13,860 at dfd5504e |  |
| `drill` | passed, 100,644 at dfd5504e |  |
| `old-alone` | passed, 216,931 at dfd5504e |  |
| `failed-sync` | passed, 7,607 at dfd5504e |  |
| `ledger` | passed, 9,552 at dfd5504e |  |
| `commands` | passed, 1,173 at dfd5504e |  |
| `doors` | passed, 3,815 at dfd5504e |  |
| `library-calls` | passed, 22,972 at dfd5504e |  |
| `foundings` | **53** (1), 30,021 at dfd5504e |  |
| `broken-recoveries` | passed, 7,589 at d9590ec9 |  |
| `hidden-old-disk` | old rule (a), 11,010 at d9590ec9 | passed, 10,835 |
| `replaced-store` | passed, 14,698 at d9590ec9 |  |
| `mirror-alone` | passed, 18,653 at dfd5504e |  |
| `stale-mirrors` | passed, 6,611 at dfd5504e |  |
| `levels` | passed, 6,372 at f64a2bb0 |  |
| `recovery-in-rollout` | passed, 34,038 at dfd5504e |  |
| `earlier-build` | passed, 339,949 at d9590ec9 |  |
| `earlier-v1` | passed, 67,395 at d9590ec9 | passed, 95,490 |
| `earlier-v2` | passed, 46,930 at d9590ec9 | passed, 63,893 |
| `node-clients` | passed, 42,483 at dfd5504e |  |
| `cut-off-recovery` | passed, 8,520 at dfd5504e |  |
| `lost-sectors` | passed, 13,247 at dfd5504e |  |
| `restored-memory` | passed, 18,359 at d9590ec9 | passed, 17,332 |
| `behind-doors` | **114, 115** (3), 391,652 at d9590ec9 |  |
| `behind-doors-level-2` | old rule (b), 302,102 at d9590ec9; then passed, 253,309 at f64a2bb0 |  |
| `earlier-alone` | passed, 231,590 at dfd5504e |  |
| `pebble-runs` | passed, 47,002 at dfd5504e |  |
| `sleeping-disks` | old rule (a), 3,360 at d9590ec9 | passed, 3,360 |
| `streams` | passed, 60,728 at f64a2bb0 |  |
| `wrong-build` | passed, 61,766 at d9590ec9 |  |
| `earlier-wrong` | passed, 20,435 at d9590ec9 |  |
| `wrong-books` | passed, 5,873 at f64a2bb0 |  |
| `wrong-payments` | **9** (4), 72,899 at d9590ec9 | undecided, 90,174 |
| `payments` | passed, 109,769 at d9590ec9 | stopped after 5 minutes, with no verdict (6) |
| `fleet-backup` | passed, 135,517 at dfd5504e |  |
| `self-repair` | passed, 156,200 at dfd5504e |  |
| `daemons` | **162** (5), 55,201 at dfd5504e; then passed, 53,314 at f64a2bb0 |  |
| `read-only` | passed, 39,269 at dfd5504e |  |
| `peeks` | passed, 34,181 at dfd5504e |  |
| `restored-cells` | passed, 44,464 at 14d9a9c8 | passed, 35,996 |
| `large-fleet` | passed, 27,943 at 14d9a9c8 | passed, 20,345 |
| `unmarked-writes` | passed, 34,357 at 14d9a9c8 | passed, 39,430 |
| `behind-doors-growing` | **24, 76** (2), 367,372 at dfd5504e |  |

## Not run

`calm`, `overload`, `overload-1500`, `impaired`, `slow-link`, `slow-cpu`, `cut-from-leader`, `large-packets`, `long-trips`, `members-committed`, `full-disk`, `retired-answers`,
`narrow-refill`, `strangers`, `no-descriptors`, `go-client`, `faulty-release`, `faulty-cells`, `rot-while-down`, `garbled-log`, `garbled-table`, `stuck-repair`, `tight-repair`,
`stalled-clients`, `stalled-at-door`, `planned-clients`, `unreadable-group`, `ledger-full`, `clocks`, `behind-doors-tls`, `sleeping`, `late-followers`, `wrong-at-level-3`,
`addresses`, `readiness`, `behind-doors-passwords`, `hot-leader`, `adapter`, `frozen-early`, `flood-of-writes`, `flood-of-reads`, `flood-in-rollout`, `starved-leader`,
`narrow-leader`, `regions`.

Two later changes of the product, 752f87d3 (keepers) and e1ff2887, were not checked: their build did not end in time. Nor was anything after them.
No stage judges the new promises 183, 185 to 189, and 192 to 200 of [the list](../../test/promises/ADDED.md). The simulator's 20,000 seeds and the stored fixtures were no part of this check.
Of the new stages, only `wrong-payments` has a control. No bug was planted for `restored-cells`, `large-fleet` or `unmarked-writes`.

## Again after the last fixes

Eleven stages ran unchanged at bb21c80e, with seed 27011, on four cores each and beside the tests of CI. The engineer who ran them had written the last three fixes.
Of 2,407,051 answers none was wrong, and no write was lost. 52 promises held, two broke, and 263 were not exercised.

| stages | verdict |
|---|---|
| `rollout`, `payments`, `wrong-payments`, `earlier-v1`, `earlier-v2`, `two-restored`, `restored-cells`, `large-fleet`, `unmarked-writes` | passed |
| `foundings` | passed, so (1) is mended |
| `stock-pipelines` | **93, 114**: six pipelines of go-redis outlasted its 5 s, and all of their commands were unknown. Those of redis-py all ended, the slowest in 91 s. |

The simulator ran 20,000 fresh seeds on the same product code. [Two failed](../../docs/reference/known-issues.md#seen-and-not-traced), and neither lost a write.
