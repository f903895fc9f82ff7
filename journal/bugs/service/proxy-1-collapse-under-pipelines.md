# proxy-1: a proxy collapsed under ordinary pipelines

**Found by** a tester of stress (`stress/4`).

**How it showed.** From 300 clients with pipelines of 200 to 3,000, a proxy fell from 130,000 commands a second to one. It took 4 GB, and 1.7 million writes ended as `UNKNOWN`.

**The cause.** Nothing bounded the requests of all connections together. Neither did anything keep many small pipelines from filling the memory, so that single commands were refused.

**The fix** (`kv/internal/front/limits.go`). Connections [share both](../../design/proxy-shares.md). Since fewer commands now start together, a timeout also refuses those that wait for the same group. Tagged commands, which cannot wait, are refused beyond their group's share.

**The tests** are in `kv/door_shares_test.go`.

**The cost.** Under thousands of pipelines a reply can wait 0.5 s for later ones. While stalled clients hold three quarters of the memory, other pipelines are read only 16 commands ahead. When several groups are down, a pipeline that exceeds its share needs more than one timeout to fail.
