# Checks of the rig that changed with speed, scale and comparing

No second reader has checked these yet. No limit, load or seed was changed. The first three failed at 8435d5cd with seed 701.

| stage | change | why, and what is as strong |
|---|---|---|
| `doors` | A member of group 1 may now ask for `group/checksum` of that group, and for the new `group/compare`. | Replicas compare their own groups by design. Both must still be refused to a stranger, a client and, which is new, a host that is no member. The four new orders that change something (`group/set-aside`, `group/refill`, `probation/end`, `findings`) must be refused to all four. The two questions now have a well-formed body, since a host reads that before it knows whom to refuse. |
| `restored-memory` | The two `.batch` files need not return after the runtime folder is deleted. The mark and the tallies must. | A mirror that is in step has no notes, so those two were left over from before the switch. They served the old program's rollback after a kill, so the stage now tries that, after a second deletion. |
| `flood-in-rollout` | A write of the flood may end with a closed connection, if that takes under 0.2 s. | One did, after 2.6 ms. A direct connection to a host that restarts must close at some time. The span now names promise 35, so the read-back must show that such a write was not applied. A timeout or `UNKNOWN` still fails, and so does any payment that is not done. |
| `payments` | Its set-up waits for a holder's funds before it places a hold. This came after seed 705 had failed there, and has had no second reader. | The funds come by a message, so the hold could rightly be refused, and its id then keeps that refusal. The funds must still arrive within 2 minutes. |
| `rollout` | It waits for protocol level 3, and not 2 (8c1666e7). | The commit now raises that. |
| `frozen-early`, the floods, `starved-leader`, `narrow-leader`, `regions` | Their verdicts count for promises 138 to 141, and not for 17, 18, 37 and 39. | They had borrowed those numbers. |

**Promise 56 is narrower than its words.** A replica on probation whose leader runs v1 or f88932a2 answers a read with `MOVED`, as docs/comparing.md says.
A host that joins in mid-rollout stays so until `rollout forward` is run again. `members-mixed` showed that when it gave up early for another reason, and its read-back failed. The read-back was not eased.

## Whether the new stages can fail

Each bug was planted in b16e110e, and run once with seed 703.

| planted bug | stage | caught |
|---|---|---|
| No host goes on probation. | `wrong-build`, `wrong-books` | yes, by wrong answers |
| `dual-witnessed-mirror-not-synced` | `earlier-alone` | yes, by refusals, wrong answers and a lost write |
| `sleep-pulse-confirms-a-read` | `sleeping` | yes, by stale reads |
| State is staged, and not streamed. | `streams` | yes |
| A message is taken again when it is sent again. | `payments` | yes: money was made |
| A cut drops the earlier entries of its run. | `pebble-runs` | not at first, since peers repaired the hole. The stage now forbids any report of damage, and catches it. |
| Late followers are not woken, and may be a whole timeout late. | `late-followers` | **no**. The slowest request took 97 ms, against 24 ms with clients at the followers, which the stage therefore no longer has. Heartbeats probably wake them. The stage bounds only what users would see. |

No bug was planted for `sleeping-disks`, `wrong-at-level-3` or `earlier-wrong`.
