# pauses-4, check-7: overload of links that drop packets caused elections, pauses and timeouts

**How it showed.** Five hosts with 40 Mbit/s each, under a flood of 64 KiB writes, had 33 to 57 elections, pauses of up to 10 s, and hundreds of commands without an answer.

| cause | fix |
|---|---|
| TCP keeps four packets in flight at the least, so with packets of 60,000 bytes a few connections overflow a queue for good. | Connections are dialled with segments of 8,960 bytes at most. |
| One group's backlog held up all others on a lane. | Once a write has blocked for 20 ms, groups take turns. The kernel is left only 64 KiB that it has not sent. |
| A window follows the quorum, so the other followers fell seconds behind. | While a voter is behind, it aims at a sixth of the time, but at no less than four times the quickest commit. |
| Reads at such a follower timed out. | After two timeouts they are refused as overload, if the leader says that it is overloaded. |
| There, a write of a level that is not active waited for the answer to the *latest* read, which it never reached. | It keeps the first answer, and is refused like a read. |
| `kv` let a pipelined command wait for 100 refusals, each of which could queue for 0.75 s. | It waits for a second after the first, as its documents say. |

**Tried and dropped.** With only the first three, and a third of the time, both stages still had timeouts. Sending small messages first, and large ones in their order of arrival, made the large writes of quiet groups time out.

**Test.** The rig's stages `overload` and `overload-1500` passed with seeds 1 and 2, on four shared cores. That is few runs, and the slowest command took over 3 s where 4 are allowed.
The quick guards are in `lagging_follower_test.go` of `internal/replica`, `TestGroupsTakeTurnsAtALaneAndEachKeepsItsOrder`, `TestAConnectionKeepsToPacketsOfAUsualSize` and `TestAPipelineWaitsOnlyASecondForAGroupThatIsSlowToRefuse`. The shorter aim has only the stages.

**Left.** `TestOverloadOfLinksThatDropPacketsCausesNoElectionOrTimeout`, whose queues hold only 32 packets, passed in one of two runs. The other had no election, a longest pause of 1.4 s,
and 8 commands without an answer beside 13,686 writes. Two connections had been closed as silent in it.

**Cost.** Speed was not measured. Loopback, too, now has packets of 9,000 bytes. A flag in `ReadReply`, which earlier builds ignore. The first fix needs Linux, and does not apply if `Config.Dial` is set.

**Attack.** Someone else found that the shorter aim refused mere latency. With one follower behind, and commits that slowed from a millisecond to a seventh of a timeout, 88% of a load that had been served in full
was refused, since the quickest commit is remembered for 30 timeouts. The aim is now shortened only while the host refuses writes anyway (`TestARiseInLatencyIsNotRefusedAsOverloadThoughAFollowerIsLeftBehind`).
Both stages still passed with seeds 1 and 2. If a real overload comes with such a rise, its refusals can outlast it by those 30 timeouts.
No wrong "not applied" was found by reading: a write that may have been sent is never refused. A fleet in which two of five hosts are of ea7e7c7 still has elections and timeouts in this overload.

**Later.** With [flows](../../design/flows.md) the test still fails. Three runs had 27, 8 and 1 commands that were neither done nor refused, and 12, 4 and 0 elections. Two at 93481c62 had 92 and 27, and 8 and 0. Connections are still closed as silent.

One run on a very busy machine, after a rise in the round trip came to be believed sooner, had 28 such commands, 2 handovers, and 2 connections closed as silent. Nothing more was tried.
