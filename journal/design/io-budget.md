# The disk budget

The problem: a copy should use most of a disk of unknown speed, perhaps shared, without the log's syncs noticing.

"Model" figures are from `go test -v -run 'Budget|Floor' ./disk`, on a virtual clock. The others are from `BenchmarkMigration` in
`internal/store`, one run each, on a shared 32-core Xeon VM at a load average of 25 to 80, so small differences mean nothing. Its
*quota* and *queue* disks are 100 MiB/s models; see [docs/storage.md](../../docs/operating/disks.md).

## The signal

A mean over syncs hides the harm: one 80 ms stall among forty quick syncs is 2.5 ms. Each sync is weighed by its length
(the sum of squares over the sum), and one in flight counts as soon as it is late. In the model, on a 100 MiB/s quota, a copy gets
90 MiB/s and the log stalls 0.2% of the time; unpaced, 99 MiB/s and 90%.

## What went wrong, in order

The first version (fd10efe) did well in the model. In the benchmark it had not moved 1 GiB after 150 s; unpaced took 51 and 58 s.

1. **Stalls that were not its doing.** Each one cut the rate, until it sat at the floor. In the model, a 30 ms hiccup twice a second
   held it to 11 MiB/s. I first let the resting latency follow the peaks. That gave 92 MiB/s, but five hosts on one disk then taught
   each other to tolerate their own harm, and the log stalled 27% of the time (never committed). Now the tolerance rises only after a
   third stall with the rate already at the floor: 142 MiB/s with hiccups, and 0.5% stalled with five hosts.
2. **Charging the mirror without making it wait.** I wanted no sleep inside a backend, so the mirror's I/O ran up a debt that the
   copier slept off. But Pebble writes a whole memtable at once, whatever the copier does, and the budget answered each burst with a
   cut. The mirror's writes now wait at the seam, except under the switch's hold. For 512 MiB on the quota: still copying after 47 s
   before, switched in 41 s after.
3. **Recovery.** In that run the budget fell from 96 to 13 MiB/s as the mirror was reopened. Its reads are now paced while it opens.
4. **Pacing all of the mirror's reads**, which is how I first fixed that, charged for page-cache hits. With 4,000 groups at 50 MB/s the
   process read 380 MB/s to verify 50, and the switch had not come after 118 s. Verification now pays for the bytes that it
   compares, and the feedback deals with the rest: 31 s, with one more change (Pebble is asked its size once a second, not at each step).
5. **1 MiB at a time** is 10 ms of a queue, and two of them look like harm at any rate. With halves (and 3, made together), 512 MiB
   on the queue took 29 s instead of 70, and the p99 was 12 ms instead of 15.
6. **Equal steps up** were too slow to even out five hosts, since harm is rare: once 19 against 52 MiB/s after a minute. The step
   is now inverse to the rate. In sixty runs of the model the shares stayed within the test's factor of three.

## The floor

A fixed floor ends a copy on an idle host. Under a load of 50 MB/s it would not even keep snapshots going. So the floor is 8 MiB/s plus
four times the log's rate. The four is a count of the work that a byte brings, not a measurement.

## Not solved

On a queue the p99 during a copy is 12 ms against 2 at rest. That is under the slack of 10 ms over twice the resting time, so the budget
does not yield. A smaller `Slack` should trade time for latency; I did not measure it. No figure here is from a real throttled device.

The slack, the starting rate and the floor were changed later, on a throttled device: see [main-job.md](../testing/main-job.md).
