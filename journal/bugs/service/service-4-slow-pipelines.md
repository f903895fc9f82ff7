# The tail of a slow pipeline overtook its refused head

**How it showed.** Over 2 Mbit/s, go-redis set a key to 1, 2, ... 500 in one pipeline whose first command was refused. All were acknowledged, and the key held about 260.

**The cause.** A closed slot opened after a second of waiting for input, and the waits between packets counted. It also opened at once if its host became the leader.

**The fix.** `kv/input.go`. Only the client's own pauses count. A wait in the middle of a command does not, and one behind a full packet hardly does. Packets are measured beneath TLS,
since redis-py's records hold whole commands. A client that always fills its packets, or keeps using the closed slot, has its last reply withheld: if it falls silent for a second, its pipeline has ended.
A new leader opens a redirected slot only behind a pause.

That cannot be done to ioredis and node-redis, whose other callers never fall silent. For them a wait behind a full packet counts a thirtieth, or a busy connection's slot would never open.
No rule can tell an endless slow pipeline from callers that have seen the failure and gone on; [the document](../../../docs/reference/redis.md#order-holds-within-a-slot) lists what is left.

**The test.** `kv/slow_pipeline_test.go` fails without the fix, and passes with it.

**The cost.** After a failure, a slot can stay closed on that connection for two or three seconds in place of one, and one reply can come a second late. On a shared connection that always fills its packets it can be 30 s.
If the library that shares it is not known by name, it is 11 s, and with full packets 15 minutes. Speed: not measured.

**Attack.** Someone else found these, and saw each test fail without its mend.
- A host that was frozen for a second between two commands took that for the client's pause, and ran the tail. Silences are now measured by a clock that stops with the process (`kv/clock.go`),
  which costs ten wakeups a second while a client is connected. `TestAHostThatWasFrozenDoesNotTakeThatForTheClientsPause` stops a real process.
- Under TLS, the wait for a whole record counted as one silence. Below some 130 kbit/s a connection, that is a second, and the tail ran though no packet was late.
  Part of a record now counts as part of a command (`TestTheWaitForTheRestOfATLSRecordIsNoPause`).
- For a library that shares its connection and is not known by name, each use of a closed slot prolonged it, so one error closed a busy slot for good.
  That now ends after 10 s (`TestASlotOpensAgainForAnUnknownClientWhoseCallersKeepUsingIt`).
- If the writer reported a failure before the reader had added the next command of the same packet, the last reply was withheld for a second, for nothing.
  `TestTheRestOfAPipelineDoesNotOvertakeAFailureThatWasAlreadyTold` failed of that in four runs of four, on crowded cores under the race detector.

**Short packets.** ioredis writes each command by itself, so every gap looks like a pause, and a host that had just become the leader ran a command behind one that it had redirected.
For a Node client a new leader now opens a slot only once that has had a rest of half a second. That alone would send a command to and fro, if the other host is stopping, until the client gave up. So its reply waits as long.
A fixed second from the redirect was tried first. It only moved the fault, since that second can end in the middle of a pipeline too.
`TestACommandInAShortPacketFollowsARedirectThoughItsHostHasBecomeTheLeader` got `OK` without the rule, and `TestAHostThatHasBecomeTheLeaderSendsASharedConnectionsCommandsAwayOnlyOnce` fails without the wait.
The cost: if a Node client uses a slot within half a second of its redirect, and the host has become its leader since, all replies on that connection come half a second late.
A second reader found no way for a pipeline that was sent in one go to change its order by this. But a caller who goes on sending, without waiting, can overtake any redirect that is under way, and these are under way for half a second.
