# Getting space back from Pebble

**Problem.** I assumed that range deletions would give the space back. A long run said no: after 8.0 GiB of writes, 2.3 GiB of live
entries took 8.2 GiB, and 2.7 GiB stayed after nearly all were dropped. Pebble weighs a deletion by the tables under it and leaves out
their separated values, so it saw nothing worth compacting. Slow groups add a second problem: one live entry pins a whole value file.

**Tried**, with the load of `BenchmarkMixed`: 5.7 GiB at full speed to 30 busy groups, 1.4 GiB of it live, and a trickle to 3 slow ones.
One run each, with the command and machine of [pebble-layout.md](pebble-layout.md).

| sweeps of the whole tree | written per byte | peak disk, GiB | worst commit, ms |
|---|---|---|---|
| every compaction copies values while a sweep does (two runs) | 3.93, 3.69 | 5.5, 5.9 | 4,328, 1,863 |
| only compactions into the bottom level copy | 2.40 | 3.5 | 231 |
| the same, in slices of 8 tables (kept) | 2.05 | 4.6 | 113 |

In the first, a log of compactions showed level 0 being copied over and over while writes waited. The second relied on Pebble to split
the work, which gave few, long compactions, and left a way to reach a panic. Slices yield to other work more often, so under a saturating
load they fall behind: that trades space for latency. With 4,000 groups at full speed, at most 200 MiB of entries took up to 1 GiB. Once
idle, with all but ten entries a group dropped, the first two were down to 1 MiB within 3 s; a test holds the third to the like.

**A hole.** The first trigger watched only values still pointed at. In a small tree ordinary compactions keep that figure low, so pinned
files never started a sweep. A test failed now and then with 35 MiB for under 1 MiB of entries. The trigger now counts whole files.

**Not built.** Reading which file each run lies in, and writing again only the runs that pin sparse files, would copy far less. It needs
care against concurrent cuts, and would go through the unpaced log.
