# money-13: a late write undid `Feed.Seek`

**Who found it.** A tester of the kit, and a tester of the kit's clients.

**How it showed.** A frozen host woke, and passed on an advance from before a `Seek`. The consumer missed events, with no error. A `Seek` that had stalled and failed landed after the next one, and a copy counted payments twice.

**The cause.** Nothing ordered the writes to a cursor. An advance had no request id, and each process had ids of its own.

**The fix.** All writes to one cursor share [one client id, and are numbered by the log](../../design/kit-cursors.md). `Drop` and `Retain` had the same fault, and get the same fix.

**The cost.** Each cursor takes one place in its group's table of request ids, and a process reads the log's index before its first write.

**The tests.** `TestHostsRefuseAWriteToACursorThatALaterOneHasOvertaken`, and the model in `TestAConsumerGetsEachKeysEventsInOrderOrIsToldThatItHasMissedSome`.
