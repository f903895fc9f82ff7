# pauses-40 (known-26): hosts never connected if a look-up and a dial took over 2 s

**Found by** a review of what the project assumes of its libraries.

**How it showed.** With a resolver that answers after 4 s, as when its first server is dead, no cluster could be founded, and restarted hosts never met again.

**The cause.** One limit of 2 s covered the look-up and the connection, and each attempt began both afresh.

**Options.**

| | verdict |
|---|---|
| A longer limit, or one that doubles. | Not built. TCP repeats a lost SYN ever more rarely, so a cut that has healed would be found many seconds late. |
| Look the name up first, under its own limit. | Not built. A `Config.Dial` does both in one call. |
| **One dial to each address goes on for 30 s, beside the later attempts.** | Chosen. An attempt still counts as failed after 2 s, so a healed path and an unreachable peer are found as soon as before. |

`Init` waits as long for its greetings, and now ends them with its context. An empty host, which calls its caller back before it joins, leaves a slow dial to the lane.
The Go client already allowed 10 s, and net/http keeps a dial whose request has timed out.

**The tests.** `TestAGroupServesThoughEachDialTakesThreeSeconds` was an expected failure. It has the same limits, and now runs on either clock. `dial_test.go` in `internal/transport` has the greeting and the empty host.

**The cost.** One more socket for each lane to a peer that does not answer.

**What is left.** Each new connection still waits for the resolver. A sole voter asks its peers about its disk for 2 s only, so behind such a resolver it serves without their answers, as if they were down.

**Beside it.** An independent test of the operator's tools saw a host that had moved wait over 2 s for its peers' dials of its old address. `SetPeer` with another address now ends those (`TestANewAddressEndsTheDialOfTheOld`).
A second-hand address does not: groups can suggest different ones in turn, and a slow dial would never end.
