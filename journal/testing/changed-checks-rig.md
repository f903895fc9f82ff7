# What changed in the rig of the promises, with the door and the closing of losses

For a second reader. The checker who made these changes wrote none of the product. No constant under "The limits" in test/promises/main.go changed, and no line of PROMISES.md or ADDED.md was removed.

## Promises that the redesign outdates

The old lines stay, and are still checked, as far as they have a subject.

| old | new |
|---|---|
| 34: stock clients see no error or duplicate in transfers and planned rollouts. Only go-redis was checked. | Still checked. 114 adds three libraries, both modes, order, kills and freezes. |
| 58: `MOVED` never names the same host; only documented errors. | Still checked on direct connections. 113: a door never says `MOVED`, `TRYAGAIN` or `CLUSTERDOWN` to a read or write. A door's client may get `ERR not run`, which counts as a refusal, so any effect of it is a finding. |
| 98: a rehearsal deletes no live replica. | Still checked, now also by the set-aside folders. 120: the live fleet does not pause, stop a replica or lose a host. |
| 45: only `init` founds, and only once. | Still checked. 123: neither a bare `init` nor the saved token founds anything beneath missing volumes. |

## Stages and clients

| where | old | new | why it is as strict |
|---|---|---|---|
| every stage | Stages ran in turn, on all cores. | Side by side, on four cores each. | The limits are the same, on fewer cores. The rule on stalls is unchanged, and watches the stage's own cores. |
| every client | Dialled the client port. | Marks its connection as direct. A new one sends `PING` or `READONLY` first. | It reaches the same replica as before. A door accepts and closes a marked connection while its host is down, and the greeting makes that "not sent", which is a refusal. Without it the write would be unknown, which excuses more. |
| clients that roam | Were redirected to the leader by `MOVED`. | Go to the leader that their home named in its last tagged reply, and still follow `MOVED`. | Hosts no longer redirect followers' clients. Without this, all of `overload`'s flood would cross one host's link. |
| the ordinary load | No door. | Two more clients in each group use doors. | More load. Their writes do not end a pause, so that measure is the same. `overload` does not have them. |
| `calm` | No write ends in `UNKNOWN`. | The same, but for a door's `MSET` whose last attempt got `FEATURE`. | Only the new clients are concerned. Such an `MSET` fails anyway. Its first attempt met a closing connection, which a direct client records as no reply, and that was always allowed. Seen twice with seed 501. |
| `drill` | Pauses had no bound, hosts could die, and all were restarted before the fleet had to heal. | Pauses have the bound of one election, no host may die, and none is restarted but the one that the stage killed. | Stricter. |
| imports | Had no cluster id. | Name the live cluster; in `outages` a new one, and in `drill` none. | As docs/backup.md says. `backups` still restores the whole fleet under the live id. |
| `recovery`, `given-up` | Replayed a return from copies of the store and the runtime folder. | The same, without the tallies. | With them, peers would stop those hosts for restored memory, and hide the rule on trial. `restored-memory` has that case. |
| `strangers`, `stalled-clients` | Measured the host's memory. | Measure the host's, the door's and the supervisor's together, against the same limits. | The connections are now the door's. `stalled-clients` stalls direct connections, and the new `stalled-at-door` a door's. In `strangers` a read must succeed both ways. |
| `earlier-build` | All supervisors were today's. | Three of five are of f88932a2. | More is covered. Those have no door, so 113 is not checked in this stage. |

## Drafts of new stages that were wrong

These failed with seed 501, at a load average of 160 to 235 on 32 cores, and were then changed. The table of that run is kept.

- **`behind-doors*` allowed no error at all.** Below level 3, go-redis's pipelines of 126 to 391 commands for one slot got `ERR not run` after 3 s. They commit one by one, and go-redis sends everything again after 5 s,
  so a door can only refuse the rest or run it twice. docs/kv.md says so, and issue 49's "no error" does not hold for them. The workload is the same. That one error is now counted, and allowed only for go-redis, over 40 commands, after 3 s, before the commit of level 3 has ended.
- **They held every lone command to 5 s.** A Node client's callers share a connection, so such a command waited behind another caller's long pipeline, whose replies were arriving. Node clients send nothing again at a timeout. The limit now holds for go-redis's whole pipelines, which is more than before, and for redis-py's lone commands.
- **Supervisors ignored SIGHUP,** since the rig had been started under `nohup`. The rig now resets that.

This one failed with seed 504.

- **`lost-sectors` took every group but one for untouched.** On flat, the batch with the lost sector had writes of three groups, and the export named just those. docs/storage.md counts them all as touched.
  The clients now rest while that one entry is written. The check is the same: every write of every other group must be in the export.

The second reader agreed with the above, and asked for these to be listed too.

- **`cut-off-recovery` added one lost host again while the other was still down.** With seed 502, `group add-replica` rightly waited for that other. The stage now starts both first, and also demands that a recorded survivor serve after a restart.
- **`stock-pipelines` sent its new large pipelines at level 3 across the delayed link.** That passed with seed 504, but took 200 s, since every packet crosses the rig's own process. Those three plans now use plain links, as they do at level 1. The 12,000 `INCR`s keep the delay.
- **Promise 114 is not kept for go-redis's long pipelines below level 3,** though the table says "held". The rig's README and the record of runs say so.

This came after the second reading.

- **`failed-sync` crashed the rig with seed 607.** The blackout undid `chattr -i` on the device's file, which then could not be opened. The rig now clears the flag again when power returns. That is after the loss, so it changes nothing that a disk keeps. No limit, fault or workload changed.
