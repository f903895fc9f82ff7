# fleet-15: `storage verify` passed without verifying

**How it showed.** The host restarted just after the order, and the command reported a pass, though the next one found a mismatch.

**The cause.** A host keeps the request only in memory. After a start its mirror builds on earlier verdicts, and is soon `following`, which the command took for the outcome.

**The fix.** The command compares the host's boot before the order and after the outcome, and fails if they differ. That works with hosts of earlier builds too. It had siblings:

- A passing failure of the mirror, such as a lack of descriptors, also forgot the request, with no restart. The pass now begins again (`endSession` in `internal/store/mirror.go`).
- `Storage.Wait` returned nil if the mirror was deleted for want of space before it was verified. It now returns `ErrNoSpace`.
- `store verify` said nothing if it could not read the mirror, as the old release cannot read Pebble. It now says that it compared none.

`group checksum` already fails unless every voter gave one. A migration is recorded in `STORE`, and so outlasts a restart.

**The tests.** `TestAVerificationThatARestartCutOffIsNotReportedAsPassed` and `TestARequestedVerificationOutlastsAFailureOfTheMirror` saw a rotten mirror pass without the fix, and pass with it.
`TestAVerificationWhoseMirrorWasDeletedForWantOfSpaceDoesNotPass` is a long test.

**The cost.** Two more requests for each verification. No format changes.

**Attack.** Someone else read it, and found no other way to a false pass. `TestTheOldReleaseRefusesASwitchedStoreUntilItIsRolledBack` now demands the line of `store verify`.
