# pauses-12: under overload by large writes, one group can complete nothing (open)

**How it showed.** With clients that retry, a group of real processes once completed nothing for over 20 s. In simulated time, with eight groups and writes that each take a link 0.9 timeouts, two complete nothing for as long as the overload lasts. They are refused, and nothing is lost.

**Cause.** Traced in part. A group loses its turn at a shared window if its writes have just been refused when that comes. A forwarded write needs two turns, at the follower and at the leader.

**Tried.** Groups stood in line by how long they had sent nothing, so that a refusal cost none its place. In 36 loads, with writes of 64 to 900 KiB, that shortened several gaps of 20 to 34 timeouts to under 13.
But the longest, of over 80, stayed as they were, and `TestALeadershipTransferWorksUnderOverload` had unknown outcomes. It was undone.

**Traced further.** The groups that starve are those with no writer at their leader's host.
In the test, their forwards queue for 4 s and more behind the entries that the same host sends to a follower which its own groups have left behind, and time out.
On real processes (three hosts, 16 Mbit/s between each pair, 24 direct writers of 900 KiB, 30 s) two groups of eight did no large write, and the rest 15 to 22 each. There a forward crossed in about a second.
But leaders logged only 23 of about 80 forwards, and those took 2 to 4.7 s in all, where a stock client has 4. Doors and the Go client send to the leader.

| also tried, and not kept | the test | real: writes of the two groups |
|---|---|---|
| A leader's window rests for the bytes that its host has forwarded. | fails | not run |
| Once a forward is late, groups take turns at sending that host what it lacks, one message at a time. | **passes**, with six timeouts left | 0 and 0 |
| A leader refuses a large forward only at its deadline. | not run alone | 2 and 0; 0 and 0 |
| The last two together (commit 9b01085a). | passes, but two other tests fail | 1 and 1; 1 and 0 |

The second was left out because it adds a rule, and did nothing for real processes. A follower would have to get its turn from the leader before it sends the bytes.

**Test.** `TestNoGroupStarvesUnderOverloadByLargeWrites`.

**Later.** Mended by [flows](../../design/flows.md).
