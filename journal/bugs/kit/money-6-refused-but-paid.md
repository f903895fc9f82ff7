# money-6: with `recover` in a handler, a refused payment was made

**Who found it.** A tester who wrote a card service on the kit.

**How it showed.** The handler turned panics into refusals. After the leader's database was damaged, 12 to 21 callers got a refusal, while the other replicas made those payments.

**The cause.** The kit reports a failed read by a panic through the handler, and kept no other record of it. The stop at an unknown field could be swallowed alike.

**The fix.** The view records the failure, and the kit panics again after the handler of any command, query, message, timer or migration has returned. A value that the library decodes is also copied first, so an `UnmarshalBinary` that keeps its input cannot change the stored row.

**The cost.** One comparison for each handler, and one copy for each such value.

**The test.** `TestAHandlerThatRecoversCannotHideThatItsReplicaFailedToRead`.
