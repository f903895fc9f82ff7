# A level rose on the pin of a store that had no seat (core-7)

**How it showed.** A voter ran on the folder beneath its volume, and was given no seat. Its pin activated level 2, though the store that was the voter had promised nothing, and still opened under the old release.

**The cause.** The leader took a host's pin whatever its standing.

**The fix.** Only the pin of a proven replica counts (`blockers`). That also covers a byte copy which has yet to rejoin. `level.pml` has one disk for each host, and is unchanged.

**The tests.** Without the fix the level rises in `TestALevelDoesNotRiseOnThePinOfAStoreThatHasNoSeat` and `TestALevelDoesNotRiseOnThePinOfACopyUntilThatIsProven`. With it, it waits.

**The cost.** A raise waits for a voter that has rebooted until it is proven, and for one that waits for `host accept` until that is run. Status names it as a blocker. No format changes.

**Attack.** We read it for a way round. Pins are forgotten with a boot, so a stray store lends none to the real one. A vouched voter is proven, so a group of two can still be raised. It held.
