# The Go wrapper did not call a resent ONCE unknown

**Found by** a developer, while looking for other refusals that describe only one attempt.

**How it showed.** An applied `ONCE` lost its reply, and its resend could not connect. The caller got the dial error, which for any other write means that it was not sent.

**The cause.** The wrapper added `ErrUnknown` only for commands that it forbade to resend.

**The fix.** It adds it for every write that was sent.

**The cost.** None.

**The test.** `TestAWrappedGoRedisCallsAWriteWithAnIDUnknownIfItsResendCannotConnect`.
