# Journal

The manual says what Afloat does today. The journal says why: each problem, the options with their figures, what failed, and the wrong guesses. Its entries are not kept current.
They name builds by commit, for which [the page on upgrading](../docs/operating/upgrading.md) gives versions. They also use older words: a door is the proxy, founding is bootstrap, a handover is a leadership transfer, and the way back is rollback.

| to find | look in |
|---|---|
| why a part is built as it is | [the index of decisions](decisions.md), with one file for each in [design](design) |
| how a bug showed, its cause, its fix and its cost | [the index of bugs](bugs.md), worst first |
| why something cannot be fixed | [limits](limits) |
| how the checks were built, who read each changed one, and what they found | [testing](testing) |
| measurements of earlier code, with their methods | [results](results/README.md) and [runs](runs) |
| what changed between the builds before 0.1.0 | [their changelog](changelog-before-0.1.0.md) |
| a raw log, report or table | the commit that its summary names: `git show COMMIT:PATH` |

## Where to begin

These entries explain most of the design.

| question | entries |
|---|---|
| Why a Raft core of our own? | [own-core](design/own-core.md) |
| How does a host change its backend while it serves, and go back? | [mirror](design/mirror.md), [dual-writing](design/dual-writing.md), [way-back](design/way-back.md) |
| What drives a rollout, and what stops a faulty build? | [rollout](design/rollout.md), [probation](design/probation.md) |
| How does an old or empty disk lose no write? | [old-and-empty-disks](design/old-and-empty-disks.md), [seats](design/seats.md), [keepers](design/keepers.md) |
| How does a retry count once? | [exactly-once](design/exactly-once.md), [marked-writes](design/marked-writes.md) |
| What limits speed? | [the-floor](design/the-floor.md), [what-limits-speed](design/what-limits-speed.md) |
| How do 600 hosts carry 4,000 groups? | [cells](design/cells.md), [wide-fleets](design/wide-fleets.md), [the largest run](results/where-the-time-goes.md) |
| How is a sharded service built on it? | [kit](design/kit.md), [kit-messages](design/kit-messages.md) |
| What is public, and why? | [public-api](design/public-api.md) |
| Why believe the tests? | [simulator](testing/simulator.md), [mutation](testing/mutation.md), [blind-bugs](testing/blind-bugs.md), [the checks of 0.1.0](testing/checks-of-the-release.md) |
