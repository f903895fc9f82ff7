# driver-71: a commit succeeded without raising the application's own groups

**Found by** an independent test of the core, on real processes.

**How it showed.** A release raised only a kind whose groups were made by `Host.Create`. The commit said that the new features were on, and their commands still got `ErrLevel`.

**The cause.** `belowCommit` looked only at the directory's groups, so no order went to a host that led none of those that were below.

**The fix.** It counts every unlisted group that some host reports. So does status's next step.

**The test.** `TestACommitRaisesTheApplicationsOwnGroups`. The finder's script passes.

**The cost.** An unlisted group that is below the level and has no leader holds up the end of a commit, and so the deletion of the old backend. The error names it.

**What is left.** Such a group is not a reason to refuse the commit beforehand.
