# Checks that changed when slots began to move

| check | change | why |
|---|---|---|
| `kit`'s `TestTheFormatsKeepTheirGoldenBytes` | Its golden files were written anew. | Heads, outbox keys and the entry that forgets messages changed. f88932a2 has no kit. |
| `kit`'s storm | Its three hosts run a mover beside the courier. Faults and load are the same. | The tests of moves share it. |
| `kv`'s `TestEverySlotIsInExactlyOneGroup` | It reads `ranges`, and demands one for each group. | `slotRange` is gone, since a group can have several ranges. |
| `kit/route/processes_test.go` | It is in the external test package. | `kv` now imports `route`, which made a cycle. |
| `TestAllThatBelongsToASlotMovesWithItWhateverTheMoversSuffer`, new in this round | Its faults come from a goroutine of their own, once a second, and no longer from the client's loop, once in 100 commands of 10 ms. `-short` runs a tenth of it and of the backups during moves. | A client that waited for a group which was down kept that group down for ever. That showed in a run with a planted bug. |
| `TestAMoveToAGroupThatStaysDown…`, new too | It is now `TestAMoveWhoseTakerFailsEachFreeze…`, with the same checks. | The name was wrong. |
