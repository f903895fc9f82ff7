# money-15: a cut changed, was called lost, or gave up early

**Who found it.** A tester of the kit found the first case, and a tester of the kit's clients the others.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| After a forced recovery, an open cut showed 150 cents where it had shown 100. | The group had lost the cut, so its next capture served that number too. | After each read, the client checks that the capture has the id of the same recovery. | `TestACutThatARecoveryHasLostIsNotAnsweredFromALaterOne` |
| A scan got `ErrCutLost`, though a replica that was up had the cut. | The client counted failures, not members, and passed over a host that had once been silent. | A failed query visits every member. | `TestARequestThatFailsAtSomeMembersIsTriedAtEachEvenIfItSeemsDown` |
| Calls of `Cut` that ran out of time pushed out a cut that was being read. | The caller never learned the number of a cut that had begun. And a group ignored a release that came before it had passed the cut. | The request goes on for five seconds, and is then released. A replica remembers early releases. | `TestCutsThatAreGivenUpDoNotPushOutOneThatIsOpen` |
| `Cut` gave up after 30 s, whatever its context allowed. | It shared the movers' timeout. | The kit's client waits for its context, in all calls that survey the groups. | `TestACutWaitsForAGroupAsLongAsItsContextAllows` |

Captures are not replicated, so none of this needs a level.

**The cost.** One small read for each page of a scan. A query that fails beside a frozen member waits half a second for that member. At first it waited for the attempt's timeout, which a tester of the fix found: see `TestARequestThatFailsAtTheOtherMembersDoesNotWaitLongForOneThatIsSilent`.
