# The check of release 0.1.0

Someone who wrote none of the code ran 122 of the 129 stages at 0e928db41, with the new seed 110127. Each ran once, on four cores of its own, up to four at a time. Other checks shared the machine, at a load average of about 100 when it was sampled. No limit was changed.
From that commit to 32ad8910c, the Go files changed only in their comments, but for one test file.

**No write was lost, and none of 10.9 million answers was wrong.** Five stages failed, the four unsafe set-ups were caught, and the others passed. Of 389 promises, 177 held, 6 were broken in those five stages, and 206 were not exercised. Promises 496 to 516 were added from the manual beforehand, and no stage judges them under their own numbers.

Real hosts of 4e5f285d, of both releases, rolled forward under load, back and forward again, and committed (`earlier-v1`, `earlier-v2`, `earlier-dead-hosts`). `rollout`, all seven stages of the payments, the blackouts of 20 hosts and the stages of old disks passed too.

## What failed

| stage | promises | what happened | cause |
|---|---|---|---|
| `members-mixed` | 17 | Group 7 completed no write for 2.49 s, which is as long as its leader was frozen. The limit is 2 s. | **The product.** Hosts 6 and 7 had joined on v2 during a rollout, and stayed on probation. `rebalance --replicas 3` put the group on those two and host 4, which then froze. The other groups of host 4 each had another trusted voter, and paused for 0.15 s at most. |
| `read-only` | 163, 76 | `rollout restart` waited at the host that has only read-only replicas, until the rig ended it after 2 minutes. The groups served throughout. | **The product,** by reading the code. `survey.caughtUp` allows 256 unapplied entries for each group that is placed on a host. Such a host has none, so it is allowed none, and its replicas were 2 to 10 behind. No fix was tried. 76 follows only because the stage gave up before it removed those replicas. |
| `overload-1500` | 37 | A group completed no write for 2.06 s, and 3 commands got no reply. There was no election. | It matches the known issue of overloaded links that drop packets, and was not traced further. |
| `readiness` | 160, 76 | An emptied host was not ready after 2 minutes, and answered none of the read-back. The two other hosts answered it. | **The stage is out of date.** It had restored host 3 from a copy, which costs a store its acceptance, and did not accept it again. With host 1 emptied too, one store of three was accepted. So host 1 waited for an operator, as promise 78 says, and status named the commands. |
| `behind-doors-passwords` | 114 | The rig said that the proxy did not start, though it had. | **The stage is out of date.** It reads the proxy's metrics by plain HTTP. A proxy that was started by hand with a password and TLS refused that, and answered with both, as documented. The stage ended there, so 169 to 171 were not checked. |

[The known issues](../../../docs/reference/known-issues.md) have all five. The code was frozen, so neither the product nor the two stages were mended, and none was run again.

## Not run

`backups`, `earlier-build`, `faulty-cells`, `faulty-release`, `stock-pipelines` did not fit in the time. The last of those is known to break 114. `blackouts` and `blackouts-anchored`, with 150 hosts, were left out because they [had run at an earlier commit](../dead-hosts-and-anchors.md).

## After this check

The stall of `read-only` was mended: a host that is placed in no group is allowed the entries of one. With that change the stage passes, on the same seed. The two stages that are out of date were left as they are.
