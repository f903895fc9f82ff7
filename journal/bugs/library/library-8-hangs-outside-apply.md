# A state machine that hung outside `Apply` hung its callers (library-8)

**How it showed.** With a machine stuck in `Open` or in a snapshot's writer, `Backup` never returned, so the host's other groups got no backup either. A read whose `Query` hung was ended neither by
`RequestTimeout` nor by `Close`. `Host.Close` never returned if `Kind.Close` hung.

**The cause.** The backup renewed its deadline for as long as any such call lasted. A job claimed all of its reads before it ran one. The closing had no bound.

**The fix.** The backup's deadline is renewed by progress alone: a piece of a snapshot read or written, or the replay coming nearer to the machine's files. Reads are claimed one by one, so the shard can end
the rest after `RequestTimeout`. A follower still gives up early only on a stuck `Apply`. The machines are closed side by side, and `Close` gives up once none has returned for a `RequestTimeout`.

**The tests.** `TestABackupEndsThoughAStateMachineHangsOutsideApply`, `TestAReadEndsThoughAQueryHangs` and `TestCloseReturnsThoughAStateMachineHangsInItsOwnClose` hung without the fix, as does
`TestAStateMachineThatHangsInItsCloseKeepsNoOtherOpen`. `TestASlowQueryOnAFollowerHasAllOfItsRequestTimeout` guards against a flaw of the trial fix, which ended such a query after one election timeout.

**The cost.** A query that runs for longer than `RequestTimeout` now fails, as a concurrent one always did. A machine that needs over 30 election timeouts to open, or between two writes of its snapshot,
makes a backup partial, and each such group adds that long to it. One more atomic operation for each read; not measured.

**Attack.** `TestEveryCallEndsWhereverTheStateMachineHangs` has the machines of all hosts hang in each of their calls in turn, in memory and on disk, and in `NewGroup.Snapshot`. Writes, reads, backups, checksums, changes, foundings and `Drain`
all ended by their context, their timeout or `Close`. It held. A wait for a turn at the disk counted against a backup's 30 timeouts before the fix too (read).
