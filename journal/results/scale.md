# A rollout of 480 hosts on real machines

**480 hosts with 3,200 groups of five, 2.0 TB stored and 120,000 writes a second rolled forward, took a zone back and forward again, and committed. Meanwhile 24 machines lost power, and six were lost for good.
Of 360 million answers none was wrong, no request failed, and every key was read back.**

It was run once, at de075b95. [fleet.json](../../docs/results/fleet.json) is the record, and [the journal](../testing/full-size.md) has the rehearsal and what went wrong on the way.

Afloat is meant for 600 hosts of 5 GB. No more than 500 machines could be had, so this is four fifths of that fleet, with the full load on each host. Each stored 4.2 GB, not 5, when the rollout began, and 2.8 GB after it.

![Write latency over the whole run](fleet.svg)

Each point of the plot is the worst of the sixteen generators in that second.

## Against the aims

| | aim | measured | |
|---|---|---|---|
| longest pause | 2 s | 1.34 s | met |
| p99 at rest | 1.5 times the floor's | 50 ms against 58 | met, but see below |
| a rollout's worst 10 s | twice the floor's p99 | 401 ms, or 6.9 times | **missed** |
| longest pause with a fault | 0.5 s | 0.89 s when the rack was cut off; 1.11 s at one generator while machines were missing | **missed** |
| the whole fleet forward | 15 min | 8 min 11 s | met |
| the slowest host | 120 s | 90 s forward, 93 s back, and 176 s forward again, when four more were still unfinished | **missed** the second time |

**One generator's machine was starved by its hypervisor, and it sets the floor's p99, the worst 10 s and the longest pause.**
Without that generator, the floor's p99 is 31 ms, ours at rest is 38 ms (1.2 times), and the worst 10 s are 135 ms (4.3 times). The longest pause is then 1.04 s, in a cell one of whose machines was starved.
On 30 quieter machines, from the v1 of f88932a2, those were 12, 26 and 56 ms. So **where the machines hide nothing, both aims for p99 are missed.**

## Phase by phase

Latencies are of writes, in ms.

| phase | seconds | writes/s | p50 | p99 | p99.9 | median generator's p99 | worst 10 s p99 | longest pause | failed |
|---|---|---|---|---|---|---|---|---|---|
| floor | 60 | 120,052 | 8.7 | 58.4 | 135.2 | 27.1 | 77.8 | 528 | 0 |
| rest-v1 | 60 | 120,036 | 11.5 | 50.2 | 110.6 | 34.8 | 63.5 | 340 | 0 |
| forward | 491 | 120,011 | 14.6 | 67.6 | 270.3 | 50.2 | 401.4 | 1,344 | 0 |
| rest-mirrored | 43 | 120,066 | 14.6 | 49.2 | 98.3 | 43.0 | 58.4 | 495 | 0 |
| power-cuts | 178 | 120,044 | 14.1 | 50.2 | 124.9 | 45.1 | 75.8 | 887 | 0 |
| lost-machine | 639 | 119,998 | 13.6 | 51.2 | 135.2 | 47.1 | 143.4 | 1,106 | 0 |
| repair | 376 | 119,978 | 14.1 | 56.3 | 131.1 | 54.3 | 135.2 | 668 | 0 |
| back | 103 | 119,982 | 13.8 | 51.2 | 104.4 | 50.2 | 57.3 | 452 | 0 |
| forward-again | 360 | 119,990 | 14.3 | 60.4 | 147.5 | 57.3 | 118.8 | 1,039 | 0 |
| commit | 12 | 119,981 | 14.6 | 58.4 | 118.8 | 53.2 | 59.4 | 402 | 0 |
| rest-v2 | 15 | 120,083 | 13.6 | 47.1 | 94.2 | 38.9 | 48.1 | 245 | 0 |

| phase | what happened |
|---|---|
| power-cuts | Four machines lost power one at a time, and then a rack of twenty. One of the four and the rack were cut off first, so that they fell silent. Two of the directory's hosts were among them. |
| lost-machine | Three machines were lost, unplanned. [Automatic repair](../../docs/operating/hosts.md) began on the first after seven minutes, and replaced its replicas. The others were replaced by empty machines, and refilled. |
| forward-again | Three more were lost. The driver halted for the first two, and went on after their repair. The commit was refused until the third was repaired. |
| repair | `afloat repair --dead` took 20 s to retire the first host, 157 s for two more, and 106 s for the last. |

In 1,177 cases a cell paused for over 250 ms (`docs/results/scale/480-hosts-pauses.tsv` in commit ba9a1e0c) in some second. A probe on each machine recorded what else stalled then, which suggests a cause but does not prove it.

| at the same time | over 250 ms | over 500 ms |
|---|---|---|
| all of that generator's writes were slow, or only its machine stalled | 158 | 29 |
| one of the cell's machines lost time to its hypervisor, or its disk, its network or TCP stalled | 838 | 56 |
| only a host's process stalled | 37 | 5 |
| nothing was recorded | 144 | 5 |

At rest the median host used 0.22 cores and 3.06 GB of memory, and had four peers. Among 30 hosts it used 0.21 cores.

## The machines and the load

Each host had a rented virtual machine with one core, 4 GiB of memory and an 8 GiB disk, which was not capped. Sixteen generators had four cores each, and the operator six. The least round trip was 2 ms.
Processors differ by up to a factor of two. Traffic goes through tunnels that use the same core, so the floor alone takes about three quarters of it. **The tails are largely the machines', so compare a figure only with others of its own run.**

Hosts ran under supervisors, with doors, in cells of five, without TLS, and with default settings. The driver had `--limit 200`. The generators use the Go client, which goes past the doors.

Each host held 2.75 GB of values of 64 KiB. The timed load was `afloat bench`'s default mix on 3.2 million other keys, chosen by Zipf's law within each generator: three additions to an account for each write of 256 bytes, and one read for four writes.
[`afloat bench`](../../docs/reference/redis.md#afloat-bench) says what is checked, and what a pause is. Each generator measures pauses by itself, so its own stalls count too. Percentiles are of all generators' writes together, rounded up by a 32nd at most.
A zone holds a replica of every group, so after the canary's wave all groups are touched. A host's time runs from its first check to the end of its comparison, and leaves out the snapshots that it took during the wave before.

The **floor** is [bench/cellfloor](../../bench/cellfloor), which does the least that five replicas must, with a tick of 5 ms. It ran on the same machines under the same load, 14 minutes before the fleet was measured at rest.

## To repeat it

The scripts are in [test/scripts/fleet](../../test/scripts/fleet), and need bash, jq and Python 3. This runs every stage on one machine, with ten small hosts, in about two minutes:

```sh
make build && go build -C bench -o ../bin/cellfloor ./cellfloor
BIN=bin test/scripts/fleet/one-machine.sh /tmp/fleet-run
```

The rehearsal for the run at full size has certificates, begins on a released program as `BIN/afloat-v1`, and keeps six hosts dead, whose replicas go to six spares. It takes six cores, about 21 GB of memory with the stores, and six minutes. Six busy cores do not carry these hosts at the default election timeout:

```sh
BIN=bin CERTS=certs FAULTS=power SPARES=6 DEAD=7,33,59,85,111,136 VALUES_MB=1 WRITES_PER_HOST=1 REST_SECONDS=30 \
	HOST_FLAGS="--election-timeout 4s" test/scripts/fleet/one-machine.sh /tmp/fleet-run 155
```

On real machines, run the stages that `main-job.sh` lists, each on the machines that it names, by whatever means you have. Cutting power is left to those means too. Use a private network.

| variable | is |
|---|---|
| `BIN` | the folder with `afloat`, `afloat-v1` and `cellfloor` |
| `CLUSTER` | the file that `cluster-file.sh` prints |
| `STORES` | a folder on the disk under test |
| `RESULTS` | a folder for logs and reports |

`report.py` then makes the record, the plot and the tables from the raw reports, and `usage.py table` says what the hosts used. [Earlier runs](../runs/scale.md), of older code, also had partitions, a blackout and capped disks.
