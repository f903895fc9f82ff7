# An anchor outside the disks

**This anchor was deleted.** ba9a1e0c is the last commit with its code, and [the list of its tests](../testing/changed-checks-grow-engine.md) says why.

**Decision:** copy each store's mark to a service with compare-and-swap: a floor every second, and a final value at a stop in good order.
**It holds.** It is off by default, since it needs that service.
**Code:** `internal/store/remote_anchor.go`, `anchor/`, `internal/cli/anchorurl`; `test/spec/remote_anchor.pml`, `internal/lab/sim/remote_anchor.go`.

## The problem

Four of five rescheduled hosts served nothing until someone vouched. [No rule among the hosts can mend that](../limits/impossible-reboot-with-none-to-spare.md):
a disk that says "I stopped in good order" says the same when it is a copy. Something that is not restored with the disk must say it, and must stop saying it at the next start.

## Choices

**One value for each store, not for each host.** A final value is then exactly a mark that outlives a reboot, so seats, tickets and the rules on votes need no change.
An old copy takes a new id and leaves the newer disk its proof, and a restore drill cannot touch the live fleet's values. A value for each host would have
allowed Kubernetes' `resourceNames`, and left no garbage. But an empty folder beneath a missing volume would have overwritten the volume's proof.

**A missing value refuses the start.** The first sketch took it for "no mark". But a mistyped URL looks the same, and the right anchor would then keep a final value through a whole run.
With `TrustDisk`, an emptied anchor would also have let any old disk in. A running host rewrites its value, so only hosts that were down need `unanchor --lost`.

**Leaving is a command, not a flag.** A flag that says "start even without it" stays in the configuration for good.

**The floor is raised every second in both modes.** Raising it only under `TrustDisk` would save the requests, and let a vouching believe a copy from any time in the last run.
600 clients that each swapped once a second for 10 s cost one etcd 3.4.23 member 8.3 CPU seconds and 1.1 MB, with a median of 3.8 ms and a p99 of 29 ms (one run, busy machine, no TLS).
That is 9 GB a day without compaction.

**Only counters make a disk stale; a foreign boot makes it unproven.** Judging the anchor's value by `leftMarks`, as a mark is judged, would catch forks exactly.
But an anchor that was restored to a boot which no disk remembers would then make the whole fleet stale, and that cannot be undone.

**A switch waits until the anchor has heard of its mirror.** Writing the anchor under the switch's hold would put another service under every write. The wait comes before the hold, and is normally over long before the copy is.

**etcd's JSON gateway, not its client.**

| | go.mod | modules in the graph | `bin/afloat` |
|---|---|---|---|
| the gateway, and Kubernetes' REST API | unchanged | 173 | 43.6 MB, of which both anchors' symbols are 24 kB |
| with `go.etcd.io/etcd/client/v3` v3.7.4 | 13 more lines, gRPC and zap among them | 217 | 48.9 MB |

The anchor needs two calls. The gateway's cost is failover and tokens of our own, about 50 lines, and that etcd takes no user from a certificate there.

**A Lease, not a ConfigMap.** `create` cannot be limited by name, and the right to patch ConfigMaps would include the cluster file. A JSON Patch with a `test` makes a swap one request.

## What failed

- The sketch judged a final value as a mark, which also matches the *prior* boot. With a restored anchor it proved a copy from the middle of the next run (`PROVES_THE_NEXT_RUN`).
- Of two copies that start from one final value, the loser already has a new mark. Believing that gives two proven copies (`ANY_RUN`), so the anchor overrules the mark.
- A running store that found another copy's value first gave the anchor up for good. In the simulator a copy ran for a second, and the original's migration never ended.
  It would also have been stale at its next start, months later.
- So it next overwrote whatever it found. The model refused that: an old copy that runs lowers the floor (`LOWERS_THE_FLOOR`). It now waits until it has passed that sync number.
- Tokens were renewed only when etcd refused them. A real etcd that was restored from a snapshot does not refuse a later token. It hangs, and no host ever reached it again. Any failure now drops the token.
- I twice drew the limit "restored together" too narrowly in the model. The copy may still be whole when it starts, and the anchor's restore may fall between its read and its swap.
- The control `PROVES_THE_NEXT_RUN` passed at first, since the model checked a store only when it wrote, and had no write left. It now checks each store as it begins to serve.

## Not done

A host that was killed, and still has its mark, could start while the anchor is down if it knew that it had sent no final value. That needs one more record, and would skip rule 4.
