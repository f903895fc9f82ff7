# Three things that had been seen once

None of the first runs was kept, so each cause below is one that was shown to give the same sight. No product code changed.

## A gap in a counter (known-70)

A checker once found a sum that no adds explained. It tried only 20 adds of unknown outcome.

The same harness ran ten times at 396c5f15, for three minutes each, on five real hosts. It made 352 kills, crashes, stops, freezes, partitions and wipes, amid rollouts and moves, and no power losses.
Half the runs made groups forget their clients. The counters' histories were kept, and a second checker, with no limit on candidates, read them.

Of 226,655 answered operations, one followed a gap, and adds of unknown outcome explained that exactly. It took one beyond the key's first 20. Single keys had up to 63 such adds.
So the sight fits the old checker's limit, and no wrong answer was found.

## Status disagreed with `rollout back` (known-67)

Under a load of over 300, a test said that two hosts were "still on v2". Its script took every host whose release was not `v1` for that. But status gives a host 1 s, and a host that is late has no release at all.
After a real rollback, two hosts were frozen for 1.3 s, and the same query named those two. Status had called them down, and a second later showed them on v1. The script now prints each such host's release and error.

The older sight, of a voter that was down or behind just after a healthy status, was not run again. A late report gives that too.

## Migrations that had not ended after 40 s (known-63)

Three real hosts took writes of 60 KB, while one's backup was read at 256 KiB/s. That host went to Pebble in 3 s, and then to bolt in 24 and 36 s, in two runs. A host without a backup took 3 s at most for each.
The command said what it waited for: the backup was reading a snapshot that only the former authority had. That is [storage-49](../bugs/storage/storage-49-a-wait-without-a-reason.md), and it ends when the backup moves on.
