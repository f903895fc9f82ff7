# fleet-trust-11: a comparison that could not decide let the rollout go on

**Found by** a review of the documents against the promises.

**How it showed.** One group whose snapshots varied turned the comparison off for its whole kind, with only a notice.

**The cause.** "Could not be compared" counted as a pass.

**The fix.** It is no match, so the rollout halts, unless the kind declares `SnapshotsVary` or the operator passes `--no-compare`.

**The test.** `TestAKindThatCannotBeComparedHaltsItsCanaryUnlessItSaysSo`.

**The cost.** See [the design](../../design/trust.md#cost).
