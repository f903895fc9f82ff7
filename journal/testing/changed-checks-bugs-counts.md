# Checks that changed with the peers' notes of old disks

| check | change | why it is as strict |
|---|---|---|
| `TestStatusAsksForNoVouchingForAnOriginalBeneathItsVolume` | Host 1 is restarted without its notes. | Otherwise the original is found old at once, and the test would not reach the rule that it is about. No assertion has changed. |
| The meter in `scenario/overload_test.go` | Its lock lets the fake clock move. | A second goroutine now writes to the metered disk, and waiting for a plain mutex stopped that clock. |
| The operators of the torture, the simulator and the rig | They accept a restored disk with `--old`. | They do so at the same moments as before, and only on the real volume. |
| The simulator | A third of the seeds, and the scripts, run without notes. | So old disks still go unnoticed as often as the other rules need. Every seed is another run, since a start writes one more file. |

Four expected failures of storage-1 and storage-2 were at first replaced by tests with a peer that knows. A second reader objected that their case without such a peer is still open, so they are back, unchanged.
