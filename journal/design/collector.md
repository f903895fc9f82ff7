# How much garbage a host may keep

**Problem.** Go lets the heap double between collections, so 2.4 GB of values do not fit a 4 GiB machine: see
[kv-table.md](kv-table.md). A fixed `GOGC=25` fits, but makes a small host collect all the time.

**Options.** A memory limit has to know the machine, and is wrong when several hosts share one; I did not build it. Instead
`afloat host` allows a quarter of the live heap or 64 MiB, whichever is more, but never more than `GOGC=800`. Setting `GOGC` turns that off.

Five v1 hosts from `afloat local up`, under `afloat bench --rate 20000 --for 8s`, three runs each, in turn. The machine was a
shared 32-core Xeon with a load average near 35, so the latencies are rough.

| hosts run with | CPU seconds, all hosts | write p99, ms | peak memory a host |
|---|---|---|---|
| the rule above, and a fifth of the cores each | 67.5, 62.0, 61.6 | 4.0, 7.8, 4.7 | 53 MiB |
| `GOGC=100` | 67.8, 63.2, 62.3 | 4.9, 6.1, 6.0 | 28 MiB |
| `GOGC=25` | 70.3, 71.2, 66.2 | 7.9, 10.1, 6.7 | 25 MiB |
| the rule above, and `GOMAXPROCS=32` | 69.8, 71.3, 64.4 | 7.2, 5.6, 5.0 | 66 MiB |

I expected a clear gain over Go's default on small heaps. There is none: 1% is within the noise. The rule earns its place only
against `GOGC=25`, which costs 9% more CPU. Giving each local host its share of the cores saves about 7%.

The allowance was later tied to the pointers in the heap: see [main-job.md](../testing/main-job.md).

**The full host.** One host with 33 groups and `GOMAXPROCS=2`, under `afloat bench --preload --keys 2400000 --sizes 1000 --mix set=1
--zipf 0 --rate 20000 --for 30s`, which then reads every key back. Peak resident memory was 3,355 MiB on v1 and flat, and 3,416 MiB on v2 and
Pebble. That leaves about 680 MiB of 4 GiB for the system. It was not run under a real limit, nor during a migration.
