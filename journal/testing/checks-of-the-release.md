# The checks of release 0.1.0

These ran on 32 busy cores, at 0e928db41. Later commits change only comments, documents, planted bugs, tests, and one line that lets a rollout pass a host with only read-only replicas.

| check | result |
|---|---|
| 200,000 fresh seeds of the simulator, 20,000 of them anchored | None loses a write or gives a wrong answer. **Ten fail:** nine make no progress, and one is a fault of the observer. [Each is traced](the-last-seeds.md). |
| the models of `test/spec/checks.txt` | All give their expected verdicts. They ran at 60dcbfe5e, and those of founding, which changed after that, ran again. `long.txt` was not run. |
| the power cuts | All pass, with their failing controls and with the real old program. |
| the 281 planted bugs | Each is caught by a check that it names, after the two repairs below. **`make mutants` still fails,** since it demands a catch by every named check. |
| [the promises](../results/promises), [the old bugs' scripts](old-scripts-on-the-release.md), [the timings](../results/release.md) | They have entries of their own. |

## The planted bugs

| bug | what happened | now |
|---|---|---|
| `permit-for-everyone` | It survived its only check, and the short tests of the replica and the simulator. Nothing tested the bound on campaigns itself. | The new `TestNoMoreReplicasCampaignAtOnceThanThereArePermits` catches it. It still survives the old check, which stays. |
| `thin-not-synced` | Its patch no longer compiled. | It is mended, and both of its checks catch it. |
| `founding-ignores-bystanders` | Its script catches it. It survived its test of whole hosts, in both runs. | Unchanged, and not traced. |
| `recovery-news-holds-nothing` | One of its two tests missed it in the whole run, and caught it in a second. | Unchanged. That test catches it only by chance. |

## The torture failed once without a planted bug

`afloat-lab torture --seed 1 --for 1s --fault restored-disk` once found no leader within a minute, with P1 to P8 held. Two more runs passed, but their aftershocks differ, since those depend on timing. The failed run's story was not kept.
By its message, one host had an old disk and others had rebooted. The torture's operator then waits for status to ask for a vouching. Since 78f291e57 status advises against one, because the other disks may have been restored too.
So the product and the torture disagree. We changed neither: the advice is the safe one, and an operator that vouches against it would make the check looser. It is a known issue.
The torture in CI can meet the same state if its blackout is followed by an old disk. One of seven runs had that aftershock, and all seven passed.
