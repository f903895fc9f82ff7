# service-117: notices did not reach the door that got the resend

**Found by** an independent test of stock clients, on real processes. In each of the first four cases a write counted twice, though its door saw the break.

| how it showed | the cause | the fix |
|---|---|---|
| The second door was idle while the three keepers restarted. | Their links stayed suspect, so it asked other hosts. | A suspect host is asked, unless an exchange with it failed in the last 2 s. |
| The doors were 60 ms from the hosts, and the first was busy. | The notice waited for the round under way. | It is sent at once, beside that round. |
| Sixty busy connections of ioredis were reset together. | Each door judged the room by its own board, and the keepers dropped what did not fit. | Any board that is half full shortens such a notice to its latest writes. |
| Packets to ioredis were lost for 17 s before the reset. | Its writes were forgotten after 15 s. | While replies are unacknowledged, those count back from its last input. |
| A door 280 ms from the hosts never served. | Each try to learn the topology had 250 ms. So had each exchange of notices. | The tries grow to 2 s. A keeper is given as much longer as its last answer took, up to 0.5 s. |

**The tests.** `kv/distant_door_test.go`, `TestTheResendsOfSixtyBusyIORedisConnectionsAreAllRefused`, and `TestWritesWhoseRepliesAreNotAcknowledgedAreNotForgotten`.

**The cost.** A host that drops all packets is tried again every 12 s. If two keepers do, that delays one exchange by 250 ms.
The longer waits could have held `CLUSTER SLOTS` beyond the second that ioredis allows, so that command gives the keepers 0.5 s in all.

**What is left.** Once the replies are written and the claim has ended, the notice still races with the resend, and loses if its door is some 10 ms further from the hosts than the other.
A board holds about a thousand busy connections of ioredis.
And ioredis 6 tries for over a minute, where a notice lives for 20 s. A longer life was not built: the successor of a killed worker would be [refused](service-113-successors-of-ioredis.md) for as long, and that takes no fault.
