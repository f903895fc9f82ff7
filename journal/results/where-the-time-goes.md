# Where the time goes

The main job on rented virtual machines of one core each. Their traffic goes through tunnels that use that core, their processors differ by up to a factor of two, and the hypervisor withholds from none to 70% of one.
**So compare a figure only with others of its own run.** [`where.py`](../../test/scripts/fleet/where.py) makes the tables from samples that each machine takes every 2 s.

## Thirty hosts

They began on the real v1 of 4e5f285d with 148 GB stored, and rolled to cdad8745 under 7,500 writes a second. Of 15.8 million answers none was wrong, every key was read back, and no request failed outside the blackout.
One machine had two cores and two hosts. Two machines of an [earlier attempt](#the-attempt-before-it) were left out for being starved.

The limit is counted from what the median machine did with nothing else to do: it read 2,089 MB/s, wrote 1,676, hashed 1,518 and sent 80. V is a host's 2.75 GB of values.
The last five columns are percent of the hosts' cores, until 90% had finished. "Sending" is the tunnels and network interrupts, and "disk" is time that a core waited for it. The rest is the kernel's threads and the probes.

| phase | s | limit | how it is counted | half | 90% | last | Afloat | sending | disk | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| start | 0.4 | 0.01 | read the program, sync once | 0.3 | 0.3 | 0.4 | | | | | |
| found | 1 | 0.01 | five round trips with a sync | 1 | 1 | 1 | 9 | 7 | 1 | 10 | 73 |
| fill | 300 | 69 | 2 V through each host's network | 292 | 293 | 296 | 35 | 27 | 5 | 12 | 15 |
| forward | 565 | 28 | five zones in turn: copy V, then read and hash both copies | 291 | 545 | 565 | 34 | 29 | 4 | 12 | 14 |
| a zone back | 330 | 1.8 | read and hash V | 268 | 330 | 330 | 33 | 31 | 5 | 13 | 12 |
| that zone forward | 177 | 1.8 | likewise | 143 | 177 | 177 | 35 | 30 | 4 | 13 | 10 |
| commit | 234 | 1.8 | hash V | 166 | 198 | 234 | 36 | 30 | 3 | 15 | 10 |
| blackout, until a host has loaded | 95 | 1.8 | read and hash V | 46 | 72 | 95 | 46 | 26 | 2 | 12 | 7 |
| read-back, by one generator | 51 | 6.9 | V / 5 through each host's network | | | 51 | 17 | 33 | 0 | 10 | 40 |

| writes, ms | p50 | p99 | worst 10 s | longest pause | the process's share of its core, % |
|---|---|---|---|---|---|
| the floor | 8.4 | 38 | 45 | 208 | 7 |
| at rest on v1 | 14.1 | 72 | 78 | 254 | 27 |
| forward | 17.9 | 74 | 168 | 574 | 34 |
| at rest, mirrored | 19.5 | 106 | 115 | 268 | 32 |
| a machine's power cut | 18.9 | 88 | 139 | 670 | |
| a zone back | 17.4 | 70 | 139 | 527 | 33 |
| commit | 17.9 | 104 | 369 | 665 | 36 |
| at rest after the commit, 15 s | 12.8 | 70 | 76 | 242 | 29 |

At rest p99 was 1.9 times the floor's, and in the worst 10 s of going forward 4.4 times. **Both aims, 1.5 and 2, were missed.** After the blackout every group had a leader in 6 s, but the last served only after 35 s, since a leader must load its state first.

The median host spent 28 s loading its state after the restart, 19 s comparing, and 5 s copying and verifying. A wave's last host took up to twice as long as its median one.
The last were the canary, which had to take its snapshots first, and hosts that loaded slowly. They had lost no more to the hypervisor than the others.

### The attempt before it

The same machines first began a rollout to 7998b790, which was given up after 15 minutes and twelve hosts. None of its 10 million answers was wrong.

- **Verifying took the median host 52 s,** paced at 39 MB/s with the core 17% idle. Since a6bccd0e a restart stands for that reading, and it takes 2 s.
- **One starved machine became the canary, and took 520 s** while all waited.
- **Two machines set the whole tail.** With them the floor's p99 was 123 ms and ours 180; without them, 38 and 72. One had 70% of its time stolen and still led four groups, at 47 ms a commit where its peers took 10.
