# fixes2-3: the archiver fenced some hosts, and said that the fleet was not fenced

**Who found it.** [The tester of the fixes](../../testing/testers-of-0.1.0/fixes2.md).

**How it showed.** All disks were put back, and one host of three ran 0.1.0. The archiver advised a new place for the archive. No host served after that, since the other two were fenced.

**The cause.** An order goes to every host before it fails for an old or silent one, and every failure was worded as "not fenced".

**The fix.** The archiver says that the hosts which were told are fenced, that others may serve, and that `afloat fence --undo` gives the writes up.

**What is left.** After a promotion or a restore, a fence that reached only some hosts is still reported as "not fenced". The operator wants that fleet stopped, so this errs on the safe side.

**The tests.** `TestAnArchiverThatHasFencedSomeHostsSaysHowToUndoThat` checks the words. The script `fixes2/3` follows them on real hosts.
