# flakes-40: a test damaged a file that Pebble had just deleted

**How it showed.** `TestDamageThatWasRepairedDoesNotStopTheNextStart/pebble` failed once on busy cores: "flip a bit of …/000002.log: no such file or directory". Nine copies on three cores failed 7 times in 24 s.

**The cause.** The test. It flips a bit in each file that has an entry's bytes, and Pebble deleted its old log between the listing and the flip.

**The fix.** A file that is gone is passed over. The bytes must still be found, and damaged, in some file. The same copies then had no failure. **The cost.** None.
