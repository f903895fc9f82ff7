# fleet-trust-30: only the canary remembered a caught build

**Who found it.** A tester of the last fixes of probation. Each case repeated, and passed without its trigger.

**How it showed.** A faulty program file is installed on every host, and `rollout restart` catches it on the first.

- If all hosts then crash, the other two start on that file, and admit it as a last resort. Deleted keys are read again. That happens if the first host returns last (`trust/10`), and also if it returns first on the former build (`trust/11`).
- With the former file restored, `rollout restart` is blocked, since the other hosts cannot be spared (`trust/12`).

**The cause.** Only the canary's own note said that the build had differed, and other hosts read it only while the canary ran that build. A build that came by hand, or by `rollout forward --to-build`, had the same hole.
A resumed restart counted the canary as done, since its boot id had changed.

**The fix** is in `fleet/caught.go`. The canary tells every other host, which notes the build in its store, and every report lists the caught builds that its host knows. A controller that halts also writes them to an extension of the directory, which 0.1.0 keeps and caches.
That knowledge bars only the two ways in which a host admits a build by itself. A host on which an operator has admitted the build is still a witness, so `host end-probation` is needed once, not on each host.
A rolling restart takes a caught host first, and again.

| not chosen | why |
|---|---|
| Only the directory | A host cannot write to it, so a catch without a controller would be lost. A new op needs a level. |
| Only the peers' notes | Hosts of 0.1.0 take no such news, and they are the peers in the next upgrade. |
| The hosts' announcements | 0.1.0 refuses a handed announcement with an unknown field, together with all the others in it. |
| No last resort unless every voter answers | A fleet with one dead host would not serve after an upgrade of stopped hosts. |

**The cost.** One request and one synced note for each host, once for each catch. A fleet that restarts on a caught build now waits for its operator, where it answered wrongly.

**What is left.** Peers of 0.0.6 can keep neither record, and peers of 0.1.0 only the controller's. A blackout before anything has been caught still admits the installed file, since no old replica is left to compare with.

**The tests.** `fleet/caught_test.go`, and the three scripts.
