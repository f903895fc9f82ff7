# fleet-archive-6: `--inconsistent` served moved slots empty

**Found by** a tester who tried other systems' incidents.

**How it showed.** Slots had moved to a group that then lost its quorum. After the restore, 70 of 200 old keys read as nil, and status was healthy.

**The cause.** The restore only ignored that the group was behind, so nothing settled its slots.

**The fix.** The program writes such a group's snapshot as for a forced recovery. `Point.Behind` tells the key-value service that it has no fleet to ask. A wrong guess: that `Recovering` without `Recovered` tells the two cases apart. A first live recovery looks the same.

**The cost.** A program of 0.1.0 cannot do this, and is refused for such a cut.

**The test.** `TestAGroupThatIsRestoredBehindTheOthersServesNoSlotUntilItHasAsked`, and `TestAGroupWithoutAQuorumIsNamedAndTheOthersLogIsStillCopied`.
