# service-75: CLUSTER INFO said ok while a group was down

**Found by** an independent attack on [service-47](service-47-doors-name-the-wrong-master.md), whose fix caused it.

**How it showed.** A health check in ioredis, on a machine that also had a cluster client, heard `cluster_state:ok`.

**The cause.** The cluster client of ioredis serves no group while the state is `fail`, and its ready check has the same bytes as a health check.

**The fix.** Nobody is told `ok`. Those who were now get `fail` and a space. The ready check (`readyCheck` in `cluster/index.js` of 6.2.0) stops only at the exact word.

**The tests.** `TestAHealthCheckOfIORedisBesideAClusterClientHearsThatAGroupIsDown`, `TestTheReadyCheckOfIORedisPassesWhileOneGroupIsDownThoughNobodyIsToldOK`.

**What is left.** A health check that is written just like the ready check, comparing with `fail` and not trimming, misses it. No reply can stop one of two equal programs and not the other.

**Later.** The ready check stops at the first `cluster_state` line, so the exact line now follows it. A check that searches for that line, or reads the lines into a map, sees `fail` (`TestAHealthCheckOfIORedisBesideAClusterClientFindsTheExactLineOfAFailure`).
The ready check also passes a reply that is no string. That was not built, since it would make most health checks throw. The rest has an expected failure.

**The other replies were then tried,** from a stand-in server, with ioredis 5.11 and three health checks. None is better.

| reply | the cluster client | the first line, compared exactly | `includes` | a regular expression |
|---|---|---|---|---|
| exactly `fail` | serves nothing | finds it | finds it | finds it |
| an error | serves nothing | throws | throws | throws |
| nil | serves | throws | throws | misses it |
| the text in an array | serves | throws | misses it | finds it |
| with the space, as now | serves | misses it | finds it | finds it |
