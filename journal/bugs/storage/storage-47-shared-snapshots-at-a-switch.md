# storage-47: a switch did not read the snapshots that both backends share

**Who found it.** It was a stated limit, which a review of the promises listed as a bug.

**How it showed.** A sector of a shared snapshot is lost. The switch succeeded, and printed a checksum that neither backend could have given.
And if verified entries were cut and written again just before a kill, a stale take-up believed the new copies on the strength of the old ones' verdict.

**The cause.** A file that both backends name was taken to be equal to itself, which it is. But a switch says that the mirror is complete.

**The fix.** While a switch is pending, each shared snapshot is read from the device, once. One that is finished meanwhile is read back by its writer, as a copy is, so that no run of snapshots can put the switch off.
Damage is the authority's, so a migration waits for its repair, and the way back goes on. A stale take-up holds the entries that it keeps to their sums in `VERIFIED`.

**The tests.** `TestNoSwitchPassesOverDamageInASnapshotThatBothBackendsShare` and `TestAStaleTakeUpBelievesNoEntryThatHasReplacedAVerifiedOneWrongly`.

**The cost.** One host with 600 MB of values in eight groups, under two clients, on four cores and a shared disk; one run each.

| | 93481c62 | with the fix |
|---|---|---|
| the first migration | 1.5 s | 3.9 s |
| back | 0.15 s | 2.9 s |
| `storage drop` (storage-41) | 0.1 s | 2.8 s |

On a disk of 100 MiB/s that is at least 10 s for each GB of snapshots. The host gives its leaderships away meanwhile, as for any long verification.

**What is left.** A shared snapshot is still one file, so a bad sector harms both backends. An offline take-up does not read it, since it could only refuse to go back for damage that both have.
