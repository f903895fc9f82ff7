# Trust: a replica serves only on evidence

**Decision.** A replica leads, answers or hands out state only if its build is admitted on its host, and its state has matched since that build took over the store. No command leaves a group with one trusted voter.
**Code.** `fleet/{probation,admission,matching,trusted_voters,rollout_probation,refill}.go`. It replaces the part "Who puts a host on probation" of [probation.md](probation.md).

## The problem

A replica was trusted unless the rollout's stage, a stored pass, its withdrawal and four flags in memory said otherwise. Testers got a faulty build past that in five ways, and stopped sound groups in five more, mostly under a healthy status.
Each was a case that the flags did not foresee. A fix for each would have been another flag.

## What was chosen

Two facts, in one note: is the build admitted, and which replicas are unmatched. The note names the store's start id, which every release rewrites, so any other build voids it without knowing of it. Having no note means having no evidence.
The directory could not hold the facts: version 0.0.6 drops fields that it does not know.

The design was first written down without being run. These parts of that sketch turned out wrong, or too weak:

| the sketch | why not | instead |
|---|---|---|
| A build is admitted if most hosts run it. | Four spares that join a fleet of three on a faulty build are most hosts. So is the second of three pods. | Only as a last resort: most voters of the host's groups run it, and one of those groups has no trusted voter. |
| A build is admitted if the host began the rollout on it. | A rollout records whatever a host runs, also a build that was put there by hand and has diverged. | Only the build on which most hosts began. |
| A rollback keeps the list of matches. | So would an offline rollback of a host that was down, which nobody has compared. | The controller grants that to each host, after its own check (`probation/bequeath`). |
| Any host that reports the build admitted is evidence. | A host at which the rollout had halted for a difference then admitted itself, and served its other groups. | A build under trial has no witness once one of the hosts asked has found a difference. |
| The host always compares its unmatched replicas. | Beside the controller that doubles the hashing, and the controller then meets a quarantined replica in place of the difference. | The host waits while a live controller has it in hand. |
| Readiness alone paces an upgrade by hand. | Scripts wait for status, and then commit. | Status is unhealthy while a host compares by itself, as while it catches up. |

## What the random test found

`fleet/trust_sweep_test.go` found three more faults in its first 40 runs, all older than this design:

- A replica of the old build counted as touched if its teacher *now* ran the new build, even on probation, where it can teach nobody. A faulty canary beside a new disk then put a sound group into dispute.
- `rollout back` before the cluster file's first rollout recorded that rollout without builds. The next `forward` kept the record, and so ran with no probation at all.
- A canary that had run no command yet passed at once, though writes came every 20 ms. It is now always watched for 2 s or 1,000 entries.

## What a tester found in the first hour

Nine faults, of three kinds. [The report](../testing/testers-of-0.1.0/trust.md) has each.

- **Evidence against a build was not kept.** A host that was its own canary compared until a refill, a lucky checksum or a fallback let the build pass. The note now names the builds that have differed, and that outlasts other builds.
- **Empty hosts.** They can be no canary, so a whole copyset on a later build got no replicas, or founded a group and admitted itself as a last resort. A move now lets learners pass before it removes a voter.
- **Leftovers of earlier rollouts and releases:** a mark that outlived its rollout, and a leader of 0.0.6 that refuses checksums. A controller of 0.0.6 still cannot finish a rollout, as with 0.1.0.

## Cost

One more note is written at each start. Each change of build outside a rollout now hashes every replica once, and keeps the host from leading until then. A rollout on a quiet fleet takes 2 s longer. Steady writes pay nothing, and no level or wire format has changed.
A kind whose snapshots or results vary, undeclared, now halts its canary.

## What is left

A command that has not run by the end of the canary's time is unchecked. A build that is caught late still serves on the hosts that admitted it, until the rollback. A group whose state only a canary has still waits.
A host that is cut off from its leader during a soak is still not served: only a relay could help it, and that host runs the old build. The replies that are kept for retries are [compared only when an admitted build leaves](../bugs/fleet/fleet-answers-4-kept-replies-were-in-no-checksum.md).
