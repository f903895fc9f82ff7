# flakes-95: three allowances of the simulator were wider than needed

**Who found it.** A second reader of [the changed checks](flakes-90-two-seeds-of-a-sweep.md). No seed had shown it.

| allowance | it excused | it now excuses |
|---|---|---|
| `hasLeaptWithout` | a set-aside after any later term, once the group had ever leapt | only one whose removal is at least 256 terms beyond the replica's log |
| `doubted` | the next set-aside of sound files, however late | only the very next set-aside of that group's files |
| `shownOld`, in an undo | any refusal to trust a kept backend | only one that names a backend which is kept as stale, and the newest only if the disk was shown to be old since that was kept |
| `shownOld`, in the last probe | an acceptance for any host that was ever shown to be old | only for one that was shown so after the faults had ended |

**The test** is the sweep, whose seeds still pass.
