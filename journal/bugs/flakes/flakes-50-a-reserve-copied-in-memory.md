# flakes-50: the simulated disk stalled its whole process while it copied a reserve

**How it showed.** On busy cores `TestADeleteIsDoneOrRefusedThoughTheFollowersHaveUsedUpTheirReserves` met an election in about one run of a hundred, and other tests of the root package missed their limits now and then.

**The cause.** In a traced copy of that test, single deletes took 0.3 to 0.7 s, where the election timeout is 0.3 s. Each election was a handover by a leader that had fallen behind, which is right, and the way back to it.
A profile put a third of the processor's time in `disk.Sim`, growing the store's reserve. It kept those zeros in memory, tens of MiB for each store, and copied them as they grew, with the disk locked.
Go cannot interrupt such a copy, so a collection waits for it too, and that can hold up every other test in the process.

**The fix.** `disk.Sim` only counts the zeros at the end of a file. No test was changed, and the disk behaves as it did: the old and the new agreed after each step of 30,000 random stories with faults, and 40 seeds of the simulator have the same hashes.

**The test.** `TestRoomThatIsOnlyAllocatedTakesNoMemory` took 134 MB without the fix. Of 48 runs of the traced copy on busy cores, two had elections before, and none after.

**The cost.** None.

**Attack.** Someone else compared the two disks in 15,000 more stories of 80 steps, with failed writes and syncs, a full disk, power losses, clones, and flipped, lost and broken sectors. They agreed.
