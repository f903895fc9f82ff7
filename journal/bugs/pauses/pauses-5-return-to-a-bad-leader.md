# pauses-5: leadership was returned again and again to a host that cannot send large packets

**How it showed.** The fleet's preferred leader lost its large packets. It was replaced, and was handed its groups back, without end: 29 elections in 60 timeouts, each after a pause of 0.8.

**Cause.** As a follower it sends nothing large, so it looked healthy, and its rehearsal was small too.

**Fix.** A path that has failed is in doubt until padding has come back over it, or for 30 timeouts. A successor tries such paths, and does not count them meanwhile. A transfer to a named host needs it
[in contact with as many members as the leader](pauses-3-a-stranded-host.md). Padding each group's rehearsal was not taken: with many groups that is megabytes.

**Test.** `TestLeadershipIsNotReturnedAgainAndAgainToAHostThatCannotSendLargePackets` failed without the fix, and passes unchanged. So does `TestAHostThatCannotSendLargePacketsIsNotMadeLeaderAgainAndAgain`, with real processes.

**Cost.** A host that has been mended gets its leaderships back up to 20 timeouts later. Each padding that is lost holds up the bad host's data lane for 2 s.

**Attack.** Beside real hosts of ea7e7c7, a new host that could not send large packets cost each of its four groups one election in 20 s. It had them back 31 s after it was mended.
