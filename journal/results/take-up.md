# The merged code beside 4e5f285d: the first set of runs

[The manual](../../docs/results/README.md) has the method, and the second set, at 4b3ff5c0. This one was at e1ff2887, which differs only in documents and the rig.
It was repeated because the machine's host was busy in the third round: the VM's processors waited for 178 s in 4e5f285d's run, and for 406 s in the other, against 0.3 to 14 s before.

Each cell has the three rounds, as 4e5f285d / merged.

| | flat | after the switch | Pebble |
|---|---|---|---|
| one writer, p50, ms | 1.21, 1.02, 1.22 / 1.14, 1.02, 3.10 | 2.53, 2.29, 2.88 / 1.87, 1.97, 6.82 | 1.30, 1.28, 6.14 / 1.17, 1.25, 6.50 |
| p99 at 1,250/s, ms | 2.8, 2.5, 11 / 2.9, 3.0, 79 | 5.9, 5.6, 24 / 5.5, 5.8, 76 | 3.0, 3.0, 97 / 3.1, 3.7, 69 |
| p99 at 20,000/s, ms | 4.5, 3.7, 13 / 4.2, 4.4, 120 | 12, 9.8, 100 / 8.5, 11, 428 | 6.5, 13, 109 / 4.8, 14, 122 |
| peak, thousand/s | 874, 1,216, 946 / 1,322, 1,165, 145 | 211, 289, 223 / 321, 284, 44 | 382, 404, 114 / 778, 639, 245 |

Writes failed in 4e5f285d's first peak on flat, in two of its third peaks, and in all three of the merged code's third peaks.

## The quiet runs of 06310bc8

Five replicas of 32 groups on a 32-core machine, three runs each in turn, with medians and ranges. "This" is 06310bc8, with two syncs in a row.

| | build | flat | after the switch | Pebble |
|---|---|---|---|---|
| one writer, p50, ms | this | 0.99 (0.86–1.19) | 1.82 (1.60–2.02) | 1.09 (0.99–1.20) |
| | 4e5f285d | 1.02 (1.00–1.20) | 2.34 (2.18–2.67) | 1.22 (1.15–1.36) |
| p99 at 1,250 writes/s, ms | this | 3.4 (2.9–3.9) | 5.6 (4.9–6.1) | 3.2 (2.8–3.4) |
| | 4e5f285d | 2.6 (2.2–2.8) | 5.6 (5.6–6.8) | 2.9 (2.7–3.1) |
| CPU for each of those writes, ms | this | 1.87 (1.80–1.98) | 2.95 (2.65–2.96) | 2.09 (1.88–2.09) |
| | 4e5f285d | 2.26 (2.23–2.29) | 2.69 (2.66–2.71) | 2.37 (2.29–2.40) |
| p99 at 20,000 writes/s, ms | this | 4.4 (3.8–8.9) | 9.3 (7.4–11.5) | 5.4 (4.9–6.6) |
| | 4e5f285d | 4.0 (3.6–11.1) | 9.9 (9.8–19.8) | 8.1 (6.1–8.4) |
| peak, thousand writes/s | this | 1,207 (1,106–1,459) | 296 (294–347) | 657 (643–798) |
| | 4e5f285d | 1,139 (1,054–1,348) | 260 (209–295) | 390 (361–413) |

In its highest peak after the switch, 10,712 writes failed.
