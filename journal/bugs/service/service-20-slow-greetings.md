# service-20: a stop closed connections that were still getting in

**How it showed.** On overloaded cores, the case "rollout, TLS true" of `TestStockClientsSeeNoErrorAndNoDuplicate` failed now and then: redis-py got "TLS/SSL connection has been closed (EOF)". No counter was wrong.

**The cause.** A stop gave a new connection half a second from when it was accepted. redis-py connects, then sets up TLS, and only then greets, and it does not try again if that fails.
In a traced run, its four errors were four connections that had sent nothing 1.2 s after they were accepted, and that the stop closed. The [turns of greetings](service-6-strangers.md) had no part in it, since those come after a greeting has been read.

**The fix.** Before it closes its port, a stopping host waits for the connections of the last 8 s that have not shown their credential yet, until 8 s after the stop began (`awaitNewcomers`). The half second runs from when they have.

**The test.** `TestAStopWaitsForAClientThatIsSlowToGetIn` got `EOF` without the fix. `TestAStrangerDelaysAStopOnlySoLong` has the bound.

**The cost.** Anyone who can connect can make a planned stop take 8 s. The host has handed over its groups by then, and goes on redirecting. A client that is slower still, or that connects just before the limit, still gets the error.

**Attack.** Three real hosts were rolled forward and back over TLS, under four stock clients, while strangers kept connecting to each. No client saw an error. The 8 s are part of the 13 s that a stop had before, so the supervisor's 60 s and systemd's 75 s still hold.
