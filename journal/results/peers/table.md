| target | ours | against | | unit | |
|---|---|---|---|---|---|
| peak, 1 groups (target 1x) | 952292 | 613049 | dragonboat-tan-tuned | writes/s | met |
| peak on Pebble, 1 groups (target 1x) | 538506 | 342756 | dragonboat-pebble-tuned | writes/s | met |
| CPU a write at peak, 1 groups (target 0.5x) | 5.88 | 9.06 | dragonboat-tan-tuned | µs | **missed** |
| p99 at 20,000 writes/s, 1 groups (target 1x) | 1.85 | 3.52 | dragonboat-tan-tuned | ms | met |
| bytes written a payload byte at peak, afloat, 1 groups | 1.08 | 1.3 | the target | bytes | met |
| bytes written a payload byte at peak, afloat-pebble, 1 groups | 2.11 | 3 | the target | bytes | met |
| peak, 32 groups (target 1x) | 957374 | 769105 | dragonboat-tan-tuned | writes/s | met |
| peak on Pebble, 32 groups (target 1x) | 604294 | 442078 | dragonboat-pebble-tuned | writes/s | met |
| CPU a write at peak, 32 groups (target 0.5x) | 6.5 | 14.8 | dragonboat-tan-tuned | µs | met |
| p99 at 20,000 writes/s, 32 groups (target 1x) | 2.03 | 7.65 | dragonboat-pebble-tuned | ms | met |
| bytes written a payload byte at peak, afloat, 32 groups | 1.08 | 1.3 | the target | bytes | met |
| bytes written a payload byte at peak, afloat-pebble, 32 groups | 2.11 | 3 | the target | bytes | met |
| peak, 1000 groups (target 2x) | 830200 | 407425 | dragonboat-pebble-tuned | writes/s | met |
| peak with Zipf spread, 1000 groups (target 2x) | 808663 | 231599 | dragonboat-pebble-tuned | writes/s | met |
| peak on Pebble, 1000 groups (target 1x) | 573841 | 407425 | dragonboat-pebble-tuned | writes/s | met |
| CPU a write at peak, 1000 groups (target 0.2x) | 9.99 | 51 | dragonboat-pebble-tuned | µs | met |
| bytes written a payload byte at peak, afloat, 1000 groups | 1.08 | 1.3 | the target | bytes | met |
| bytes written a payload byte at peak, afloat-pebble, 1000 groups | 2.12 | 3 | the target | bytes | met |
| peak, 4000 groups (target 4x) | 837475 | 293550 | dragonboat-pebble-tuned | writes/s | **missed** |
| peak on Pebble, 4000 groups (target 1x) | 464917 | 293550 | dragonboat-pebble-tuned | writes/s | met |
| CPU a write at peak, 4000 groups (target 0.2x) | 11.8 | 86.8 | dragonboat-pebble-tuned | µs | met |
| p99 at 20,000 writes/s, 4000 groups (target 0.1x) | 4.03 | 631 | dragonboat-pebble-tuned | ms | met |
| bytes written a payload byte at peak, afloat, 4000 groups | 1.09 | 1.3 | the target | bytes | met |
| bytes written a payload byte at peak, afloat-pebble, 4000 groups | 2.2 | 3 | the target | bytes | met |
| idle CPU, 4000 groups, five hosts | 0.212 | 0.25 | the target | cores | met |
| idle memory a replica | 7.03 | 20 | the target | KB | met |
| failed at 20,000 writes/s, 1000 replicas on one core | 0 | 0 | the target | writes | met |
| restart to serving, 4000 replicas | 3.69 | 3 | the target | s | **missed** |
| peak while dual-writing (target 0.6x) | 529335 | 604294 | afloat-pebble | writes/s | met |
| goodput under overload | 0.468 | 0.9 | the target | of peak | **missed** |
| groups starved under overload | 0 | 0 | the target | groups | met |

| system | groups | figure | every run |
|---|---|---|---|
| machine | 0 | disk_writes | 760582 855569 916840 |
| machine | 0 | p50_ms | 0.141 0.18 0.201 |
| machine | 0 | p99_ms | 0.225 0.289 0.36 |
| afloat | 1 | p50_ms | 0.783 0.947 1.1 |
| afloat | 1 | p99_ms | 1.34 1.85 2.27 |
| afloat | 1 | steady_failed | 0 0 0 |
| afloat | 1 | steady_cpu_us | 199 214 218 |
| afloat | 1 | peak | 917480 952292 1074508 |
| afloat | 1 | peak_cpu_us | 5.3 5.88 6.24 |
| afloat | 1 | peak_failed | 0 0 0 |
| afloat | 1 | peak_rss_gib | 0.602 0.612 0.619 |
| afloat | 1 | peak_skipped_percent | 0 0.706 2.14 |
| afloat | 1 | peak_bytes_a_byte | 1.08 1.08 1.08 |
| afloat | 1 | peak_device_bytes_a_byte | 1.08 1.08 1.08 |
| dragonboat-tan-tuned | 1 | p50_ms | 1.64 1.87 1.93 |
| dragonboat-tan-tuned | 1 | p99_ms | 2.37 3.52 3.65 |
| dragonboat-tan-tuned | 1 | steady_failed | 0 0 0 |
| dragonboat-tan-tuned | 1 | steady_cpu_us | 189 190 194 |
| dragonboat-tan-tuned | 1 | peak | 550040 613049 632051 |
| dragonboat-tan-tuned | 1 | peak_cpu_us | 8.82 9.06 10.2 |
| dragonboat-tan-tuned | 1 | peak_failed | 17729 17892 18125 |
| dragonboat-tan-tuned | 1 | peak_rss_gib | 5.55 5.56 5.58 |
| dragonboat-tan-tuned | 1 | peak_skipped_percent | 0 0 0 |
| dragonboat-tan-tuned | 1 | peak_bytes_a_byte | 1.16 1.16 1.16 |
| dragonboat-tan-tuned | 1 | peak_device_bytes_a_byte | 1.17 1.17 1.17 |
| hashicorp-wal | 1 | peak | 321161 328608 350175 |
| hashicorp-wal | 1 | peak_cpu_us | 18.2 19 20 |
| hashicorp-wal | 1 | peak_failed | 0 0 0 |
| hashicorp-wal | 1 | peak_rss_gib | 0.88 0.917 0.931 |
| hashicorp-wal | 1 | peak_skipped_percent | 0 0 0 |
| hashicorp-wal | 1 | peak_bytes_a_byte | 1 1 1.03 |
| hashicorp-wal | 1 | peak_device_bytes_a_byte | 1.02 1.02 1.05 |
| etcd | 1 | peak | 28195 28733 30720 |
| etcd | 1 | peak_cpu_us | 360 377 387 |
| etcd | 1 | peak_failed | 0 0 0 |
| etcd | 1 | peak_rss_gib | 1.22 1.23 1.32 |
| etcd | 1 | peak_skipped_percent | 0 0 0 |
| etcd | 1 | peak_bytes_a_byte | 2.9 2.9 2.91 |
| etcd | 1 | peak_device_bytes_a_byte | 3.11 3.12 3.13 |
| afloat-pebble | 1 | peak | 534951 538506 561441 |
| afloat-pebble | 1 | peak_cpu_us | 7.92 8.02 8.45 |
| afloat-pebble | 1 | peak_failed | 0 0 0 |
| afloat-pebble | 1 | peak_rss_gib | 1.29 1.31 1.33 |
| afloat-pebble | 1 | peak_skipped_percent | 0 0 0 |
| afloat-pebble | 1 | peak_bytes_a_byte | 2.11 2.11 2.11 |
| afloat-pebble | 1 | peak_device_bytes_a_byte | 2.09 2.09 2.09 |
| dragonboat-pebble-tuned | 1 | peak | 311089 342756 351514 |
| dragonboat-pebble-tuned | 1 | peak_cpu_us | 17 17.4 19.4 |
| dragonboat-pebble-tuned | 1 | peak_failed | 46968 47593 50613 |
| dragonboat-pebble-tuned | 1 | peak_rss_gib | 5.77 6.44 6.49 |
| dragonboat-pebble-tuned | 1 | peak_skipped_percent | 0 0 0 |
| dragonboat-pebble-tuned | 1 | peak_bytes_a_byte | 3.21 3.25 3.26 |
| dragonboat-pebble-tuned | 1 | peak_device_bytes_a_byte | 3.16 3.21 3.21 |
| afloat | 32 | p50_ms | 0.939 0.999 1.23 |
| afloat | 32 | p99_ms | 1.97 2.03 2.61 |
| afloat | 32 | steady_failed | 0 0 0 |
| afloat | 32 | steady_cpu_us | 376 381 411 |
| afloat | 32 | peak | 850162 957374 1017813 |
| afloat | 32 | peak_cpu_us | 5.79 6.5 7.08 |
| afloat | 32 | peak_failed | 0 0 0 |
| afloat | 32 | peak_rss_gib | 2.89 3.24 3.25 |
| afloat | 32 | peak_skipped_percent | 0 0 0 |
| afloat | 32 | peak_bytes_a_byte | 1.08 1.08 1.08 |
| afloat | 32 | peak_device_bytes_a_byte | 1.08 1.08 1.08 |
| dragonboat-tan-tuned | 32 | peak | 684333 769105 877110 |
| dragonboat-tan-tuned | 32 | peak_cpu_us | 13.8 14.8 17 |
| dragonboat-tan-tuned | 32 | peak_failed | 23163 51065 51098 |
| dragonboat-tan-tuned | 32 | peak_rss_gib | 7.42 7.43 7.48 |
| dragonboat-tan-tuned | 32 | peak_skipped_percent | 0 0 0 |
| dragonboat-tan-tuned | 32 | peak_bytes_a_byte | 1.16 1.16 1.16 |
| dragonboat-tan-tuned | 32 | peak_device_bytes_a_byte | 1.17 1.17 1.17 |
| afloat-pebble | 32 | peak | 560550 604294 609518 |
| afloat-pebble | 32 | peak_cpu_us | 10.2 10.8 11.5 |
| afloat-pebble | 32 | peak_failed | 0 0 0 |
| afloat-pebble | 32 | peak_rss_gib | 3.13 3.89 4 |
| afloat-pebble | 32 | peak_skipped_percent | 0 0 0 |
| afloat-pebble | 32 | peak_bytes_a_byte | 2.1 2.11 2.11 |
| afloat-pebble | 32 | peak_device_bytes_a_byte | 2.1 2.11 2.11 |
| dragonboat-pebble-tuned | 32 | p50_ms | 3.54 3.57 4.06 |
| dragonboat-pebble-tuned | 32 | p99_ms | 6.08 7.65 7.65 |
| dragonboat-pebble-tuned | 32 | steady_failed | 0 0 0 |
| dragonboat-pebble-tuned | 32 | steady_cpu_us | 600 610 637 |
| dragonboat-pebble-tuned | 32 | peak | 363663 442078 444774 |
| dragonboat-pebble-tuned | 32 | peak_cpu_us | 32.9 34.5 35.1 |
| dragonboat-pebble-tuned | 32 | peak_failed | 212921 222025 275247 |
| dragonboat-pebble-tuned | 32 | peak_rss_gib | 23.8 24.1 26.2 |
| dragonboat-pebble-tuned | 32 | peak_skipped_percent | 0 0 0 |
| dragonboat-pebble-tuned | 32 | peak_bytes_a_byte | 2.69 2.88 2.88 |
| dragonboat-pebble-tuned | 32 | peak_device_bytes_a_byte | 2.68 2.87 2.87 |
| afloat-dual | 32 | peak | 527092 529335 537019 |
| afloat-dual | 32 | peak_cpu_us | 11.4 11.6 11.8 |
| afloat-dual | 32 | peak_failed | 0 0 0 |
| afloat-dual | 32 | peak_rss_gib | 3.6 3.88 4.14 |
| afloat-dual | 32 | peak_skipped_percent | 0 0 0 |
| afloat-dual | 32 | peak_bytes_a_byte | 2.24 2.24 2.25 |
| afloat-dual | 32 | peak_device_bytes_a_byte | 2.24 2.24 2.25 |
| afloat-tls | 32 | peak | 934840 942069 992395 |
| afloat-tls | 32 | peak_cpu_us | 7.37 7.94 8.34 |
| afloat-tls | 32 | peak_failed | 0 0 0 |
| afloat-tls | 32 | peak_rss_gib | 3.23 3.28 3.47 |
| afloat-tls | 32 | peak_skipped_percent | 0 0 0 |
| afloat-tls | 32 | peak_bytes_a_byte | 1.08 1.09 1.09 |
| afloat-tls | 32 | peak_device_bytes_a_byte | 1.08 1.09 1.09 |
| afloat | 1000 | peak | 789445 830200 1035152 |
| afloat | 1000 | peak_cpu_us | 7.87 9.99 10.6 |
| afloat | 1000 | peak_failed | 0 0 0 |
| afloat | 1000 | peak_rss_gib | 3.21 3.23 3.23 |
| afloat | 1000 | peak_skipped_percent | 0 0 0 |
| afloat | 1000 | peak_bytes_a_byte | 1.08 1.08 1.08 |
| afloat | 1000 | peak_device_bytes_a_byte | 1.09 1.09 1.1 |
| afloat | 1000 | zipf | 735672 808663 1000087 |
| afloat | 1000 | zipf_cpu_us | 7.64 9.45 10 |
| afloat | 1000 | zipf_failed | 0 0 0 |
| afloat | 1000 | zipf_rss_gib | 3.41 3.65 3.78 |
| afloat | 1000 | zipf_skipped_percent | 0 0 0.161 |
| afloat | 1000 | zipf_bytes_a_byte | 1.1 1.1 1.1 |
| afloat | 1000 | zipf_device_bytes_a_byte | 1.11 1.11 1.11 |
| afloat | 1000 | overload_offered | 2.98 2.98 2.99 |
| afloat | 1000 | overload_goodput | 0.405 0.468 0.963 |
| afloat | 1000 | overload_rss_gib | 5.66 5.91 6.17 |
| afloat | 1000 | overload_starved | 0 0 0 |
| dragonboat-pebble-tuned | 1000 | peak | 389131 407425 408355 |
| dragonboat-pebble-tuned | 1000 | peak_cpu_us | 49.6 51 54.4 |
| dragonboat-pebble-tuned | 1000 | peak_failed | 26128 47354 67078 |
| dragonboat-pebble-tuned | 1000 | peak_rss_gib | 29.8 31.2 31.8 |
| dragonboat-pebble-tuned | 1000 | peak_skipped_percent | 0 0 0 |
| dragonboat-pebble-tuned | 1000 | peak_bytes_a_byte | 2.79 2.82 3.04 |
| dragonboat-pebble-tuned | 1000 | peak_device_bytes_a_byte | 2.78 2.81 3.03 |
| dragonboat-pebble-tuned | 1000 | zipf | 228343 231599 292683 |
| dragonboat-pebble-tuned | 1000 | zipf_cpu_us | 36.4 43.2 49.3 |
| dragonboat-pebble-tuned | 1000 | zipf_failed | 295318 311509 330607 |
| dragonboat-pebble-tuned | 1000 | zipf_rss_gib | 31.9 32.5 32.5 |
| dragonboat-pebble-tuned | 1000 | zipf_skipped_percent | 0 0 0 |
| dragonboat-pebble-tuned | 1000 | zipf_bytes_a_byte | 3.56 3.77 3.85 |
| dragonboat-pebble-tuned | 1000 | zipf_device_bytes_a_byte | 3.54 3.76 3.83 |
| afloat-pebble | 1000 | peak | 487211 573841 575926 |
| afloat-pebble | 1000 | peak_cpu_us | 13.1 13.2 18.5 |
| afloat-pebble | 1000 | peak_failed | 0 0 0 |
| afloat-pebble | 1000 | peak_rss_gib | 3.48 3.56 3.72 |
| afloat-pebble | 1000 | peak_skipped_percent | 0 0 0 |
| afloat-pebble | 1000 | peak_bytes_a_byte | 2.11 2.12 2.14 |
| afloat-pebble | 1000 | peak_device_bytes_a_byte | 2.12 2.13 2.15 |
| afloat-one-core | 1000 | p50_ms | 1.17 1.3 1.31 |
| afloat-one-core | 1000 | p99_ms | 3.49 4.13 4.64 |
| afloat-one-core | 1000 | steady_failed | 0 0 0 |
| afloat-one-core | 1000 | steady_cpu_us | 136 142 143 |
| afloat | 4000 | idle_cores | 0.183 0.212 0.215 |
| afloat | 4000 | idle_kb | 6.96 7.03 7.11 |
| afloat | 4000 | idle_rss_kb | 16.5 16.5 16.9 |
| afloat | 4000 | p50_ms | 1.05 1.08 1.14 |
| afloat | 4000 | p99_ms | 3.62 4.03 4.13 |
| afloat | 4000 | steady_failed | 0 0 0 |
| afloat | 4000 | steady_cpu_us | 412 432 433 |
| afloat | 4000 | peak | 724627 837475 893062 |
| afloat | 4000 | peak_cpu_us | 10.8 11.8 16.6 |
| afloat | 4000 | peak_failed | 0 0 0 |
| afloat | 4000 | peak_rss_gib | 4.47 4.52 4.57 |
| afloat | 4000 | peak_skipped_percent | 0 0 0 |
| afloat | 4000 | peak_bytes_a_byte | 1.08 1.09 1.1 |
| afloat | 4000 | peak_device_bytes_a_byte | 1.11 1.12 1.14 |
| afloat | 4000 | restart_s | 3.35 3.69 4.06 |
| dragonboat-pebble-tuned | 4000 | idle_cores | 6.11 7.85 8.9 |
| dragonboat-pebble-tuned | 4000 | idle_kb | 1222 1228 1232 |
| dragonboat-pebble-tuned | 4000 | idle_rss_kb | 737 755 806 |
| dragonboat-pebble-tuned | 4000 | p50_ms | 18.4 82.4 102 |
| dragonboat-pebble-tuned | 4000 | p99_ms | 459 631 725 |
| dragonboat-pebble-tuned | 4000 | steady_failed | 0 0 0 |
| dragonboat-pebble-tuned | 4000 | steady_cpu_us | 1181 1202 1215 |
| dragonboat-pebble-tuned | 4000 | peak | 276135 293550 368527 |
| dragonboat-pebble-tuned | 4000 | peak_cpu_us | 67.3 86.8 96.6 |
| dragonboat-pebble-tuned | 4000 | peak_failed | 0 0 127 |
| dragonboat-pebble-tuned | 4000 | peak_rss_gib | 46 47.6 50.6 |
| dragonboat-pebble-tuned | 4000 | peak_skipped_percent | 0 0 0 |
| dragonboat-pebble-tuned | 4000 | peak_bytes_a_byte | 3.26 3.32 3.55 |
| dragonboat-pebble-tuned | 4000 | peak_device_bytes_a_byte | 3.25 3.31 3.54 |
| afloat-pebble | 4000 | peak | 431784 464917 491822 |
| afloat-pebble | 4000 | peak_cpu_us | 22.3 25.9 28.9 |
| afloat-pebble | 4000 | peak_failed | 0 0 0 |
| afloat-pebble | 4000 | peak_rss_gib | 3.44 3.52 3.81 |
| afloat-pebble | 4000 | peak_skipped_percent | 0 0 0 |
| afloat-pebble | 4000 | peak_bytes_a_byte | 2.18 2.2 2.2 |
| afloat-pebble | 4000 | peak_device_bytes_a_byte | 2.22 2.23 2.24 |
