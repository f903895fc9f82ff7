# Speed at each stage of a rollout

ab158896 and f88932a2 took turns, three runs each, on a 32-core AMD EPYC virtual machine: five replicas on one disk, real syncs, and writes of 256 bytes ([the method](../../bench/README.md)).
The floor and the peers took the same turns. A cell has all three runs, in order. No answer was wrong.
**Most aims are missed.** Those in bold are met, and [the journal](../design/what-limits-speed.md) says what limits the others. A rollout itself has [its own page](after-the-switch.md).

```sh
make -C bench build PROGRAM=/tmp/b    # add AFLOAT=DIR for another checkout
/tmp/b -rounds 1 -for 1500ms -plan "$(echo afloat{,-before,-after,-pebble}{,+tuned+relaxed}/{1/one\,steady,32/light})"   # flat also ran `read`
/tmp/b -rounds 1 -for 3s -plan afloat+slow-disk/32/light:248,light,steady
/tmp/b -rounds 1 -for 7s -burst-gb 0 -plan "$(echo afloat-{pebble+tuned/{32,1000},after+tuned/32}/peak,peak)"
/tmp/b -rounds 1 -for 4s -burst-gb 0 -plan "$(echo afloat-pebble+tuned/32/peak:{16,65536}) afloat+tuned/32/peak"
```

The others are `floor/1`, `hashicorp-wal/1` and `dragonboat-pebble-tuned`, or `dragonboat-pebble-many` for 1,000 groups. In the first table the peers have `+relaxed`.

## Latency, and CPU under a light load

*Tuned* is ab158896 with `+tuned+relaxed`, which is how `afloat host` runs. The other rows have the library's defaults.

| | | one writer, p50, µs | p99 at 20,000/s, ms | CPU a write at 1,250/s, µs |
|---|---|---|---|---|
| flat | tuned | 571, 523, 659 | 2.7, 2.3, 2.7 | 1068, 1073, 1067 |
| | ab158896 | 659, 655, 727 | 2.6, 2.7, 2.8 | 1525, 1537, 1669 |
| | f88932a2 | 723, 679, 747 | 55, 2.3, 4.8 | 2175, 2117, 2261 |
| before the switch | tuned | 675, 627, 659 | 2.8, 2.8, 3.4 | 1935, 1736, 2084 |
| | ab158896 | 731, 699, 859 | 3.2, 2.7, 3.6 | 2486, 2412, 2670 |
| | f88932a2 | 743, 747, 855 | 2.5, 3.7, 6.8 | 2720, 2777, 2966 |
| after the switch | tuned | 855, 835, 855 | 4.3, 5.6, 5.5 | 2040, 2096, 2115 |
| | ab158896 | 951, 875, 1019 | 5.0, 4.7, 6.0 | 2757, 2704, 2778 |
| | f88932a2 | 1615, 1719, 1903 | 6.0, 6.0, 6.4 | 2671, 2639, 2540 |
| Pebble, after the commit | tuned | 635, 627, 595 | 2.7, 3.0, 3.0 | 1134, 1323, 1346 |
| | ab158896 | 695, 703, 767 | 2.9, 2.5, 3.5 | 2016, 1740, 1857 |
| | f88932a2 | 943, 903, 891 | 3.3, 3.2, 3.3 | 2423, 2436, 2402 |
| the floor | | 405, 367, 423 | 1.3, 1.4, 1.5 | 494, 462, 468 |
| Dragonboat on Pebble | | 1655, 1527, 1703 | 4.5, 3.9, 4.4 | 3677, 3658, 3841 |
| hashicorp/raft | | 891, 851, 1143 | 7.4, 7.5, 7.2 | 1420, 1342, 1459 |
| the aim | | after the switch, 1.2 times Pebble's | 1.4 times the floor; after the switch, below the peers | twice the floor |

Latency is of one group. CPU is of 32, but of one for the floor and hashicorp/raft. The logs are young, and a switch is less than a minute old; both cost time.
One read takes 156, 137 and 155 µs tuned, against an aim of 100. It takes 171 to 186 at the defaults, and took 216 to 257 at f88932a2. The floor takes 73 to 85, hashicorp/raft 110 to 120, and Dragonboat 327 to 345.

| at 1,250/s, on flat unless it says otherwise | tuned | ab158896 | f88932a2 |
|---|---|---|---|
| one core a host: CPU a write, µs | **717, 731, 739** | 986, 914, 1094 | 1319, 1194, 1251 |
| the same after the switch | 1209, 1184, 1318 | 1648, 1509, 1698 | 2015, 2105, 2015 |
| TLS: CPU a write, µs | 1112, 1134, 1252 | 1558, 1435, 1704 | 2303, 2292, 2282 |
| 500 disk operations a second: p99 of the first 3 s, ms | | 80, 79, 82 | 79, 81, 81 |
| of the next 3 s | | 13, 11, 11 | 11, 34, 11 |
| then at 20,000/s | | 16, 13, 15 | 71, 62, 63 |

## Peaks

There are 32 groups unless the row says otherwise. Other tenants took processor time, most in the first run of f88932a2 and of Dragonboat. No peak lasted longer than 14 s, so a longer one may be lower.

| | | first 7 s, thousand/s | next 7 s | CPU a write in those, µs | failed writes in those |
|---|---|---|---|---|---|
| after the switch | ab158896 | 352, 304, 320 | 278, 329, 273 | 43, 40, 43 | 0 |
| | f88932a2 | 245, 218, 216 | 219, 219, 213 | 71, 67, 64 | 38163, 44070, 35692 |
| Pebble | ab158896 | 552, 554, 554 | **525, 525, 488** | 22, 22, 22 | 0 |
| | f88932a2 | 302, 290, 316 | 242, 286, 305 | 57, 49, 47 | 0 |
| | Dragonboat | 404, 551, 613 | 169, 362, 412 | 120, 29, 36 | 16264, 30145, 39458 |
| Pebble, 1,000 groups | ab158896 | 518, 509, 533 | **470, 461, 462** | 32, 31, 30 | 0 |
| | Dragonboat | 555, 540, 563 | 227, 251, 235 | 99, 38, 41 | 0, 3001, 16016 |
| the floor | | 1064, 959, 989 | | 1.0, 1.0, 1.1 | 0 |

These lasted 4 s. *Now* is 0080d3b5, which is a little later than ab158896, and has [one change that was not kept](../design/timer-slack.md#what-it-costs).

| thousand/s | now | f88932a2 | Dragonboat |
|---|---|---|---|
| flat | 1182, 1109, 1006 | 881, 996, 1207 | |
| its CPU a write, µs | 12, 11, 11 | 16, 13, 11 | |
| Pebble, 16 bytes | **3236, 4051, 3858** | 808, 1159, 1046 | 1025, 1705, 1779 |
| Pebble, 64 KiB | 3.0, 2.7, 2.6 | 1.6, 2.7, 2.9 | 1.7, 2.1, 3.4 |

Both of our commits had a rule of admission for large writes that [was taken back](../design/what-limits-speed.md#the-peaks). Without it, at 0aad52bb, the peak of 64 KiB had 900, 3397 and 2419 refusals, where f88932a2 had 280, 0 and 34.
The aims were twice f88932a2's peak after the switch, to be ahead of Dragonboat on Pebble and twice it with 16 bytes, and 4 µs of CPU on flat and 7 on Pebble.

## One Go client of kv

`go run -C bench ./client -loads "set:4096 set:16384 get:4096"` ran against five hosts on Pebble, with 32 groups. The aim was twice f88932a2's rate.

| thousand/s | ab158896 | f88932a2 |
|---|---|---|
| SET, 4,096 in flight | 322, 326, 316 | 291, 294, 316 |
| SET, 16,384 | 391, 395, 387 | 278, 310, 333 |
| GET, 4,096 | 511, 518, 525 | 419, 399, 423 |

## The kit

These runs are of 0aad52bb. `go run -C bench ./kit -accounts 400000 -cache 8 -for 4s -phases within,between` has three hosts, 64 groups, 1,024 callers, random ids and skewed accounts. A host's book took 35 to 40 MiB, against a cache of 8, but fitted in the page cache.

| transfers | thousand/s | p99, ms | CPU for each, µs |
|---|---|---|---|
| within a group | 19.5, 22.0, 20.9 | 334, 383, 485 | 1114, 1106, 1081 |
| between groups (aim: a third of that rate) | 18.3, 19.7, 19.1 | 247, 381, 318 | 1282, 1263, 1231 |

The aim of five times the bbolt ledger's rate is unproven. Each run with `-system bbolt` was stopped after 45 s or more, before it had filled the book, which took the kit 13 to 14 s.
