# What real machines taught us

The figures are in [docs/results/scale.md](../docs/results/scale.md).

- **A crash is not a failed release.** The driver told a restart from the boot id that it had read when a host's job began. Any crash since
  then halted the rollout with "it came back on" the former release. It now reads the id after the drain (197f596).
- **We expected an election storm without pacing, and got none.** With one host copying, pacing made no difference to p99, since four others
  make the quorum. With four of five copying, p99 was 80 ms against 33, and still nobody was deposed. The elections that we did see came on machines whose one core was full.
- **Stored bytes follow the log that is kept, not the values.** A replica snapshots after 1 to 1.5 times `--keep-log`. Writing 120 MB of values once stored 158 MB;
  writing 50 MB of them twice stored 258. So the 5 GB hosts overwrite part of their 2.4 GB.
- **A commit that seemed stuck was the network.** Eleven groups did not raise their level for a minute, and we suspected a lost promise that was
  never repeated. The driver had named hosts 5, 10, 15, 25, 30, 35 and 48. Host 48's log showed that it could not dial that zone, and the machines' own monitor agreed.
- **Overload fed itself.** A preload that saturated the dense fleet stored five times its values. We suspected the client's second attempts,
  which are logged although they are applied once. One machine later showed it: see [client-recovery](client-recovery.md).
- **The driver wanted every group whole at one instant** while a host copies. With a fault every 8 s it halted three times for that, with no lasting failure.
  Running it again was enough. It now counts its patience for each group: see [rollout](rollout.md).
