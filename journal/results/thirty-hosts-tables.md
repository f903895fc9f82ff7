# The tables of two runs of thirty hosts

These are as `report.py` printed them for fc543758, without the generators' and operators' use of their machines. [Where the time goes](where-the-time-goes.md) explains them.

## From the real v1 of 23a0a9ec

| phase | seconds | writes/s | p50 | p90 | p99 | p99.9 | median generator's p99 | worst 10 s p99 | longest pause | failed |
|---|---|---|---|---|---|---|---|---|---|---|
| floor | 60 | 7,499 | 6.5 | 11.3 | 43 | 88.1 | 43 | 47.1 | 198 | 0 |
| set-up | 27 | 7,395 | 11.3 | 25.6 | 77.8 | 184 | 77.8 | 90.1 | 351 | 0 |
| warm-up | 10 | 7,487 | 9.5 | 21.5 | 102 | 270 | 102 | 102 | 521 | 0 |
| rest-v1 | 60 | 7,489 | 10.2 | 23.6 | 143 | 369 | 143 | 205 | 521 | 0 |
| forward | 486 | 7,492 | 12 | 23.6 | 111 | 320 | 111 | 360 | 687 | 0 |
| rest-mirrored | 31 | 7,497 | 11.8 | 17.9 | 51.2 | 303 | 51.2 | 86 | 507 | 0 |
| power-cuts | 142 | 7,502 | 11.3 | 16.9 | 46.1 | 164 | 46.1 | 79.9 | 719 | 0 |
| back | 118 | 7,511 | 11.8 | 20 | 65.5 | 164 | 65.5 | 100 | 579 | 0 |
| forward-again | 82 | 7,487 | 13.1 | 21.5 | 67.6 | 188 | 67.6 | 90.1 | 355 | 0 |
| commit | 78 | 7,499 | 12.8 | 22.5 | 60.4 | 152 | 60.4 | 88.1 | 280 | 0 |
| rest-v2 | 60 | 7,523 | 10.8 | 16.9 | 56.3 | 188 | 56.3 | 100 | 486 | 0 |
| read-back | 74 | 7,347 | 58.4 | 164 | 369 | 483 | 369 | 467 | 542 | 0 |
| blackout | 233 | 7,505 | 13.1 | 33.8 | 30,409 | 30,409 | 30,409 | 30,409 | 15,891 | 36,711 |

| unstarved generators | how many | p50 | p99 | worst 10 s p99 | longest pause | failed |
|---|---|---|---|---|---|---|
| floor | 1 | 6.5 | 42 | 47.1 | 198 | 0 |
| rest-v1 | 1 | 10.2 | 143 | 205 | 521 | 0 |
| forward | 1 | 12 | 106 | 278 | 687 | 0 |
| rest-mirrored | 1 | 11.8 | 51.2 | 86 | 507 | 0 |
| power-cuts | 1 | 11.3 | 46.1 | 79.9 | 719 | 0 |
| back | 1 | 11.8 | 65.5 | 100 | 579 | 0 |
| forward-again | 1 | 13.1 | 67.6 | 90.1 | 355 | 0 |
| commit | 1 | 12.8 | 60.4 | 88.1 | 280 | 0 |
| rest-v2 | 1 | 10.8 | 56.3 | 100 | 486 | 0 |
| read-back | 1 | 12.3 | 55.3 | 55.3 | 198 | 0 |
| blackout | 1 | 13.1 | 30,409 | 30,409 | 15,891 | 36,711 |

| load | generators | answers | wrong | keys read back | unread |
|---|---|---|---|---|---|
| floor | 1 | 774,747 | 0 | 88,228 | 0 |
| traffic | 1 | 13,274,424 | 0 | 197,400 | 0 |
| ballast | 1 | 517,774 | 0 | 251,770 | 0 |

| hardware | least | median | greatest |
|---|---|---|---|
| round_trip_ms | 0.713 | 1.15 | 4.78 |
| network_mb_s | 42 | 106 | 164 |
| write_mb_s | 662 | 2,264 | 3,675 |
| read_mb_s | 1,174 | 3,294 | 4,302 |
| sync_ms | 0.102 | 0.141 | 0.351 |
| hash_mb_s | 1,047 | 1,491 | 1,718 |

| phase | seconds | limit | times the limit | half had finished | 90% | the last | the limit is |
|---|---|---|---|---|---|---|---|
| start | 0.661 | 0.00925 | 71.5 | 0.313 | 0.495 | 0.661 | read a program of 30 MB, and sync once |
| found | 2 | 0.00643 | 311 | 2 | 2 | 2 | five round trips, each with a sync |
| fill | 358 | 52.1 | 6.87 | 346 | 348 | 349 | 2 V through each host's network |
| forward | 469 | 18.6 | 25.2 | 216 | 379 | 469 | 5 zone(s) in turn: read V, write it, and read and hash both copies |
| back | 100 | 1.84 | 54.2 | 80 | 100 | 100 | 1 zone(s) in turn: read and hash V |
| forward again | 73 | 1.84 | 39.6 | 52 | 73 | 73 | 1 zone(s) in turn: read and hash V |
| commit | 78 | 1.84 | 42.3 | 57 | 63 | 77 | hash V |
| blackout | 177 | 1.84 | 96.1 | 23.2 | 61.2 | 177 | read and hash V; a host has finished when it has read its store |
| read-back | 165 | 5.21 | 31.7 | 165 | 165 | 165 | V / 5 through each host's network |

| hosts, up to the 90% | Afloat, user | Afloat, kernel | network's programs and interrupts | probes | waiting for the disk | stolen | idle | kernel's threads | disk busy | MB/s read | MB/s written | MB/s sent |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| floor | 1 | 5 | 28 | 2 | 7 | 5 | 48 | 4 | 22 | 0.00248 | 2.61 | 0.34 |
| start | - | - | - | - | - | - | - | - | - | - | - | - |
| found | 4 | 2 | 9 | 2 | 1 | 4 | 80 | 0 | 3 | 0 | 0.675 | 0.152 |
| fill | 15 | 13 | 27 | 2 | 4 | 8 | 26 | 5 | 25 | 0.23 | 42.9 | 13.1 |
| rest-v1 | 14 | 10 | 36 | 2 | 3 | 9 | 24 | 2 | 20 | 0.156 | 4.37 | 0.631 |
| forward | 19 | 11 | 32 | 2 | 2 | 8 | 23 | 3 | 21 | 7.51 | 10.5 | 0.518 |
| rest-mirrored | 16 | 9 | 29 | 2 | 2 | 3 | 37 | 2 | 16 | 0.277 | 3 | 0.282 |
| back | 18 | 10 | 30 | 2 | 2 | 5 | 29 | 3 | 19 | 17.1 | 2.87 | 0.342 |
| forward again | 21 | 11 | 29 | 2 | 2 | 7 | 26 | 3 | 19 | 10.5 | 2.85 | 0.33 |
| commit | 19 | 10 | 29 | 2 | 2 | 7 | 29 | 3 | 17 | 2.56 | 2.84 | 0.282 |
| rest-v2 | 15 | 8 | 30 | 2 | 2 | 5 | 37 | 1 | 14 | 0.0644 | 2.18 | 0.289 |
| blackout | 22 | 15 | 27 | 2 | 4 | 9 | 20 | 2 | 17 | 43.6 | 1.76 | 0.359 |
| read-back | 5 | 2 | 14 | 2 | 0 | 6 | 70 | 0 | 1 | 0.00461 | 0.0798 | 3.41 |

| phase | the last | % stolen from the first half | from the last tenth | from the last |
|---|---|---|---|---|
| start | host-25 | - | - | - |
| found | host-9 | 1 | 0 | 0 |
| fill | host-3 | 6 | 17 | 23 |
| forward | host-25 | 5 | 10 | 21 |
| back | host-11 | 2 | 6 | 6 |
| forward again | host-21 | 3 | 6 | 6 |
| commit | host-25 | 4 | 16 | 23 |
| blackout | host-25 | 5 | 21 | 20 |
| read-back | generator-1 | 61 | 61 | 61 |

| a host's step | median, s | 90% | longest | Afloat, user | Afloat, kernel | network's programs and interrupts | probes | waiting for the disk | stolen | idle | kernel's threads | disk busy | MB/s read | MB/s written | MB/s sent |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| forward: snapshotting | 0 | 28 | 92 | 17 | 11 | 37 | 3 | 2 | 16 | 8 | 6 | 30 | 0.183 | 33.9 | 0.457 |
| forward: checking | 0 | 11 | 67 | 27 | 10 | 33 | 3 | 0 | 18 | 4 | 5 | 22 | 0.775 | 9.4 | 0.467 |
| forward: draining | 0 | 1 | 1 | 4 | 3 | 31 | 2 | 3 | 7 | 20 | 30 | 15 | 13.8 | 9 | 0.412 |
| forward: restarting | 1 | 2 | 3 | 9 | 7 | 14 | 2 | 3 | 7 | 37 | 21 | 13 | 36.8 | 3.83 | 0.16 |
| forward: catching-up | 18 | 42 | 108 | 29 | 18 | 25 | 2 | 7 | 11 | 2 | 6 | 33 | 115 | 2.11 | 0.168 |
| forward: copying | 2 | 5 | 35 | 21 | 19 | 25 | 2 | 4 | 8 | 15 | 6 | 30 | 8.96 | 14.9 | 0.166 |
| forward: verifying | 2 | 3 | 4 | 26 | 17 | 23 | 2 | 4 | 6 | 14 | 7 | 30 | 17.2 | 9.14 | 0.17 |
| forward: comparing | 13 | 27 | 32 | 27 | 11 | 23 | 2 | 2 | 5 | 25 | 5 | 23 | 2 | 4.57 | 0.246 |
| forward: switching | 0 | 1 | 1 | 24 | 18 | 22 | 2 | 7 | 7 | 13 | 6 | 35 | 25.8 | 6.87 | 0.221 |
| back: checking | 0 | 0 | 0 | - | - | - | - | - | - | - | - | - | - | - | - |
| back: switching | 7 | 9 | 9 | 28 | 22 | 18 | 2 | 15 | 3 | 4 | 8 | 35 | 296 | 2.88 | 0.128 |
| back: draining | 0 | 1 | 1 | 11 | 11 | 15 | 1 | 7 | 3 | 14 | 37 | 19 | 136 | 9.13 | 0.178 |
| back: restarting | 1 | 2 | 2 | 5 | 4 | 10 | 2 | 5 | 3 | 46 | 26 | 12 | 69.7 | 2.7 | 0.077 |
| back: catching-up | 23 | 40 | 40 | 44 | 19 | 17 | 2 | 5 | 8 | 3 | 4 | 22 | 113 | 1.92 | 0.269 |
| forward again: checking | 11 | 34 | 34 | 26 | 9 | 31 | 2 | 2 | 11 | 16 | 3 | 16 | 0.339 | 2.86 | 0.687 |
| forward again: draining | 0 | 1 | 1 | - | - | - | - | - | - | - | - | - | - | - | - |
| forward again: restarting | 1 | 1 | 1 | 5 | 4 | 11 | 2 | 2 | 3 | 55 | 17 | 8 | 16.4 | 1.14 | 0.163 |
| forward again: catching-up | 22 | 41 | 41 | 35 | 24 | 17 | 2 | 7 | 8 | 2 | 5 | 29 | 110 | 3.7 | 0.0898 |
| forward again: verifying | 0 | 8 | 8 | 33 | 19 | 18 | 1 | 1 | 2 | 21 | 5 | 17 | 14 | 4.43 | 0.0997 |
| forward again: copying | 0 | 0 | 0 | - | - | - | - | - | - | - | - | - | - | - | - |
| forward again: switching | 8 | 12 | 12 | 26 | 14 | 18 | 2 | 4 | 6 | 23 | 7 | 26 | 19.3 | 5.3 | 0.0868 |
| forward again: comparing | 6 | 8 | 8 | 29 | 20 | 16 | 2 | 6 | 7 | 14 | 6 | 26 | 19.7 | 3.35 | 0.151 |

| wave | hosts | half had finished | 90% | the last | which was | its longest step, s | % stolen from it | from all |
|---|---|---|---|---|---|---|---|---|
| forward, canary | 1 | 75 | 75 | 75 | 6 | snapshotting 45 | 5 | 5 |
| forward, zone a | 5 | 49 | 59 | 59 | 16 | comparing 27 | 4 | 4 |
| forward, zone b | 6 | 92 | 152 | 152 | 2 | catching-up 45 | 13 | 9 |
| forward, zone c | 6 | 101 | 239 | 239 | 18 | snapshotting 92 | 20 | 14 |
| forward, zone d | 6 | 76 | 219 | 219 | 19 | catching-up 18 | 5 | 9 |
| forward, zone e | 6 | 123 | 252 | 252 | 25 | catching-up 108 | 19 | 14 |
| back, canary | 1 | 35 | 35 | 35 | 1 | catching-up 24 | 5 | 5 |
| back, zone a | 5 | 27 | 47 | 47 | 11 | catching-up 40 | 11 | 7 |
| forward again, zone a | 6 | 52 | 73 | 73 | 21 | checking 34 | 6 | 8 |

## From this tree's v1

| phase | seconds | writes/s | p50 | p90 | p99 | p99.9 | median generator's p99 | worst 10 s p99 | longest pause | failed |
|---|---|---|---|---|---|---|---|---|---|---|
| floor | 60 | 7,496 | 6.1 | 9.5 | 24.6 | 51.2 | 24.6 | 27.1 | 123 | 0 |
| set-up | 191 | 7,489 | 11 | 17.4 | 34.8 | 69.6 | 34.8 | 48.1 | 323 | 0 |
| warm-up | 10 | 7,527 | 12.3 | 18.4 | 27.1 | 46.1 | 28.2 | 27.1 | 92 | 0 |
| rest-v1 | 60 | 7,487 | 11 | 16.4 | 28.7 | 59.4 | 28.7 | 44 | 134 | 0 |
| forward | 273 | 7,495 | 12.3 | 20 | 42 | 90.1 | 42 | 73.7 | 230 | 0 |
| rest-mirrored | 163 | 7,494 | 12.3 | 18.9 | 44 | 102 | 44 | 67.6 | 442 | 0 |
| power-cuts | 167 | 7,485 | 11.5 | 17.4 | 48.1 | 113 | 48.1 | 62.5 | 257 | 0 |
| back | 86 | 7,492 | 12 | 20 | 52.2 | 108 | 52.2 | 69.6 | 246 | 0 |
| forward-again | 72 | 7,504 | 12 | 18.9 | 44 | 94.2 | 44 | 61.4 | 328 | 0 |
| commit | 51 | 7,480 | 12.5 | 22 | 49.2 | 94.2 | 49.2 | 54.3 | 259 | 0 |
| rest-v2 | 60 | 7,475 | 12 | 18.9 | 49.2 | 106 | 49.2 | 67.6 | 229 | 0 |
| read-back | 187 | 7,493 | 11.5 | 18.4 | 51.2 | 117 | 51.2 | 81.9 | 317 | 0 |
| blackout | 165 | 7,508 | 12.5 | 36.9 | 11,796 | 30,409 | 11,796 | 30,409 | 16,908 | 14,323 |

| unstarved generators | how many | p50 | p99 | worst 10 s p99 | longest pause | failed |
|---|---|---|---|---|---|---|
| floor | 1 | 6.1 | 24.6 | 27.1 | 123 | 0 |
| rest-v1 | 1 | 10.8 | 26.1 | 30.2 | 134 | 0 |
| forward | 1 | 12.3 | 42 | 73.7 | 230 | 0 |
| rest-mirrored | 1 | 12.3 | 44 | 67.6 | 442 | 0 |
| power-cuts | 1 | 11.5 | 48.1 | 62.5 | 257 | 0 |
| back | 1 | 12 | 52.2 | 69.6 | 246 | 0 |
| forward-again | 1 | 12 | 44 | 61.4 | 328 | 0 |
| commit | 1 | 12 | 49.2 | 54.3 | 259 | 0 |
| rest-v2 | 1 | 12 | 51.2 | 67.6 | 229 | 0 |
| read-back | 1 | 11.5 | 51.2 | 81.9 | 317 | 0 |
| blackout | 1 | 12.5 | 11,796 | 30,409 | 16,908 | 14,323 |

| load | generators | answers | wrong | keys read back | unread |
|---|---|---|---|---|---|
| floor | 1 | 773,886 | 0 | 88,509 | 0 |
| traffic | 1 | 14,094,998 | 0 | 197,864 | 0 |
| ballast | 1 | 518,420 | 0 | 251,770 | 0 |

| hardware | least | median | greatest |
|---|---|---|---|
| round_trip_ms | 0.714 | 1.29 | 3.84 |
| network_mb_s | 30 | 95 | 207 |
| write_mb_s | 1,336 | 2,502 | 3,834 |
| read_mb_s | 1,984 | 3,183 | 4,693 |
| sync_ms | 0.087 | 0.138 | 0.2 |
| hash_mb_s | 1,071 | 1,582 | 1,767 |

| phase | seconds | limit | times the limit | half had finished | 90% | the last | the limit is |
|---|---|---|---|---|---|---|---|
| start | 0.483 | 0.00956 | 50.5 | 0.28 | 0.4 | 0.483 | read a program of 30 MB, and sync once |
| found | 2 | 0.00713 | 280 | 2 | 2 | 2 | five round trips, each with a sync |
| fill | 184 | 57.9 | 3.18 | 181 | 182 | 182 | 2 V through each host's network |
| forward | 264 | 18.5 | 14.3 | 135 | 189 | 264 | 5 zone(s) in turn: read V, write it, and read and hash both copies |
| back | 68 | 1.74 | 39.1 | 64 | 68 | 68 | 1 zone(s) in turn: read and hash V |
| forward again | 55 | 1.74 | 31.6 | 39 | 55 | 55 | 1 zone(s) in turn: read and hash V |
| commit | 51 | 1.74 | 29.3 | 45 | 49 | 51 | hash V |
| blackout | 68.2 | 1.74 | 39.2 | 27.2 | 41.2 | 68.2 | read and hash V; a host has finished when it has read its store |
| read-back | 32.1 | 5.79 | 5.54 | 32.1 | 32.1 | 32.1 | V / 5 through each host's network |

| hosts, up to the 90% | Afloat, user | Afloat, kernel | network's programs and interrupts | probes | waiting for the disk | stolen | idle | kernel's threads | disk busy | MB/s read | MB/s written | MB/s sent |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| floor | 1 | 5 | 26 | 2 | 7 | 7 | 49 | 4 | 22 | 0.00222 | 2.68 | 0.343 |
| start | - | - | - | - | - | - | - | - | - | - | - | - |
| found | 4 | 2 | 8 | 1 | 1 | 2 | 83 | 0 | 3 | 0 | 1.04 | 0.177 |
| fill | 19 | 16 | 31 | 2 | 3 | 13 | 10 | 6 | 32 | 0.502 | 66.4 | 24.5 |
| rest-v1 | 12 | 7 | 27 | 2 | 3 | 9 | 38 | 2 | 17 | 0.00256 | 2.21 | 0.572 |
| forward | 17 | 11 | 27 | 2 | 3 | 8 | 29 | 4 | 22 | 15.1 | 14.5 | 0.539 |
| rest-mirrored | 15 | 8 | 26 | 2 | 2 | 7 | 36 | 2 | 19 | 0.284 | 3.1 | 0.278 |
| back | 17 | 11 | 27 | 2 | 3 | 7 | 30 | 3 | 20 | 26 | 2.82 | 0.334 |
| forward again | 19 | 10 | 26 | 2 | 2 | 8 | 29 | 3 | 20 | 13.1 | 3.78 | 0.327 |
| commit | 19 | 10 | 27 | 2 | 2 | 8 | 30 | 2 | 18 | 3.71 | 2.99 | 0.29 |
| rest-v2 | 14 | 7 | 27 | 2 | 3 | 10 | 36 | 1 | 17 | 0.00153 | 2.07 | 0.282 |
| blackout | 25 | 17 | 23 | 2 | 4 | 13 | 13 | 3 | 20 | 64.5 | 1.88 | 0.361 |
| read-back | 12 | 5 | 34 | 2 | 0 | 14 | 35 | 0 | 2 | 0.0167 | 0.311 | 17.2 |

| phase | the last | % stolen from the first half | from the last tenth | from the last |
|---|---|---|---|---|
| start | host-4 | - | - | - |
| found | host-9 | 2 | 1 | 1 |
| fill | host-7 | 12 | 12 | 13 |
| forward | host-10 | 9 | 8 | 17 |
| back | host-6 | 2 | 4 | 4 |
| forward again | host-6 | 3 | 7 | 7 |
| commit | host-24 | 8 | 22 | 2 |
| blackout | host-7 | 9 | 27 | 28 |
| read-back | generator-1 | 1 | 1 | 1 |

| a host's step | median, s | 90% | longest | Afloat, user | Afloat, kernel | network's programs and interrupts | probes | waiting for the disk | stolen | idle | kernel's threads | disk busy | MB/s read | MB/s written | MB/s sent |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| forward: snapshotting | 0 | 3 | 32 | 19 | 12 | 30 | 2 | 3 | 8 | 16 | 10 | 30 | 1.74 | 52.2 | 0.558 |
| forward: checking | 0 | 3 | 6 | 25 | 9 | 31 | 2 | 1 | 9 | 19 | 4 | 17 | 0 | 3.62 | 0.759 |
| forward: draining | 0 | 0 | 1 | 2 | 2 | 23 | 1 | 3 | 2 | 30 | 37 | 13 | 2.52 | 24.2 | 0.671 |
| forward: restarting | 1 | 2 | 2 | 9 | 8 | 15 | 2 | 4 | 7 | 32 | 23 | 17 | 60.2 | 4.74 | 0.199 |
| forward: catching-up | 14 | 23 | 45 | 25 | 23 | 20 | 2 | 10 | 10 | 3 | 7 | 39 | 173 | 2.26 | 0.183 |
| forward: copying | 4 | 6 | 10 | 20 | 17 | 21 | 2 | 4 | 7 | 24 | 6 | 28 | 11.3 | 16.3 | 0.19 |
| forward: verifying | 1 | 3 | 4 | 25 | 15 | 21 | 2 | 5 | 8 | 18 | 6 | 31 | 27.4 | 8.78 | 0.192 |
| forward: comparing | 4 | 5 | 11 | 26 | 14 | 20 | 2 | 4 | 6 | 23 | 6 | 27 | 15.4 | 4.01 | 0.305 |
| forward: switching | 0 | 1 | 1 | 23 | 15 | 19 | 2 | 10 | 5 | 17 | 8 | 37 | 38.8 | 4.75 | 0.131 |
| back: checking | 1 | 1 | 1 | 22 | 21 | 23 | 1 | 6 | 2 | 20 | 4 | 23 | 137 | 2.24 | 0.259 |
| back: switching | 9 | 12 | 12 | 28 | 20 | 21 | 2 | 16 | 2 | 3 | 8 | 36 | 294 | 2.94 | 0.1 |
| back: draining | 0 | 0 | 0 | - | - | - | - | - | - | - | - | - | - | - | - |
| back: restarting | 1 | 2 | 2 | 11 | 13 | 13 | 2 | 5 | 3 | 36 | 18 | 15 | 71.5 | 5.51 | 0.112 |
| back: catching-up | 21 | 24 | 24 | 29 | 32 | 17 | 2 | 6 | 7 | 1 | 7 | 27 | 137 | 2 | 0.264 |
| forward again: checking | 6 | 8 | 8 | 19 | 9 | 26 | 2 | 2 | 4 | 25 | 12 | 19 | 0.264 | 34.8 | 0.652 |
| forward again: snapshotting | 0 | 0 | 0 | - | - | - | - | - | - | - | - | - | - | - | - |
| forward again: draining | 0 | 1 | 1 | - | - | - | - | - | - | - | - | - | - | - | - |
| forward again: restarting | 1 | 2 | 2 | 5 | 5 | 14 | 1 | 3 | 3 | 42 | 27 | 11 | 26.6 | 4.48 | 0.253 |
| forward again: catching-up | 21 | 30 | 30 | 35 | 25 | 17 | 2 | 6 | 7 | 2 | 5 | 28 | 127 | 3.55 | 0.0907 |
| forward again: verifying | 0 | 17 | 17 | 21 | 14 | 18 | 1 | 2 | 1 | 38 | 4 | 17 | 13.8 | 3.87 | 0.107 |
| forward again: copying | 0 | 2 | 2 | 22 | 14 | 14 | 0 | 2 | 0 | 45 | 3 | 13 | 52 | 6.32 | 0.11 |
| forward again: comparing | 4 | 6 | 6 | 27 | 17 | 16 | 2 | 12 | 4 | 14 | 8 | 36 | 45.6 | 4.5 | 0.167 |
| forward again: switching | 1 | 10 | 10 | 29 | 14 | 19 | 2 | 5 | 3 | 23 | 6 | 27 | 18.2 | 5.49 | 0.0883 |

| wave | hosts | half had finished | 90% | the last | which was | its longest step, s | % stolen from it | from all |
|---|---|---|---|---|---|---|---|---|
| forward, canary | 1 | 53 | 53 | 53 | 1 | snapshotting 25 | 2 | 2 |
| forward, zone a | 5 | 28 | 30 | 30 | 26 | catching-up 18 | 6 | 7 |
| forward, zone b | 6 | 61 | 75 | 75 | 2 | snapshotting 32 | 10 | 14 |
| forward, zone c | 6 | 39 | 73 | 73 | 8 | catching-up 34 | 10 | 9 |
| forward, zone d | 6 | 39 | 66 | 66 | 9 | catching-up 7 | 1 | 4 |
| forward, zone e | 6 | 40 | 119 | 119 | 10 | catching-up 45 | 17 | 8 |
| back, canary | 1 | 22 | 22 | 22 | 1 | catching-up 14 | 3 | 3 |
| back, zone a | 5 | 35 | 37 | 37 | 6 | catching-up 24 | 5 | 5 |
| forward again, zone a | 6 | 39 | 55 | 55 | 6 | catching-up 29 | 7 | 5 |
