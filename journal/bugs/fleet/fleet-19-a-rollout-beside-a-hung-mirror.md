# fleet-19: a rollout waited for ever for a mirror that stood still

**How it showed.** With one host's mirror on a disk that hangs, `rollout forward`, `back` and `commit` never ended, said nothing, and kept the claim. `back` did not get to the other hosts.

**The cause.** [fleet-6](fleet-6-waits-without-end.md) bounded the `storage` commands. The driver follows a store in three places of its own, which had no bound.

**The fix.** They measure headway as those commands do. `back` then passes over the host. A deletion makes headway while the disk's free space grows.

**The tests.** `TestARolloutWhoseMirrorStandsStillEnds`, `TestGoingBackPassesOverAHostWhoseMirrorStandsStill` and `TestACommitWhoseOldBackendIsNotDeletedEnds`. Without the fix each command still waits after thirty times its patience.

**The cost.** A step that shows no progress for five minutes, such as one very large snapshot, halts the driver unless it has a longer `--patience`. The host goes on by itself.

**Attack.** The mirror's files were made to hang in writes, syncs and removals on a running host, with no status faked. `forward` and `commit` halted and named the host, and `back` took the other two back.
By reading, a healthy deletion can halt `commit` too, if the disk fills faster than it frees for five minutes. The commit stands then.
