# money-5: a retry paid twice

**Who found it.** A tester of the kit. The retry after `KeepIDs` was known.

**How it showed.** With `KeepIDs` of 120 s, a deposit was repeated after 110 s by a client that was cut off for 48 s. That call ran it again. Any retry after `KeepIDs` did too.

**The cause.** An id was kept for `KeepIDs` and the life of one attempt, but a call makes new attempts for half of `KeepIDs`. And an id has no date, so a forgotten one looks new.

**The fix.** The client asks the group to keep an id for the longest call too. A call now lasts an hour at most, so that the default's ids still take less disk than those of twice `KeepIDs`.
`ExpiringID` puts an end into a caller's id, and the client caps every attempt's deadline at it. The group already refuses late attempts, so neither fix needs a level, and both hold on hosts of 0.1.0.
The first fix put the day of making into the id, and added the client's `KeepIDs`. A tester of that fix raised `KeepIDs` between a call and its retry, and paid twice.

**What is left.** An id without a date still runs again after `KeepIDs`. Three ways to cover it were weighed:

- Remember every id, or a hash of it, for ever. That is what a `KeepIDs` of a century does, and it breaks the bound on disk. No bounded state can tell an arbitrary forgotten string from a new one.
- Read the date of ids that have one anyway, such as UUIDv7. A program that uses last week's order id for today's first payment would then be refused.
- Date the id in the client. That covers only the retries of one process, which `Do` already bounds.

**The cost.** Ids are kept up to an hour longer. With a `KeepIDs` of under two hours, that is half as long again, and their disk can reach that of three times `KeepIDs`.

**The tests.** `TestARetryThatBeginsWithinKeepIDsDoesNotRunHoweverLongItWaits` and `TestAnExpiringIDNeverRunsTwiceThoughKeepIDsIsRaised`. `TestAnIDWithoutADateDoesNotRunAgainAfterKeepIDs` is expected to fail.
