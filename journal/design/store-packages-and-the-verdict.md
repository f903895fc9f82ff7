# Three packages out of the store, and one verdict on a disk

## The problem

A review of the structure counted 93 fields and 376 methods on `Store`, in 58 files. By the time of this work they were 99, 409 and 65.
Small files hid that one struct spanned them all, so a reader could not tell which code may touch which state.

The worst part was the question "is this disk current?". Its answer was assembled in seven functions of five files: `judge`, `withAnchor`,
`judgeWithMirror`, `start`, `trust`, `lower` and `noteFirstStandings`. They passed a three-valued verdict along, overwrote it in two places,
and left the rest in flags on `Store`: `disowned` was set in three places, and `cameForward` meant one thing after `beginRun` and another after
`noteFirstStandings`. Only one branch had a test that needed no disk.

## The options

1. **Only move the files.** That needs 34 members of `Store` exported or passed in, and leaves the decision as scattered as it was.
2. **A function that is given callbacks,** and reads the evidence lazily. It would keep the order of reads for free, but it is not pure, and a table cannot list its inputs.
3. **Read all evidence first, and judge once.** It is the simplest, but it changes behaviour. A start would open the mirror even where the mark
   vouches for the disk, and could wait 20 s for a volume that hangs.
4. **A pure function on a struct whose zero values mean "nothing found".** The store fills the struct in the former order, and may ask for a
   verdict on the part that it has. It does so to learn whether it must look at the mirror, and whether it must keep that at once.

I built only the fourth. `freshness.Judge(Evidence) Verdict` has every rule. The offline rollback and `store verify` call it with less evidence.

Two decisions stay outside it. `Choose` picks between the mark and the anchor, and is pure and has its own table. It must run before the
authority is opened, since opening may write `STORE`. And whether the operator's last acceptance still counts is read only after the verdict, as before.

A wrong guess: I first took `takenOnTrust` and `cameForward` for inputs, since they depended on the replicas' standings *after* lowering.
They follow from two facts from before it, whether any replica is proven and whether any is unproven, together with the limit.
That made the stale take-up part of the evidence too, and showed that there are two limits: a take-up lowers the authority's replicas, and not those of kept backends.

## What it gains

| | at the review | before | after |
|---|---|---|---|
| fields of `Store` | 93 | 99 | 92 |
| methods | 376 | 409 | 377 |
| files with a method | 58 | 65 | 61 |
| lines of `internal/store`, without tests | 14,438 | 16,180 | 13,597 |
| lines of `record`, `folder` and `freshness` | | | 706, 1,216 and 1,309 |

So the split only takes back what one round had added to `Store`. `record` and `folder` were types of their own already, and took almost nothing off it.
Their gain is that the compiler now keeps them from reaching back. `freshness` replaced twelve fields with five.
What remains is mostly the mirror, the checks of the authority and the offline tools, which share the store's lock and its ledger.
The total of lines has risen by 650, for imports, comments and the store's forwarding methods. Nothing was timed, since no I/O changed.

## How the equivalence was shown

- **The former decision beside the new one.** The commit e0ee4bb29 has `freshness/former_test.go`,
  a copy of the seven functions with their reads replaced by fields. The two agree on all 11,870,208 combinations of 36 records, 46 marks,
  seven sync numbers of the mirror and ten booleans, which give 17 different verdicts. `Choose` agrees on all 97,336 combinations of three marks.
  The next commit deletes the file. The copy was made by hand, so it does not check the gathering of the evidence. The traces do.
- **Traces.** A temporary hook in `disk.Sim` hashed the kind, path and length of each operation, and the offset and bytes of each write.
  For seeds 1 to 600, the last 200 with anchors, that hash, the run's own hash and the hash of its trace are the same before and after
  the first two moves, and before and after the third: 8,579,331 operations. The simulator has no real runtime folder, so the renewal of a deleted mark rests on the store's tests.
- **The planted bugs** that were placed in moved code were placed again, and [are still caught](../testing/changed-checks-store-packages.md).
