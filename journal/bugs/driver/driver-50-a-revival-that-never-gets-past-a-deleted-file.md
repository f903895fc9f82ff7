# driver-50: a supervisor never got past a release whose file was deleted

**Found by** an independent test of upgrades, by reading.

**How it showed.** The first release could not open the store, and the second's file was gone. The supervisor went back and forth between them, and never tried the third.

**The cause.** A failure to start returns to the remembered release, and only a refusal of the store moves on.

**The fix.** After a refusal it takes the next release that has a file.

**The test.** `TestAnUnfitReleaseYieldsToTheNextWhoseFileExists` failed without the fix.

**The cost.** None.
