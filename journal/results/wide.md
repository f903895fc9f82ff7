# Wide fleets on one machine

400 hosts with 2,666 groups of five were founded, restarted all at once, rolled forward, back and forward again, repaired and committed.
A host's admin traffic and idle CPU are the same as among 50. Its CPU for a rollout is within 1.5 times, if idling is left out.
**Its CPU for a start or a bootstrap is 1.7 to 2.6 times, which misses our aim of 1.5:** each host still reads the whole directory, and each door the whole topology.

```
make build && make -C bench wide WIDE="-hosts 400"
```

The figures are medians of three runs at 69eaaa52, on one 32-core machine. Each host is a supervisor, a door and a host process, with one processor and `GOGC=100`, without TLS or load, and with its store in memory.
The worst run is in brackets. f88932a2 has no doors, and ran at 200 hosts.

| for each host | CPU ms, 50 hosts | 400 hosts | f88932a2, 200 hosts | admin kB, 50 hosts | 400 hosts | f88932a2, 200 hosts | seconds, 400 hosts |
|---|---|---|---|---|---|---|---|
| an idle second | 20 | 21 (21) | 15 | 0.0 | 0.0 | 0.0 | |
| all start empty | 48 | **111** (169) | 263 | 9 | 9 | 598 | 1.8 |
| `init`, and 2 s more | 104 | **274** (417) | 257 | 67 | 71 | 1,720 | 5.9 |
| one host process restarts | 36 | **63** (70) | 303 | 28 | 29 | 1,488 | |
| all restart, and 2 s more (*) | 95 | **160** (165) | 283 | 29 | 19 | 537 | 4.8 |
| forward (*) | 347 | 470 (512) | 615 | 436 | 318 | 1,989 | 21 |
| back (*) | 295 | 387 (414) | | 345 | 239 | | 15 |
| `repair` of one host (*) | 25 | 14 (14) | 44 | 76 | 37 | 227 | 1.2 |
| commit (*) | 20 | 29 (36) | 53 | 31 | 32 | 254 | 1.5 |

(*) CPU beyond what the host would have used idling meanwhile. With the idling, forward costs 517 and 907 ms, since it takes longer when 400 hosts share the machine.

The operator's commands are linear in the fleet. For each host, `status` takes 1.8 ms of CPU and `rollout forward` 74 ms. At 400 hosts the driver kept 1.4 cores busy, so give it several.

## 10,000 hosts, on paper

Nothing above 400 was run. This extends the straight line through 50 and 400 hosts, at 6.67 groups a host. The last three rows were measured at full size, once, by `go test ./fleet -bench Directory`.

| | at 10,000 hosts |
|---|---|
| a host process starts, CPU s | 0.8 |
| `init`, CPU s of a host; of one of the directory's | 5; 12 |
| forward, CPU s of a host; of the driver | 4; 740 |
| `status`, CPU s | 18 |
| the directory, MB; compressed, as it is sent | 5.8; 1.1 |
| a host follows one change, CPU ms | 36 |
| `init` places the groups, CPU s | 1 |

A host pauses 2 ms for each host of the fleet between two requests for news. So following changes takes the same share of its time at any size, and news takes up to 30 s to reach 10,000 hosts.

None of that stops such a fleet. These limits do, or come close:

- **kv has 16,384 slots, so it can use no more groups than that.** At 6.67 groups a host that is 2,457 hosts. Your own state machines have no such limit.
- The first directory is one command of at most 8 MiB, which is about 14,000 such hosts. More can be added afterwards.
- In `init`, the first host has 30 s to place the groups and to ask every host. At the cost of `status`, 10,000 hosts take one core 19 s, without TLS.
- An admin port takes 4,096 connections. In `init` and in a commit, each of the directory's five hosts would have about 2,700.
