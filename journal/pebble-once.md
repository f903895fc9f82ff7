# Writing entries into Pebble once

**Problem.** Pebble wrote each entry to its log, and again in a flush. With snapshots shared, dual-writing still cost 4.23 bytes for each byte of payload; the target was 3.5.
A Raft log needs no second copy: it is written once, seldom read, and dies in order.

| option | why not |
|---|---|
| ingest large batches as tables | does nothing at the load of the main job ([pebble-peak.md](pebble-peak.md)) |
| values in a file of our own, pointers in Pebble's log | two syncs for each batch, one after the other, or a pointer may outlive its value |
| our own log, and Pebble's turned off | a second recovery to write; and a read-only Pebble cannot take a replay |
| point into Pebble's own records | depends on how Pebble frames them, and on when it changes files |

**Chosen.** All of Pebble's I/O already passes through our file system. So its log file becomes a file of our frames, some with its bytes and some with entries, and we keep the
file when Pebble is done with it. One sync covers both, in the right order. Pebble's recovery, the witnesses and the read-only start are unchanged. Its experimental value
separation, with the two panics that we had to steer round, is gone. The earlier design is 2331d5e.

**Measured** with `CGO_ENABLED=0 GOMAXPROCS=4 go test ./backend/pebble -run '^$' -bench NAME -benchtime 1x`, once each, on a 32-core Xeon VM at a load average of about 45.

| | written per byte | rate | peak disk, MiB | peak heap, MiB |
|---|---|---|---|---|
| `Peak`, 33 groups, compacted: before | 2.04 | 1,026,000 entries/s | 491 | 159 |
| after | 1.04 | 2,126,000 | 277 | 12 |
| `Peak`, 4,000 groups, compacted: before | 2.40 | 641,000 | 1,000 | 252 |
| after | 1.63 | 680,000 | 465 | 185 |
| `Mixed`: before | 2.44 | 258 MiB/s | 4,194 | 191 |
| after | 1.02 | 290 | 1,793 | 16 |

Dual-writing on the aged host went from 4.23 bytes a byte to 3.26.

**Wrong guess.** I moved runs only once the files took three times what was live, and had for a while. In `Mixed` three slow groups then pinned everything, 5,887 MiB.
Files that are nearly empty are now emptied at once, as in flat.

**Price.** One group's entries lie among all the others', as in flat, where a flush used to gather them. With thousands of groups and one small entry in each run, the keys cost
over half as much again as the entries. A new log file is grown with zeros ahead of small batches, so under a light load the saving comes only when files are reused. Pebble's own tools cannot read the log.
