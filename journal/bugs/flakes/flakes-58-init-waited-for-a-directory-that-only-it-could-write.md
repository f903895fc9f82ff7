# flakes-58: `init` waited for a directory that only it could write

**Found by** a run of CI, in `TestAFoundingOutlastsAHostThatDiesOrIsWipedAtAnyPoint`.

**How it showed.** A founder was wiped after the directory's group was made, and before its first entry. The next `init` said "host 2 is being refilled" until its patience ended.

**The cause.** 72b86b44 made `init` wait, and not refuse, while a wiped host gets replicas ahead of its copy of the directory. It also waited for a founder whose only replica was the empty directory's, which had never been refused.

**The fix.** It waits only where it would otherwise refuse. The test is unchanged, and meets that moment only in some runs.
