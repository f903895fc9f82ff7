# Checks of the rig that changed with the anchor, operations, moving slots and the adapter

[A second reader](second-reading-of-operations.md) has checked these. No limit or seed was changed, and no load was made lighter. The first two failed at eeb523a9 with seed 801, and passed with that seed once they were mended.

| stage | change | why, and what is as strong |
|---|---|---|
| `faulty-release`, `faulty-cells` | The planted fault is applied in `serve`, and not by `faultHooks.attach`. | The host now makes its kinds after that hook, so the rig's own build crashed as it started. The fault is the same. run.sh stops if the edit no longer fits. |
| `restored-memory` | The file `.accepted` need not return after the runtime folder is deleted. The mark and the tallies must. | That note is new. It matters only while a store is being filled, and the next start deletes it. This host has caught up, so the stage now demands that it is still accepted after a kill, before the operator could accept it again. No stage deletes the note during a refill. |
| `payments` | It keeps all that it had. It adds the split of every group under eight faults, a backup during more splits, its restore, the feed, and peeks at positions. | Issue 56 asks for those. The check of the holds moved into a function, since the restored fleet gets it too. |
| `anchor-fails`, after it failed with seed 804 | While etcd is restored, two hosts are down. The one whose store was renamed since the backup must refuse until `store unanchor --lost`. The other must heal with no command, as before. | That seed had picked the renamed one, whose refusal promise 149 demands. The page on the anchor said only that it is unproven. Every seed now tries both. |
| `fleet-backup`, likewise | If a restore gives up for want of a vouching, the rig vouches and goes on. | That still breaks promise 153. The rest of the drill is now checked too. |
| promise 143 | It is held against `afloat backup` and `afloat restore`. Its words are unchanged. | `kit.Client.Backup` and `Restore` are gone. It had no stage before. |
| promise 49 | `self-repair` now tries its second half. | Repair has become automatic. The older stages keep the default wait of five minutes, and none needed a change for that or for lasting drains. |

## A second reading of 3c874479

That commit made the set-up of `payments` wait for a holder's funds before it places the holds. It weakens nothing.
The funds come by a message, which docs/kit.md lets arrive after the sender's answer. A hold that came first was rightly refused, and its id keeps the refusal, so the old set-up could never end.
The wait has the usual limit of 2 minutes, demands the exact sum, and counts against promise 137. The holds, the faults and the checks are as before.

## Mistakes in drafts of the new stages

With seed 802, the rig's own application dropped the index of a write and could not join a fleet, and `peeks` had no client at the read-only host. `daemons` rolled to the build that crashed, as above.

## Whether the new stages can fail

The bugs were planted in 655c4212, and each stage was run once with seed 803. All but the last were in one build.

| planted bug | stage | caught |
|---|---|---|
| No disk is behind its anchor. | `anchor-trusted` | yes |
| A host is ready without asking its leaders. | `readiness` | yes |
| The kit's backups have no cut. | `payments` | yes: the restored money did not add up |
| `PeekAfter` ignores its index. | `peeks`, `payments` | yes, in both |
| Request ids do not move with their slots. | `behind-doors-growing` | yes: 106 ids got two answers |
| An import takes the oldest log. | `adapter` | yes: 159 answers were of payments that were lost or renumbered |
| A replica gives a backup without asking a quorum. | `fleet-backup` | **no**. The command surveys the fleet first, and probably chose only current replicas. No stage deposes a leader between the survey and the copy. |
| A restore takes the backup before the last. | `fleet-backup` | yes |

No bug was planted for `anchor-fails`, `self-repair`, `addresses`, `daemons`, `read-only`, `hot-leader` or the feed. `behind-doors-passwords` failed on the product itself.

## A second reading of f098a709

`TestStoresOfEarlierBuildsOpenWhole` failed from 9764c8e1 on, since an export now ends with a record that carries `IN-MEMORY`. The mended test is as strict.
It still compares every byte, and builds the one new record from the fixture's own file. A separate parser found the same in all eight stores of f88932a2: every old record in its order, and one more.
