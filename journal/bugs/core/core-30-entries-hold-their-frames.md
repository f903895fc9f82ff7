# A stuck state machine's small entries held other groups' large ones in memory (core-30)

**How it showed.** One follower's state machine hung, while its group took writes of one byte, and another group with the same leader writes of 256 KiB. The heap grew by 25 MiB a second, to 385 MiB in 14 s.
It would have gone on for a million entries, so one stuck replica could end its whole host.

**The cause.** A decoder made one copy of a frame's bytes for all of its messages. A log keeps what is not yet applied up to a bound, but counts only its own entries' bytes, and each of them held a whole frame.
A leader keeps forwarded entries for a slow follower in the same way.

**The fix.** In both dialects each message has a copy of its own.

**The test.** `TestKeepsTheContract/AnEntryThatIsKeptHoldsNoOtherMessageInMemory` failed for both dialects without the fix. With it, the heap in the case above stayed under 27 MiB.

**The cost.** One allocation for each message with bytes, in place of one for each frame. `BenchmarkDialect` shows no difference beyond the noise of a busy machine. No format changes.

**Attack.** Both decoders and the handshake were fuzzed for half a minute each. It held.
