# service-6: strangers killed a host, or locked everyone out

**How it showed.** With no credential, unfinished TLS handshakes filled the memory, at 337 KiB each. Silent sockets took every descriptor, and the host exited. And they took every place on the client and admin ports.

**The cause.** Those two ports counted strangers with everyone else, turned away the newest, and had limits that ignored the process's.

**The fix.** All three ports share the package `lobby`. [SECURITY.md](../../../docs/internals/connections-and-audit.md#unauthenticated-connections) has its rules. It is public because `kv` and `fleet` use only the public API.

- To close the oldest stranger at once would have a crowd of true clients push one another out. To give each a time of grace would let strangers keep the kernel's queue full. So a full lobby waits for a place,
  but only as long as admissions have paid for: 5 ms each, and 1 s at most.
- A connection is admitted only after its handshake, password or first request, and never in `VerifyConnection`, which runs before the key is proved.

**The tests.** `TestUnfinishedHandshakesCannotFillTheMemory`, `TestSilentStrangersCannotLockClientsOut`, `TestStrangersWithoutACertificateCannotCloseTheAdminPort` and `scripts/service/strangers-use-up-descriptors.sh`
fail without the fix, and pass with it. `TestAThousandClientsThatConnectAtOnceAllGetIn` and the tests of `lobby` guard the rules.
The two cases with thousands of handshakes are long tests. `TestAStrangerWhoseHandshakeIsTooLargeIsCutOff` and `TestAStrangerGetsOneAnswerOnAConnectionToTheAdminPort` are their quick guards.

One real host shared three cores with its clients and with 9,000 strangers, who came back to all three ports as soon as they were closed. Each true client had one try, from the strangers' own address.

| the strangers | true clients |
|---|---|
| none | 6,000 at once all got in |
| silent, 15,000 a second | 1,000 at once all got in, within 6 s; `afloat status` worked |
| 32 KiB of a handshake each, 12,000 a second | the same, within 3 s |
| a valid TLS greeting each, 4,500 a second, which saturates the cores | ten in turn all got in, after 1.5 s each |

The host never held over 4,000 descriptors, or 400 MB. **What remains:** in the last case `afloat status`, which gives a host 1 s, failed in three tries of five. With only one port flooded so, it did not fail.
To refuse such strangers before their handshake would also refuse the true clients that share their address.

**The cost.** Under a limit of 20,000 open files a host takes fewer clients than before, and under 16,384 fewer admin connections. The first flood after a calm holds up new connections for 1 s. A scraper without a certificate shakes hands for each scrape.
An admin port that is full of operators and hosts now closes a newcomer, which used to wait. No format changes. Speed was not measured.

**Attack.** Someone else found two more ways to keep others out, and both are mended.
- The lobby looked for one address with most of the places, so a flood from two pushed out a client at a third. It now picks among all addresses that have at least half as many as the largest
  (`TestAFloodFromSeveralAddressesDoesNotPushOutAClientAtAnother`).
- With `--open-metrics`, four scrapes of strangers had every other refused. Scrapes now share one reading (`TestNoScrapeIsRefusedForThoseOfOthers`; 16 of 20 were refused). The cost: answers are not compressed.

**A flood of valid greetings** made a thousand goroutines ready to run at once, so that every step of the host, Raft's included, waited behind them all. Greetings now take turns, 32 for each round of the scheduler (`lobby.Paced`),
and no stranger is closed while any waits. With 4,000 strangers and the host on one processor, a request on a connection that was already open took 0.5 to 1.4 s before, and 0.1 to 0.3 s after; one run each.
The two tests of `lobby/turn_test.go` fail without those two rules. The cost: on a host with no idle processor, a port shakes only so many hands in a round, and peers' TLS sessions are not resumed. Not measured.

A *new* connection still waits behind the flood, for some 3 s before and after, so `TestAnOperatorIsAnsweredInAFloodOfTLSGreetings` is still expected to fail. Answering the newest greeting first was tried. That took 1.0 to 2.9 s, since those
for whom the lobby has no room wait in the kernel, in order. Closing the old ones too, to shorten that queue, closed the operator in 4 tries of 7. Until it has been accepted and answered, a caller from the strangers' own address looks like them.
A secret mark in true callers' greetings was tried in its best form: the host knew every stranger by the name in its greeting, and refused it with no key exchange or turn. The operator still got no answer within its second, in 20 tries of 20.
The strangers of that test share the host's one processor, so what a greeting costs the host is not what decides it.

**Attack on the turns.** A stranger cannot hold a turn, or the door: a greeting counts only while it waits for the scheduler, and a connection has one. In two rollouts under four stock clients, on overloaded cores, the longest turn took 57 ms.
The errors that redis-py saw there were [another bug](service-20-slow-greetings.md). A greeting that leads to no guest is now refused, and `TestEveryPortOfAHostIsPaced` sees that no port goes without.

## A flood of greetings from another address

The earlier attempts all had the operator share the strangers' address. On real processes an operator at *another* address was shut out too, since it waited in the same two queues: the kernel's, and that for a turn.

**The fix.** While greetings wait and the lobby is full, a newcomer is closed at once if its source floods: it has many places, has greeted twice as often as the lobby has places, and has never shown a credential. That keeps the kernel's queue moving. Sources with few places take their turns in a queue of their own.

One host on one core, the flood on two more, both ports flooded, one run each:

| the flood | `afloat status` before | after | a new connection before | after |
|---|---|---|---|---|
| 4,000 at another address | 0 of 8 | 8 of 8 | 1.9 s | 0.4 to 0.5 s |
| 14,000 before, 8,000 after | 0 of 8 | 8 of 8 | over 4 s | 0.5 to 0.7 s |
| 4,000 at the operator's address | 0 of 8 | 0 of 8 | 2.3 s | 3.0 s |

A first version did not count greetings, and turned away a true crowd that came amid silent strangers. `TestAThousandClientsThatConnectAtOnceAllGetIn` caught that.

**The tests.** `TestAFloodOfGreetingsDoesNotHoldUpACallerAtAnotherAddress` fails without the fix.

**The cost.** Refused strangers come back sooner, so a caller at their address waits longer. If no caller from there has ever been admitted on that port, it is mostly refused. **That case stays open**, and so does a flood from hundreds of addresses.
