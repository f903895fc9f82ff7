# No cut is of one instant while a group has no quorum

**What happens.** Group 1 loses its quorum, and group 2 serves on. The archive gets group 2's log, but a plain restore and a standby stay at the last cut before. If the region is then lost, group 2's later writes come back only with `--inconsistent`.

**Two runs.** In both, group 1's majority falls silent a second after a cut, and a client then writes to group 2. In the first run, that client has just had a write acknowledged by group 1's majority, which its third replica has not got. In the second it has not. The archiver sees the same in both. In the first, every state that has group 2's write lacks one that was acknowledged before it was sent, and no copy of that one is within reach. So the archiver cannot call such a state one instant in either run.

| tried | why not |
|---|---|
| Take each group's newest log, for kinds without messages between groups | The client above is such a message. And a slot that has moved is one too. |
| Count hosts that refuse connections as dead | They may have acknowledged the write just before they died. |
| For a stopped group, whose quorum answers, cut at what its replicas have applied | A replica that has restarted and stopped sooner has forgotten what it had applied and answered. And a silent replica may be further on. |
| For a stopped group, archive its whole log | The only program that may apply it stops at the same entry. |

**What was mended.** The writes are never missing from the archive, now [not even without the directory](../bugs/fleet/losses-7-no-log-was-copied-without-the-directory.md). A restore that passes over such cuts says so. Which loss to take is the operator's choice.

`TestTheNewestCutHasTheWritesOfAGroupThatServesBesideOneThatIsLost` is expected to fail. Nobody else has tried to refute this.
