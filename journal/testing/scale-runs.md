# What real machines taught us

The figures are in [docs/results/scale.md](../runs/scale.md).

- **A crash is not a failed release.** The driver told a restart from the boot id that it had read when a host's job began. Any crash since
  then halted the rollout with "it came back on" the former release. It now reads the id after the drain (197f596).
- **We expected an election storm without pacing, and got none.** With one host copying, pacing made no difference to p99, since four others
  make the quorum. With four of five copying, p99 was 80 ms against 33, and still nobody was deposed. The elections that we did see came on machines whose one core was full.
- **Stored bytes follow the log that is kept, not the values.** A replica snapshots after 1 to 1.5 times `--keep-log`. Writing 120 MB of values once stored 158 MB;
  writing 50 MB of them twice stored 258. So the 5 GB hosts overwrite part of their 2.4 GB.
- **A commit that seemed stuck was the network.** Eleven groups did not raise their level for a minute, and we suspected a lost promise that was
  never repeated. The driver had named hosts 5, 10, 15, 25, 30, 35 and 48. Host 48's log showed that it could not dial that zone, and the machines' own monitor agreed.
- **Overload fed itself.** A preload that saturated the dense fleet stored five times its values. We suspected the client's second attempts,
  which are logged although they are applied once. One machine later showed it: see [client-recovery](../design/client-recovery.md).
- **The driver wanted every group whole at one instant** while a host copies. With a fault every 8 s it halted three times for that, with no lasting failure.
  Running it again was enough. Its patience is now counted group by group (3a3d174). It now counts its patience for each group: see [rollout](../design/rollout.md).

## Before the largest run

- **Where a core goes.** Sixty machines showed 96% busy from outside, with a p99 of 44 ms at rest. I suspected Go's scheduler spinning, or TCP's acknowledgements. Neither:
  on ten machines at the same load, 16 to 21% went to the host, 24 to 33% to the two programs that carry a machine's traffic, and most of the rest to the kernel, for 3,100 to 4,600 packets a
  second each way and 1,900 to 2,600 disk writes. On the one machine that stalled, every stall ended 33 or 34 ms past a tenth of a second. That is the mark of a processor quota outside the VM.
- **A wave's polls grew with its square.** Each job asked all the hosts that share a group with its own: at 600 hosts, 120 times 110 reports a poll. Found by reading, and never
  run that way. A cache would let a restart rest on an old report, so surveys now wait for a common round instead (623edb5).
- **Pauses without faults.** `scripts/fleet/stalls.py` showed that a restarted host's process stalled for 150 to 860 ms while its machine and disk did not. It was rebuilding its state machines,
  and was handed each group's leadership as soon as that one group had caught up. My first fix (57cae2d) made a host unfit to lead while it restores snapshots. Sixty machines still paused for
  1.3 to 1.5 s, 11 to 15 s after each wave's restarts: the worst stalls come later, as many logs are replayed at once. With that covered too (3690c5f, 7d10005), the longest such pause forward was 276 ms.
  The process still stalls; it just leads nothing meanwhile. Three pauses of about 480 ms, 12 s apart in the first trial, came before the probe ran and remain unexplained.
- **The budget takes a busy processor for a busy disk.** With a slack of 1 ms, uneven syncs held a copy near the floor for long stretches: 2.5 GB took 193 s at 45900cb. With `--pacing-floor 48MiB`, added for
  this, it took 69 to 81 s. That is not free: on those ten machines (half of them with a floor of 80 MiB) touched p99 was 35 ms against 15 at rest, dual writing included. The large runs use it, since six slow waves would not have fitted the time that we could rent.

## The largest run

- **I asked for 621 machines at once, and got none.** Eleven had started in 37 s and 63 in 143, which pointed to 20 minutes for 621; I planned on the 7 that were advertised. The attempt cost 16 minutes and 33 core-hours.
  311 then started in 11 minutes.
- **I expected waves of three minutes, and they took five.** The median host went only from 94 s to 124, but a wave waits for the slowest of 60, not of 12.
- **A pause of 12.5 s.** Being unfit keeps a replaying host from being handed leadership, but hardly from winning an election. If that was the cause, a leader that is far from having applied
  its log should hand over. A test that elects a replica held in its restore did stop the group, and three lines mended that (9f3ca1d). It hands over only to a fitter host, so after a
  blackout, when all are replaying, leadership does not go round. The run was not repeated.
