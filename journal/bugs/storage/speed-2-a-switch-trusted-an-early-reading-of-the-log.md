# speed-2: a switch back trusted an early reading of the log

**Who found it.** A tester of the speed work, with the script `speed2/2`. It was a regression of 9cda0ed5, and was not released.

**How it showed.** A byte of flat's log went bad after a rollback's early reading, and before the host's turn. The host gave up a sound Pebble for that log. A peer repaired the replica.

**The cause.** The early reading stood for everything that it had read. That is harmless only for a file that both backends share.

**The fix.** It now stands only for shared snapshots, and the switch reads the log again. That costs one more reading of the log.

**The test.** `TestASwitchFindsAnEntryThatWasDamagedAfterItsEarlyReading`. Two tests that count the bytes of a switch now allow for the log. The fleet's test of early readings now counts a shared snapshot in place of the log.
