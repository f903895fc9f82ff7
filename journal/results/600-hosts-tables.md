# The tables of the run of 600 hosts

They are as `report.py` printed them. [Where the time goes](where-the-time-goes.md) explains them. The commit did not finish, so its row is only the time spent. The 38 generators are 19, started twice.

| phase | seconds | writes/s | p50 | p90 | p99 | p99.9 | median generator's p99 | worst 10 s p99 | longest pause | failed |
|---|---|---|---|---|---|---|---|---|---|---|
| floor | 42 | 142,429 | 11.5 | 27.6 | 81.9 | 188 | 67.6 | 94.2 | 949 | 0 |
| set-up | 57 | 99,956 | 18.9 | 192 | 10,486 | 11,796 | 475 | 11,534 | 14,571 | 0 |
| warm-up | 10 | 156,055 | 20.5 | 885 | 6,292 | 8,913 | 96.3 | 6,292 | 10,714 | 0 |
| rest-v1 | 40 | 150,356 | 20.5 | 152 | 1,966 | 3,080 | 131 | 2,425 | 5,473 | 0 |
| forward | 811 | 150,482 | 21.5 | 57.3 | 393 | 1,606 | 168 | 3,867 | 7,513 | 0 |
| rest-mirrored | 29 | 150,325 | 30.2 | 127 | 1,409 | 2,359 | 127 | 1,802 | 5,496 | 0 |
| power-cuts | 49 | 150,610 | 27.1 | 113 | 2,294 | 3,801 | 127 | 2,818 | 10,570 | 0 |
| back | 641 | 150,497 | 25.6 | 73.7 | 1,114 | 3,080 | 205 | 3,539 | 34,199 | 39 |
| forward-again | 384 | 150,075 | 25.6 | 57.3 | 184 | 541 | 135 | 606 | 3,273 | 0 |
| commit | 369 | 150,234 | 27.1 | 65.5 | 803 | 3,604 | 180 | 4,981 | 7,312 | 0 |
| blackout | 87 | 150,477 | 98.3 | 30,409 | 30,409 | 30,409 | 30,409 | 30,409 | 54,184 | 4,925,519 |
| read-back | 1 | 33,796 | 42 | 254 | 492 | 639 | 172 | 492 | 701 | 0 |

| unstarved generators | how many | p50 | p99 | worst 10 s p99 | longest pause | failed |
|---|---|---|---|---|---|---|
| floor | 12 | 10.5 | 61.4 | 86 | 949 | 0 |
| rest-v1 | 12 | 16.9 | 135 | 156 | 1,243 | 0 |
| forward | 14 | 19.5 | 108 | 168 | 2,201 | 0 |
| rest-mirrored | 10 | 24.1 | 115 | 127 | 1,047 | 0 |
| power-cuts | 12 | 23.6 | 108 | 123 | 1,503 | 0 |
| back | 12 | 22 | 102 | 135 | 2,880 | 0 |
| forward-again | 12 | 23 | 106 | 172 | 3,109 | 0 |
| commit | 12 | 24.1 | 108 | 262 | 1,915 | 0 |
| blackout | 13 | 92.2 | 30,409 | 30,409 | 54,021 | 3,808,193 |
| read-back | 12 | 28.2 | 176 | 176 | 370 | 0 |

| load | generators | answers | wrong | keys read back | unread |
|---|---|---|---|---|---|
| floor | 19 | 10,500,080 | 0 | 1,377,862 | 0 |
| traffic | 38 | 464,355,197 | 0 | 7,149,347 | 0 |
| ballast | 12 | 6,673,668 | 0 | 3,180,540 | 0 |

| hardware | least | median | greatest |
|---|---|---|---|
| round_trip_ms | 0.835 | 2.39 | 12.9 |
| network_mb_s | 17 | 102 | 218 |
| write_mb_s | 171 | 1,452 | 3,373 |
| read_mb_s | 400 | 2,068 | 4,442 |
| sync_ms | 0.085 | 0.173 | 5.97 |
| hash_mb_s | 798 | 1,527 | 1,775 |

| phase | seconds | limit | times the limit | half had finished | 90% | the last | the limit is |
|---|---|---|---|---|---|---|---|
| start | 1.35 | 0.0147 | 92.1 | 0.512 | 0.679 | 1.35 | read a program of 30 MB, and sync once |
| found | 19 | 0.0128 | 1,482 | 7 | 8 | 11 | five round trips, each with a sync |
| fill | 684 | 53.9 | 12.7 | 658 | 659 | 660 | 2 V through each host's network |
| forward | 808 | 29.4 | 27.5 | 404 | 600 | 808 | 5 zone(s) in turn: read V, write it, and read and hash both copies |
| back | 548 | 1.8 | 304 | 401 | 457 | 548 | 1 zone(s) in turn: read and hash V |
| forward again | 493 | 1.8 | 274 | 165 | 229 | 493 | 1 zone(s) in turn: read and hash V |
| commit | 377 | 1.8 | 209 | 377 | 377 | 377 | hash V |
| blackout | 69.7 | 1.8 | 38.7 | 42.7 | 68.7 | 69.7 | read and hash V; a host has finished when it has read its store |
| read-back | 78.6 | 5.39 | 14.6 | 59.5 | 75.8 | 78.6 | V / 5 through each host's network |

| hosts, up to the 90% | Afloat, user | Afloat, kernel | network's programs and interrupts | probes | waiting for the disk | stolen | idle | kernel's threads | disk busy | MB/s read | MB/s written | MB/s sent |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| floor | 1 | 7 | 28 | 2 | 8 | 15 | 40 | 0 | 26 | 0.00302 | 3.42 | 0.501 |
| start | 0 | 0 | 3 | 1 | 1 | 4 | 86 | 5 | 1 | 0.409 | 0.0911 | 0.00134 |
| found | 4 | 3 | 5 | 2 | 1 | 7 | 81 | 0 | 2 | 0.000689 | 0.334 | 0.148 |
| fill | 11 | 12 | 20 | 2 | 4 | 12 | 39 | 0 | 19 | 0.181 | 25 | 9.93 |
| rest-v1 | 14 | 15 | 33 | 2 | 5 | 15 | 18 | 0 | 29 | 0.145 | 4.4 | 1.05 |
| forward | 18 | 15 | 31 | 2 | 4 | 13 | 17 | 0 | 30 | 6.16 | 10.3 | 0.892 |
| rest-mirrored | 17 | 15 | 33 | 2 | 5 | 17 | 10 | 1 | 40 | 0.37 | 6.27 | 0.519 |
| back | 18 | 15 | 33 | 2 | 5 | 16 | 11 | 1 | 38 | 3.06 | 6.53 | 0.54 |
| forward again | 19 | 15 | 32 | 2 | 5 | 16 | 10 | 1 | 37 | 3.8 | 9.09 | 0.57 |
| commit | 19 | 15 | 32 | 2 | 4 | 16 | 11 | 1 | 37 | 0.645 | 6.61 | 0.478 |
| blackout | 30 | 16 | 24 | 2 | 5 | 14 | 8 | 0 | 29 | 54 | 3.68 | 0.537 |
| read-back | 16 | 10 | 37 | 2 | 1 | 18 | 21 | 0 | 8 | 4.91 | 0.85 | 0.706 |

| generators, up to the 90% | Afloat, user | Afloat, kernel | network's programs and interrupts | probes | waiting for the disk | stolen | idle | kernel's threads | disk busy | MB/s read | MB/s written | MB/s sent |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| floor | 10 | 9 | 31 | 0 | 0 | 14 | 42 | 0 | 0 | 0 | 0 | 2.48 |
| start | 0 | 0 | 2 | 0 | 0 | 1 | 96 | 0 | 0 | 0 | 0 | 0 |
| found | 0 | 0 | 2 | 0 | 0 | 1 | 96 | 0 | 0 | 0 | 0 | 0 |
| fill | 5 | 5 | 16 | 0 | 0 | 14 | 63 | 0 | 0 | 0 | 0 | 69.5 |
| rest-v1 | 9 | 9 | 32 | 0 | 0 | 17 | 38 | 0 | 0 | 0 | 0 | 2.79 |
| forward | 9 | 9 | 33 | 0 | 0 | 12 | 41 | 0 | 0 | 0 | 0 | 2.69 |
| rest-mirrored | 10 | 9 | 32 | 0 | 0 | 22 | 34 | 0 | 0 | 0 | 0 | 2.8 |
| back | 10 | 9 | 32 | 0 | 0 | 16 | 38 | 0 | 0 | 0 | 0 | 2.73 |
| forward again | 10 | 9 | 33 | 0 | 0 | 14 | 39 | 0 | 0 | 0 | 0 | 2.68 |
| commit | 9 | 9 | 32 | 0 | 0 | 15 | 40 | 0 | 0 | 0 | 0 | 2.63 |
| blackout | 19 | 8 | 28 | 0 | 0 | 13 | 36 | 0 | 0 | 0 | 0 | 3.01 |
| read-back | 11 | 6 | 36 | 0 | 0 | 12 | 35 | 0 | 0 | 0 | 0 | 1.24 |

| operator, up to the 90% | Afloat, user | Afloat, kernel | network's programs and interrupts | probes | waiting for the disk | stolen | idle | kernel's threads | disk busy | MB/s read | MB/s written | MB/s sent |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| floor | - | - | - | - | - | - | - | - | - | - | - | - |
| start | - | - | - | - | - | - | - | - | - | - | - | - |
| found | 3 | 1 | 7 | 3 | 0 | 1 | 83 | 0 | 0 | 0 | 0 | 0.329 |
| fill | 0 | 0 | 3 | 2 | 0 | 2 | 92 | 0 | 0 | 0 | 0 | 0.0389 |
| rest-v1 | 0 | 0 | 3 | 2 | 0 | 3 | 91 | 0 | 0 | 0 | 0 | 0.0391 |
| forward | 4 | 2 | 7 | 2 | 0 | 5 | 80 | 0 | 0 | 0 | 0 | 0.247 |
| rest-mirrored | 0 | 0 | 4 | 3 | 0 | 3 | 89 | 0 | 0 | 0 | 0 | 0.069 |
| back | 2 | 1 | 6 | 3 | 0 | 10 | 79 | 0 | 0 | 0 | 0 | 0.107 |
| forward again | 4 | 2 | 8 | 3 | 0 | 6 | 78 | 0 | 0 | 0 | 0 | 0.189 |
| commit | 1 | 1 | 6 | 3 | 0 | 7 | 83 | 0 | 0 | 0 | 0 | 0.13 |
| blackout | 7 | 2 | 9 | 4 | 0 | 32 | 46 | 1 | 0 | 0 | 0 | 0.218 |
| read-back | 6 | 3 | 10 | 3 | 0 | 30 | 49 | 1 | 0 | 0 | 0 | 0.284 |

| phase | the last | % stolen from the first half | from the last tenth | from the last |
|---|---|---|---|---|
| start | host-1 | 2 | 7 | 23 |
| found | host-1 | 6 | 8 | 34 |
| fill | host-98 | 12 | 13 | 19 |
| forward | host-550 | 14 | 16 | 8 |
| back | host-1 | 13 | 22 | 21 |
| forward again | host-66 | 12 | 19 | 39 |
| commit | host-99 | 15 | 17 | 14 |
| blackout | host-96 | 11 | 32 | 19 |
| read-back | generator-493 | 4 | 23 | 22 |

| a host's step | median, s | 90% | longest | Afloat, user | Afloat, kernel | network's programs and interrupts | probes | waiting for the disk | stolen | idle | kernel's threads | disk busy | MB/s read | MB/s written | MB/s sent |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| forward: checking | 0 | 1 | 2 | 17 | 16 | 32 | 2 | 4 | 13 | 16 | 1 | 31 | 1.43 | 27.1 | 1.15 |
| forward: snapshotting | 3 | 18 | 110 | 18 | 15 | 31 | 2 | 4 | 19 | 9 | 2 | 33 | 6.19 | 33.4 | 0.902 |
| forward: draining | 0 | 1 | 1 | 8 | 7 | 38 | 2 | 4 | 14 | 13 | 13 | 28 | 6.29 | 18.4 | 0.787 |
| forward: restarting | 1 | 2 | 4 | 15 | 12 | 24 | 2 | 4 | 11 | 9 | 24 | 22 | 46.9 | 9.09 | 0.514 |
| forward: catching-up | 24 | 40 | 87 | 31 | 20 | 21 | 2 | 4 | 14 | 7 | 2 | 32 | 121 | 3.03 | 0.302 |
| forward: copying | 3 | 6 | 23 | 24 | 18 | 23 | 2 | 5 | 14 | 14 | 1 | 33 | 12.7 | 15.1 | 0.302 |
| forward: verifying | 3 | 6 | 13 | 24 | 16 | 23 | 2 | 6 | 14 | 14 | 1 | 35 | 13.6 | 12.3 | 0.293 |
| forward: switching | 0 | 2 | 5 | 31 | 17 | 22 | 2 | 5 | 14 | 8 | 1 | 35 | 21.1 | 10.7 | 0.293 |
| forward: comparing | 15 | 30 | 66 | 26 | 16 | 24 | 2 | 6 | 10 | 14 | 2 | 38 | 5.15 | 8.83 | 0.354 |
| back: checking | 0 | 0 | 0 | - | - | - | - | - | - | - | - | - | - | - | - |
| back: switching | 82 | 127 | 186 | 22 | 14 | 24 | 2 | 8 | 16 | 6 | 8 | 41 | 35.5 | 5.48 | 0.119 |
| back: draining | 0 | 0 | 1 | 7 | 2 | 37 | 2 | 3 | 14 | 1 | 34 | 15 | 10.1 | 6.63 | 0.0911 |
| back: restarting | 1 | 2 | 2 | 20 | 9 | 17 | 2 | 4 | 10 | 3 | 34 | 19 | 33.3 | 5.29 | 0.154 |
| back: catching-up | 44 | 64 | 106 | 31 | 19 | 21 | 2 | 7 | 13 | 1 | 5 | 25 | 57.7 | 2.27 | 0.283 |
| forward again: checking | 0 | 0 | 1 | 5 | 4 | 12 | 1 | 1 | 73 | 2 | 2 | 36 | 0.00205 | 4.74 | 0.284 |
| forward again: snapshotting | 83 | 119 | 157 | 18 | 14 | 32 | 2 | 4 | 17 | 8 | 5 | 31 | 0.0118 | 37.4 | 0.663 |
| forward again: draining | 0 | 1 | 1 | 4 | 3 | 31 | 2 | 3 | 12 | 6 | 38 | 19 | 8.35 | 17.5 | 0.41 |
| forward again: restarting | 1 | 2 | 139 | 17 | 12 | 23 | 2 | 4 | 23 | 2 | 17 | 22 | 30.8 | 3.35 | 0.269 |
| forward again: catching-up | 40 | 72 | 219 | 30 | 19 | 22 | 2 | 5 | 15 | 1 | 6 | 28 | 63.2 | 4.93 | 0.0934 |
| forward again: verifying | 11 | 20 | 208 | 31 | 15 | 24 | 2 | 4 | 11 | 9 | 4 | 25 | 20.7 | 4.42 | 0.116 |
| forward again: copying | 1 | 2 | 7 | 27 | 17 | 25 | 2 | 4 | 12 | 9 | 5 | 25 | 11.2 | 10.2 | 0.126 |
| forward again: comparing | 27 | 38 | 62 | 35 | 17 | 21 | 2 | 4 | 12 | 4 | 6 | 27 | 12.3 | 4.14 | 0.111 |
| forward again: switching | 1 | 14 | 206 | 33 | 12 | 23 | 2 | 4 | 15 | 5 | 6 | 28 | 26.7 | 6.11 | 0.0919 |

| wave | hosts | half had finished | 90% | the last | which was | its longest step, s | % stolen from it | from all |
|---|---|---|---|---|---|---|---|---|
| forward, canary | 1 | 192 | 192 | 192 | 1 | snapshotting 110 | 20 | 20 |
| forward, zone a | 119 | 51 | 80 | 115 | 171 | catching-up 50 | 25 | 14 |
| forward, zone b | 120 | 52 | 85 | 139 | 547 | catching-up 45 | 18 | 11 |
| forward, zone c | 120 | 50 | 110 | 172 | 498 | snapshotting 71 | 43 | 13 |
| forward, zone d | 120 | 62 | 91 | 243 | 549 | catching-up 87 | 47 | 13 |
| forward, zone e | 120 | 66 | 127 | 275 | 550 | comparing 66 | 9 | 14 |
| back, canary | 1 | 269 | 269 | 269 | 66 | switching 170 | 20 | 20 |
| back, zone a | 119 | 129 | 184 | 275 | 1 | switching 186 | 18 | 15 |
| forward again, zone a | 120 | 165 | 229 | 493 | 66 | catching-up 203 | 39 | 15 |
