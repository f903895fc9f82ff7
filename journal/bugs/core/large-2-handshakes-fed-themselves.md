# With certificates, a densely packed fleet did not return from a blackout (mended in part)

**Found by** the tester of limits (`limits/2`).

**How it showed.** No host of 150 answered after three minutes, and the logs counted 200,000 handshakes that had timed out.

**Cause.** Each host made 32 new connections a second while its relays brought nothing, and gave each handshake 2 s. Each proxy also connected to every host.

**Fix.** [Handshakes get longer while others succeed slowly, repeats take turns, and direct questions and proxies back off](../../design/handshakes-after-a-blackout.md). At 37 hosts a core, a fleet that never returned is healthy after 62 s. At 50 on a busy machine the storm ends, but the idle hosts fill the cores, and the script still fails.

**Cost.** With TLS, a dial of a frozen peer fails after 5 s, and no longer 2. A host with more than eight frozen connections finds a thaw later, unless that peer calls. With all relays dead and slow handshakes, a start asks one host in three timeouts.
A client of over sixteen hosts that finds four silent tries further ones with a growing pause. Among over ten hosts, one that has lost its disk, holds no replica, and knows only retired hosts hears of the directory in about 30 s, and no longer 3. No format changes.

**Tests.** `TestHandshakesThatTimeOutAreRepeatedOnlyAFewAtATime`, `TestHandshakesGetLongerOnlyWhileOthersSucceedSlowly`, `TestAPeerThatAnswersOrHasCalledWaitsForNoTurn`, `TestADoorDoesNotConnectToEveryHostOfAFleetThatIsSlowOrHasNoTopology`.
