# losses-7: while the directory had no quorum, no group's log was archived

**Who found it.** The list of known bugs, from the manual's own exception.

**How it showed.** Two of the directory's three hosts were down, and other groups served on. Their writes reached no archive, so a lost region would have lost them for good.

**The cause.** Each cut began with a read of the directory.

**The fix.** The archiver goes on with the newest copy that it knows, and lists the directory among the groups that are behind. Such a cut needs `--inconsistent`, [as it must](../../limits/impossible-a-cut-without-a-quorum.md).

If no group has a quorum either, no cut is stored, as before.

**The cost.** None in a healthy fleet. Each such cut first waits for the directory's hosts to time out.

**The test.** `TestTheLogIsStillCopiedWhileTheDirectoryHasNoQuorum`.
