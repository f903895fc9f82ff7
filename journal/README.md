# Journal

One file for each decision: the problem, the options with their figures, what failed, and the wrong guesses.

**Consensus**
- [own-core](own-core.md): a step function of our own, not a wrapper around etcd's.
- [old-and-empty-disks](old-and-empty-disks.md): standings, so that a wiped or restored voter heals under its own name.
- [seats](seats.md): the group's log says which store is each voter's, in place of four detectors that guessed.
- [founding](founding.md): one proposer, and every incarnation begins with a snapshot, a recovered one too.
- [stamps](stamps.md): a state machine's own files name their history.
- [identity](identity.md): a cluster id and an incarnation for each group, so that two histories never mix.
- [mark](mark.md): a record in tmpfs tells an old disk from a crashed one.
- [missing volumes](missing-volumes.md): marks by store id, a claim on each group, and where a mark can be believed.
- [exactly-once](exactly-once.md): sessions with no registration and no clock, in bounded memory.
- [state-machines](state-machines.md): batches, failures that stop one replica, and changes through any member.
- [state-on-disk](state-on-disk.md): thin snapshots, and a full one only while somebody needs it.
- [peak-and-idle](peak-and-idle.md): cheaper heartbeats, overload, and a harness that halved the peers.
- [batching](batching.md): writes gather by group, and only on a crowded disk; why overload collapsed.
- [scarcity](scarcity.md): a host that stalls releases its requests in batches, in step with its peers.
- [progress-rule](progress-rule.md): followers replace a leader that gets nothing done; what became simpler, and what did not.
- [judging-the-path](judging-the-path.md): the transport finds a failing path, and a leader finds that it lags. It replaces that rule.
- [prepared-handover](prepared-handover.md): a successor rehearses its election, and voters keep their connections open.
- [admission](admission.md): a window at the leader and at each follower refuses overload.
- [rules-that-are-needed](rules-that-are-needed.md): each rule for pauses and overload was switched off, and is deleted or has a test that needs it.
- [windows](windows.md): windows that groups share, sized by rate. It replaces that one.
- [background](background.md): one scheduler with priorities, and how one core restores and still answers.

**Storage**
- [past-the-cache](past-the-cache.md): large batches are written directly.
- [mirror](mirror.md): one reconciler for the first copy, following and the way back.
- [authority-alone](authority-alone.md): why only the authority is synced.
- [dual-writing](dual-writing.md): each batch goes to both backends before it is acknowledged, and the mark says so.
- [way-back](way-back.md): a mirror that is always whole, and that the old release can take up alone.
- [stale-take-up](stale-take-up.md): why the former authority is kept, when it is let go, and how a stale take-up is undone.
- [cheap-migration](cheap-migration.md): shared snapshots, and a mirror that starts at one.
- [snapshots-ahead](snapshots-ahead.md): a rollout takes each host's snapshots before its restart, and a wave ahead.
- [short-logs](short-logs.md): a migration copies next to no log, and the budget believes a limit only when it has met it twice.
- [io-budget](io-budget.md): bulk work is paced by the latency of the log's own syncs.
- [flat-format](flat-format.md): a log, with checkpoints of its index.
- [pebble-keys](pebble-keys.md): entries are Pebble's own keys and values; what that costs, and the two layouts before it.
- [pebble-snapshots](pebble-snapshots.md): snapshots are files, not keys.
- [space](space.md): a reserve file outlives a full disk, and snapshots trade room against writes.
- [lasting-shortage](lasting-shortage.md): when a short disk costs the mirror, when that returns, and why one large group, and uneven ones, did not fit.
- [pebble-failures](pebble-failures.md): a fuse, so that Pebble never sees a failed write.
- [pebble-peak](pebble-peak.md): tuning for peak throughput, since given up for a plainer backend.

**The wire**
- [transport-connections](transport-connections.md): a connection for each lane, and what counts as a peer being gone.
- [transport-writes](transport-writes.md): the sender writes to the socket itself when that cannot block.
- [failure-detection](failure-detection.md): each peer is given as much silence as it has lately needed.
- [dialect-v2](dialect-v2.md): differences, and a table of heartbeats.

**The fleet**
- [directory](directory.md): one ordinary group, which each host follows with one open request.
- [cells](cells.md): groups are placed in small sets of hosts, and what that costs.
- [repair](repair.md): repair, rebalancing, added groups, checksums, and going back without a dead host.
- [rollout](rollout.md): a driver with no state, whose claim the host checks with every order.
- [rollout-ends](rollout-ends.md): the directory records where a rollout began and where it goes.
- [init](init.md): only an operator founds a fleet, and a directory names the log that it came from.
- [accepting-stores](accepting-stores.md): one command says that a new disk is the real one, and every other names it.
- [watching](watching.md): metrics and the console are views of one report.
- [local-processes](local-processes.md): a supervisor for each host, and no daemon.
- [damage](damage.md): a damaged snapshot or entry is replaced by a snapshot, and nothing is deleted first.

**The reference service**
- [client-recovery](client-recovery.md): a write is sent again on news of a leader, never on a timer.
- [kv-routing](kv-routing.md): tagged commands, answered out of order by any replica.
- [stock-clients](stock-clients.md): followers serve pipelines, and the client port stays open across a restart.
- [kv-table](kv-table.md): a copy-on-write tree of packed pages.
- [collector](collector.md): the garbage that a host may keep follows its live heap.

**Testing and measuring**
- [simulator](simulator.md): an observer outside the code, and the bugs that it found.
- [mutation](mutation.md): the share of random bugs that the checks catch, and the gaps that this closed.
- [wrong-values](wrong-values.md): why bugs that people plant got past the checks, and the tests for late answers, full tables and caches.
- [blind-bugs](blind-bugs.md): thirty more bugs that were planted blind, of which the checks caught 28.
- [torture](torture.md): how a real process loses its unsynced writes.
- [lab-program](lab-program.md): fault hooks live in a program of their own, so that no shipped host can turn its syncs off.
- [seats-model](seats-model.md): what the model of seats and founding refuted before the design was built.
- [outside-checks](outside-checks.md): models, a mixed group with etcd's Raft, and a hostile reading.
- [changed-checks](changed-checks.md): every fault test that was changed, and whether that was right.
- [baseline](baseline.md): the old release is pinned to a commit.
- [load](load.md): a generator that does not flatter.
- [scale-runs](scale-runs.md): what a fleet of real machines showed.
- [election-storm](election-storm.md): what it takes to provoke one, and which guards prevent it.
- [scale-one-core](scale-one-core.md): a host on one core gains nothing from a second P.
- [shown-on-real-processes](shown-on-real-processes.md): three faults that only the real programs showed.
- [make-test](make-test.md): which tests may share the cores.
- [main-job](main-job.md): measuring what clients feel while a fleet is rolled and broken.
- [joining-a-cluster](joining-a-cluster.md): which cluster an empty host joins, and under which id `init` may go on.
- [aged-benchmark](aged-benchmark.md): ageing a host in two minutes, one harness for two releases, and peaks after the disk's burst.
