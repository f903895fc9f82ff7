# money-9: one wrong date, or one malformed request, stopped a group for good

**Who found it.** A tester who wrote a card service, and a tester of guards and bad input.

**How it showed.** A caller gave milliseconds for seconds, and the handler stored that time. `Put` panicked on every replica. A request of four bytes, for a migration that the build lacks, stopped every replica too.

**The cause.** The codec panicked where a value that is too large refuses the command. And a host checked only the commands in a request.

**The fix.** A value, message, event or result that has no encoding refuses the command. A host checks every handler that a request names (`kit/admit.go`), and raises the request's level to the handler's.
If the request needs a level that the host's build lacks, the answer is `ErrLevel`. It used to be `ErrInvalid`, which callers take as final.

This changes what a replica computes without a level, so it was held to two rules. It may only replace a stop: the kit still panics inside the handler, so a handler that recovers does the same as on 0.1.0, and only a panic that leaves the handler becomes a refusal.
The first fix returned from `Put` instead, which would have given such a handler two different states. And it must keep the way back: a replica makes its state durable before it answers, so it never applies that entry again.
On real hosts, a replica of 0.1.0 beside two new ones stopped, and agreed with them once it was upgraded. After another such command, all three were killed and started on 0.1.0, and served and agreed.
A replica of 0.1.0 that gets the entry from the log still stops, as does a restore from an archive by that version.

**What is left.** The handler of a message, a timer or a migration cannot refuse, so it still stops its group if it stores such a time. To drop its changes would lose money, and to store the time needs a new format, and so a level.
The rows in a page of a move are not checked against the build's types. To forge one takes several requests with an operator's or a host's certificate.

**The cost.** A host decodes each message from another host once more. Each batch with such a refusal costs a write of the state and a sync.

**The tests.** `TestACommandWithADateThatCannotBeStoredIsRefused`, `TestAHandlerThatRecoversFromSuchADateDecidesTheOutcome` and `FuzzNoRequestThatIsAdmittedStopsAReplica`. `TestADateThatCannotBeStoredStopsNoGroupInTheHandlerOfAMessage` is expected to fail.
