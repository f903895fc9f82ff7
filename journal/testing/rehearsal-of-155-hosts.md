# The main job on 155 hosts of one machine

It rehearses the next run at full size, with [the command for that](../results/scale.md#to-repeat-it). It ran once to its end, unattended, on six cores and with the stores in memory. So its latencies mean nothing.

It began on the real v1 of 0.1.0, with certificates and 1,033 groups. Six more hosts were spares, and took the replicas of six that then stayed dead. The load was 155 writes a second.

| stage | s | longest pause, ms | failed requests |
|---|---:|---:|---:|
| forward | 56 | 719 | 0 |
| one host and then a zone lose power | 17 | 1,539 | 0 |
| a zone back | 12 | 705 | 0 |
| forward again | 24 | 1,094 | 0 |
| commit | 19 | 634 | 0 |
| blackout, until all served after the last start | 23 | 33,192 | 84 |

None of 73,500 answers was wrong, and every key was read back.

- **The election timeout was 4 s.** At the default, and four times the load, the hosts of 0.1.0 filled the six cores at rest. The stage `healthy` then never saw all answer within a second, and that attempt was stopped.
- **The floor has no TLS,** so with certificates it is a lower floor than before.
- **161 hosts may have six silent, and no more.** A fleet of 120 to 159 with six dead would wait for a vouching after its blackout.
