# Earlier rollouts on real machines

These runs are of older code and older scripts. [The present results](../results/scale.md) replace them.

Afloat is meant for 600 hosts, 4,000 groups of five, 150,000 writes a second and 5 GB a host. We climb towards that in steps.
**The largest run that has passed is half that fleet, with half the data on each host. We could not get 600 machines.**

| run | what it shows | wrong, lost or failed |
|---|---|---|
| [one machine](scale-1-one-machine.md) | 60 processes; 600 and 1,000 hosts in the simulator | none |
| [15 machines](../results/scale-2-ten-machines.md) | a 5.7 GB host migrates in 165 s; pacing on and off; 4,000 replicas on one core, which misses the latency targets | none |
| [60 machines](scale-3-sixty-machines.md) | 15,000 writes/s, forward, back, forward and commit, through 24,000 unclean replica restarts and a blackout | none |
| [300 machines](scale-4-three-hundred-machines.md) | 75,000 writes/s and 2.5 GB a host, forward, a zone back and forward, and commit, through 50 power losses; one group paused for 12.5 s | none |

## The cost of one host

At rest on v1, with 33 replicas and 250 client writes a second for each host. Medians.

| machines | cores | memory | peers | open files | messages/s | sent | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 5, with 1 to 4 MB stored | 0.21 to 0.22 | 25 to 38 MB | 4 | 28 | 2,900 | 410 kB/s | 3.4 ms | 21 to 91 ms |
| 60, with 62 MB stored | 0.19 | 137 MB | 45 | 149 | 2,700 | 363 kB/s | 4.2 ms | 44 ms |
| 60, with 2.5 GB stored | 0.21 | 1,467 MB | 45 | 180 | 2,300 | 334 kB/s | 9.7 ms | 65 ms |
| 300, with 2.5 GB stored | 0.19 | 1,483 MB | 101 | 366 | 2,100 | 320 kB/s | 41 ms | 171 ms |
| 600 | not run | | at most 128, in the simulator | | | | | |

The service keeps its values in memory, 50 MB of them a host in the second row, and 1.15 GB in the next two, which share a commit. Those two show that a host's
processor time, memory and messages did not grow with the fleet; its peers, its files and, on these machines, its latency did. Idle connections close after five minutes, which left 55 peers of the 101.
[One machine](scale-1-one-machine.md) compares memory with equal data.

A later run put [sixty machines in cells](scale-5-sixty-machines-in-cells.md), beside the code of these runs.

## The machines

Rented virtual machines with one core and 4 GiB each. Their processors differ by up to a factor of two, and vary between runs. Their traffic
goes through tunnels that use the same core, with round trips of 1 ms or more and packets of up to 60,000 bytes. A sync takes under a millisecond.
So the tails here are largely the machines', and a figure is best compared only with others of its own run. All the runs took 402 core-hours, with 33 for the 600 that did not start.

## To repeat it

The scripts are in [scripts/fleet](../../test/scripts/fleet), and need bash, jq and Python 3. Each is run on the machine that it concerns, by whatever
means you have. Cutting power, splitting the network and capping disks are left to those means too. The fleet runs without TLS, so use a private network.

| variable | is |
|---|---|
| `BIN` | the folder with `afloat` and `afloat-v1`, from `make build` |
| `CLUSTER` | the file that `cluster-file.sh` prints |
| `STORES` | a folder on the disk under test |
| `RESULTS` | a folder for logs and reports |

Latency tables are those of [`afloat bench`](../../docs/reference/redis.md#afloat-bench), which also says what is checked. Its "elections" are campaigns other than
handovers. Tables of usage come from `usage.py table`: the median over hosts and time, and after the slash the highest. Disk is each host's peak
within the step, mirror included. They rest on a sample every 3 to 10 s, so a short peak can be missed.
