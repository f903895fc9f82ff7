# losses-2: a bad sector in the last batch led to a salvage

**Who found it.** A tester of disks (`storage/9`), on all three backends.

**How it showed.** A sector of the last batch gave EIO. The start salvaged the store, and a sole voter served nothing until a forced recovery. The same sector, zeroed, was repaired from the copy.

**The cause.** Each backend drops a damaged end only when a checksum fails, and a read error came first.

**The fix.** If a start fails with EIO, and the copies have every acknowledged batch, the store opens the backend once more, and lets pages that fail at every try read as zeros. The backend's own checks then decide, as for any wrong bytes. If it refuses, the first error stands. One rule in the store took the place of three in the backends.

**The cost.** About a second for each bad page, up to 70 of them, in a start that would have salvaged.

**The test.** `TestABadSectorWithinTheLastTwoBatchesIsPutBackFromTheirCopies`, for flat and Pebble. Bolt needs real files, so only the script covers it.
