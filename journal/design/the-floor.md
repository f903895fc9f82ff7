# The floor in the benchmark

**Decision.** The floor is a contender of `bench/`, written in Go, which calls the kernel on one thread without Go's scheduler.
**It holds.**
**Code.** `bench/floor.go`.

The earlier floor, `machine`, was one round trip and one sync. That is too low: five replicas send four copies, and their five syncs share a disk.
A sketch in C did just that work. To keep it would need a C compiler, and a second way to count latency and CPU. On quiet 32-core EPYC VMs, in different runs, the two agree:

| | C | Go |
|---|---|---|
| p99 at 20,000/s, ms | 1.5 | 1.3 to 1.5 |
| CPU a write there, µs | 58 | 56 to 59 |
| CPU a write at the peak, µs | 0.83 | 0.86 |

The harness also watches each mirror. The peak before the switch had seemed higher than Pebble's alone. In the first run that looked, the mirrors were detached for 27% of it.
