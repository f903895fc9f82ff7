# Decisions

One file for each decision: the problem, the options with their figures, what failed, and the wrong guesses.

**Since 0.1.0**
- [A comparison's first look is cheap](design/quick-comparisons.md)
- [Loading a host's state](design/loading.md)
- [A backup at one moment](design/a-backup-at-one-moment.md)
- [Which program may apply an archive's log](design/archive-programs.md)
- [The hosts carry the agreed time](design/carried-time.md)
- [Fencing a fleet that was replaced](design/fencing-a-fleet.md)
- [What the FSM holds under the adapter for hashicorp/raft](design/hashicorp-what-the-fsm-holds.md)
- [Cursors without a new level](design/kit-cursors.md)
- [How a proxy's connections share its requests and its memory](design/proxy-shares.md)
- [Rehearsing an idle fleet](design/rehearsing-an-idle-fleet.md)
- [Where the fix for a stopped group starts](design/stopped-groups.md)
- [Timers that are due together: why the cure needs a protocol level](design/timers-that-are-due-together.md)
- [Trust: a replica serves only on evidence](design/trust.md)

**Since f88932a2**
- [ordered-histories](design/ordered-histories.md) and [an-import-is-another-cluster](design/an-import-is-another-cluster.md): what replaced the rules on rival recoveries and rehearsals.
- [salvage](design/salvage.md), [sums-of-what-the-mirror-was-given](design/sums-of-what-the-mirror-was-given.md) and [earlier-formats](design/earlier-formats.md): damaged and old stores.
- [restored-memory](design/restored-memory.md): echoes, and the hypervisor's counter.
- [init-token](design/init-token.md), [whose-learner](design/whose-learner.md) and [ends-are-programs](design/ends-are-programs.md): what an operator's command may found, touch and call done.
- [door](design/door.md) and [door-processes](design/door-processes.md): stock clients never change connections.
- [leadership-package](design/leadership-package.md), [the-cores-state-and-messages](design/the-cores-state-and-messages.md) and [machine-package](design/machine-package.md): the engine's parts.
- [ci-that-refuses-only-bad-work](design/ci-that-refuses-only-bad-work.md): the causes of failures by chance, and what removed them.
- [test-tiers](design/test-tiers.md): three tiers of tests, and a fake clock.

**Consensus**
- [own-core](design/own-core.md): a step function of our own, not a wrapper around etcd's.
- [old-and-empty-disks](design/old-and-empty-disks.md): standings, so that a wiped or restored voter heals under its own name.
- [seats](design/seats.md): the group's log says which store is each voter's, in place of four detectors that guessed.
- [founding](design/founding.md): one proposer, and every incarnation begins with a snapshot, a recovered one too.
- [stamps](design/stamps.md): a state machine's own files name their history.
- [identity](design/identity.md): a cluster id and an incarnation for each group, so that two histories never mix.
- [mark](design/mark.md): a record in tmpfs tells an old disk from a crashed one.
- [missing volumes](design/missing-volumes.md): marks by store id, a claim on each group, and where a mark can be believed.
- [exactly-once](design/exactly-once.md): sessions with no registration and no clock, in bounded memory.
- [state-machines](design/state-machines.md): batches, failures that stop one replica, and changes through any member.
- [state-on-disk](design/state-on-disk.md): thin snapshots, and a full one only while somebody needs it.
- [peak-and-idle](design/peak-and-idle.md): cheaper heartbeats, overload, and a harness that halved the peers.
- [batching](design/batching.md): writes gather by group, and only on a crowded disk; why overload collapsed.
- [scarcity](design/scarcity.md): a host that stalls releases its requests in batches, in step with its peers.
- [progress-rule](design/progress-rule.md): followers replace a leader that gets nothing done; what became simpler, and what did not.
- [judging-the-path](design/judging-the-path.md): the transport finds a failing path, and a leader finds that it lags. It replaces that rule.
- [prepared-handover](design/prepared-handover.md): a successor rehearses its election, and voters keep their connections open.
- [admission](design/admission.md): a window at the leader and at each follower refuses overload.
- [rules-that-are-needed](testing/rules-that-are-needed.md): each rule for pauses and overload was switched off, and is deleted or has a test that needs it.
- [windows](design/windows.md): windows that groups share, sized by rate. It replaces that one.
- [background](design/background.md): one scheduler with priorities, and how one core restores and still answers.

**Storage**
- [past-the-cache](design/past-the-cache.md): large batches are written directly.
- [mirror](design/mirror.md): one reconciler for the first copy, following and the way back.
- [authority-alone](design/authority-alone.md): why only the authority is synced.
- [dual-writing](design/dual-writing.md): each batch goes to both backends before it is acknowledged, and the mark says so.
- [way-back](design/way-back.md): a mirror that is always whole, and that the old release can take up alone.
- [stale-take-up](design/stale-take-up.md): why the former authority is kept, when it is let go, and how a stale take-up is undone.
- [cheap-migration](design/cheap-migration.md): shared snapshots, and a mirror that starts at one.
- [snapshots-ahead](design/snapshots-ahead.md): a rollout takes each host's snapshots before its restart, and a wave ahead.
- [short-logs](design/short-logs.md): a migration on a short disk copies next to no log, and the budget believes a limit only when it has met it twice.
- [io-budget](design/io-budget.md): bulk work is paced by the latency of the log's own syncs.
- [flat-format](design/flat-format.md): a log, with checkpoints of its index.
- [pebble-keys](design/pebble-keys.md): entries are Pebble's own keys and values; what that costs, and the two layouts before it.
- [pebble-snapshots](design/pebble-snapshots.md): snapshots are files, not keys.
- [space](design/space.md): a reserve file outlives a full disk, and snapshots trade room against writes.
- [lasting-shortage](design/lasting-shortage.md): when a short disk costs the mirror, when that returns, and why one large group, and uneven ones, did not fit.
- [pebble-failures](design/pebble-failures.md): a fuse, so that Pebble never sees a failed write.
- [pebble-peak](design/pebble-peak.md): tuning for peak throughput, since given up for a plainer backend.

**The wire**
- [transport-connections](design/transport-connections.md): a connection for each lane, and what counts as a peer being gone.
- [transport-writes](design/transport-writes.md): the sender writes to the socket itself when that cannot block.
- [failure-detection](design/failure-detection.md): each peer is given as much silence as it has lately needed.
- [dialect-v2](design/dialect-v2.md): differences, and a table of heartbeats.

**The fleet**
- [directory](design/directory.md): one ordinary group, which each host follows with one open request.
- [cells](design/cells.md): groups are placed in small sets of hosts, and what that costs.
- [repair](design/repair.md): repair, rebalancing, added groups, checksums, and going back without a dead host.
- [rollout](design/rollout.md): a driver with no state, whose claim the host checks with every order.
- [rollout-ends](design/rollout-ends.md): the directory records where a rollout began and where it goes.
- [init](design/init.md): only an operator founds a fleet, and a directory names the log that it came from.
- [accepting-stores](design/accepting-stores.md): one command says that a new disk is the real one, and every other names it.
- [watching](design/watching.md): metrics and the console are views of one report.
- [local-processes](testing/local-processes.md): a supervisor for each host, and no daemon.
- [damage](design/damage.md): a damaged snapshot or entry is replaced by a snapshot, and nothing is deleted first.

**Speed**
- [the-floor](design/the-floor.md): the least that five replicas must do, as part of the benchmark.
- [syncs-after-the-switch](design/syncs-after-the-switch.md): a flag in `STORE` takes the place of a note for each batch.
- [pebble-runs](design/pebble-runs.md): several entries under one key, from level 3.
- [hand-offs](design/hand-offs.md): whoever brings input runs a short round itself.
- [late-followers](design/late-followers.md): only the quickest quorum is sent to at once.
- [one-place-to-batch](design/one-place-to-batch.md): the loop's batcher replaces three other waits.
- [cpu-at-the-peak](design/cpu-at-the-peak.md): what was tried, and what still limits it.
- [go-client](design/go-client.md): the cost of one client of kv.

**Scale and overload**
- [permits](design/permits.md): a shard bounds its campaigns, so that no storm feeds itself.
- [sleep](design/sleep.md): an idle group sends nothing.
- [deep-groups](design/deep-groups.md): a window of chunks, and streams of state on disk.
- [flows](design/flows.md): admission by size, with allowance for distance.
- [one-admission](design/one-admission.md): flows by size, on the windows that know distance and deadlines.
- [dead-hosts-and-anchors](results/dead-hosts-and-anchors.md): blackouts with anchors, and a rollout of 50 hosts past dead ones.
- [slow-leaders-on-real-hosts](design/slow-leaders-on-real-hosts.md): where the seconds go when a slow leader is replaced, and why one came back.
- [the-cost-of-a-leader](design/the-cost-of-a-leader.md): a leader gives way to a follower that would do twice as well.

**Comparing builds, and the kit**
- [probation](design/probation.md): a new build answers nothing until its state has matched the old one's.
- [kit](design/kit.md): a typed state machine on one Pebble database for each host.
- [one-pebble](design/one-pebble.md): one package guards Pebble for the backend and the kit.
- [kit-attempts-and-event-names](design/kit-attempts-and-event-names.md): an attempt's last valid time, and names of events that outlast a restore.
- [take-up-fleet](testing/take-up-fleet.md): healers, backups and restores after the merge, with [the decisions](design/take-up-of-the-fleet.md) and [the changed checks](testing/changed-checks-grow-fleet.md).
- [take-up-kit](testing/take-up-kit.md): rereading the merge where moves meet request ids.
- [kit-messages](design/kit-messages.md): messages between groups, and a consistent cut of them.
- [replicated-time](design/replicated-time.md): a command's time is the median of a majority's clocks.

**The reference service**
- [client-recovery](design/client-recovery.md): a write is sent again on news of a leader, never on a timer.
- [kv-routing](design/kv-routing.md): tagged commands, answered out of order by any replica.
- [node-clients-under-faults](testing/node-clients-under-faults.md): what ioredis and node-redis make of kills, freezes and cuts.
- [stock-clients](design/stock-clients.md): followers serve pipelines, and the client port stays open across a restart.
- [kv-table](design/kv-table.md): a copy-on-write tree of packed pages.
- [collector](design/collector.md): the garbage that a host may keep follows its live heap.

**Testing and measuring**
- [simulator](testing/simulator.md): an observer outside the code, and the bugs that it found.
- [mutation](testing/mutation.md): the share of random bugs that the checks catch, and the gaps that this closed.
- [wrong-values](design/wrong-values.md): why bugs that people plant got past the checks, and the tests for late answers, full tables and caches.
- [blind-bugs](testing/blind-bugs.md): thirty more bugs that were planted blind, of which the checks caught 28.
- [torture](testing/torture.md): how a real process loses its unsynced writes.
- [lab-program](testing/lab-program.md): fault hooks live in a program of their own, so that no shipped host can turn its syncs off.
- [seats-model](testing/seats-model.md): what the model of seats and founding refuted before the design was built.
- [hunt-above-the-engine](testing/hunt-above-the-engine.md): power cuts under the ledger, disasters in a rollout, two operators, and two builds.
- [outside-checks](testing/outside-checks.md): models, a mixed group with etcd's Raft, and a hostile reading.
- [changed-checks](testing/changed-checks.md): every fault test that was changed, and whether that was right.
- [eased-checks](testing/eased-checks.md): each check that had been eased by 93481c62, and what became of it.
- [contradictions-mended](testing/contradictions-mended.md): where the documents of 93481c62 disagreed, and what they say now.
- [planted-bugs-that-later-rules-hid](testing/planted-bugs-that-later-rules-hid.md): eight that were not caught, of which three still survive a check.
- [check-of-the-take-up](testing/check-of-the-take-up.md): the rig on the merged tree, with [the checks that changed](testing/changed-checks-grow-promises.md).
- [check-of-the-second-format](testing/check-of-the-second-format.md): the rig on both store formats, with [the checks that changed](testing/changed-checks-promises-of-formats.md).
- [second-reading-of-the-take-up](testing/second-reading-of-the-take-up.md): second reading of the checks that changed with the take-up, and of four arguments.
- [last-record](testing/last-record.md): the record of clients' requests against the promises, after the last fixes.
- [rig-runs](testing/rig-runs/README.md): every run of the rig, and what was made of each failure.
- [independent-check](testing/independent-check/README.md): every run of the check on real machines.
- [cost-of-the-fixes](testing/cost-of-the-fixes.md): every measurement of what the fixes cost in speed.
- [baseline](testing/baseline.md): the old release is pinned to a commit.
- [load](testing/load.md): a generator that does not flatter.
- [scale-runs](testing/scale-runs.md): what a fleet of real machines showed.
- [election-storm](design/election-storm.md): what it takes to provoke one, and which guards prevent it.
- [scale-one-core](testing/scale-one-core.md): a host on one core gains nothing from a second P.
- [shown-on-real-processes](testing/shown-on-real-processes.md): three faults that only the real programs showed.
- [make-test](testing/make-test.md): which tests may share the cores.
- [main-job](testing/main-job.md): measuring what clients feel while a fleet is rolled and broken.
- [joining-a-cluster](design/joining-a-cluster.md): which cluster an empty host joins, and under which id `init` may go on.
- [aged-benchmark](testing/aged-benchmark.md): ageing a host in two minutes, one harness for two releases, and peaks after the disk's burst.
- [flakes-52-the-kit-starved-kv](bugs/flakes/flakes-52-the-kit-starved-kv.md): the kit's tests starved those of kv.
- [remote-anchor](design/remote-anchor.md): an anchor outside the disks.
- [keepers](design/keepers.md): who hears how far a store has come, and whose answers a reboot waits for.
- [changing-addresses](design/changing-addresses.md): changing a host's addresses.
- [fleet-backups](design/fleet-backups.md): backing up and restoring a whole fleet.
- [continuous-archive](design/continuous-archive.md): cuts at one instant, restore to a time, encryption, and a standby.
- [hashicorp-adapter](design/hashicorp-adapter.md): the adapter for hashicorp/raft.
- [kubernetes](design/kubernetes.md): the Kubernetes recipe.
- [leaders-by-load](design/leaders-by-load.md): measuring traffic, and spreading leaders by it.
- [what-a-checksum-covers](design/what-a-checksum-covers.md): a trail of all that the kit's commands have done.
- [what-leaves-a-replica-on-probation](design/what-leaves-a-replica-on-probation.md): the courier, the mover, and a leader without a successor.
- [rehearsal](design/rehearsal.md): running the next level on forks before the commit, and [the checks that changed with the replay](testing/changed-checks-replay.md).
- [switches](design/switches.md): turning a rule on for some slots, and off within 2 s.
- [lineage](design/lineage.md): trusting a replica by where its state has come from.
- [files-that-outlive-their-store](design/files-that-outlive-their-store.md): a canary that loses its store. Also [why a group on probation waits](limits/impossible-to-serve-without-a-trusted-state.md), [its changed checks](testing/changed-checks-probation.md), and [why a rare command can still be wrong](limits/impossible-a-command-that-has-not-run.md).
- [one-mark-for-a-lane](design/one-mark-for-a-lane.md): a message's cost after many moves.
- [closed-after-a-recovery](design/closed-after-a-recovery.md): slots and messages that wait for an operator, and the slot that had no group.
- [changed-checks-grow-compare](testing/changed-checks-grow-compare.md): the checks that changed with those five.
- [moving-slots](design/moving-slots.md): moving slots between groups.
- [packages](design/packages.md): packages, and what an upgrade of one may touch.
- [passwords-roles-and-audit](design/passwords-roles-and-audit.md): passwords roles and audit.
- [read-only-replicas](design/read-only-replicas.md): read-only replicas, several kinds, and a minimum index.
- [self-healing](design/self-healing.md): a fleet that heals with nobody awake.
- [shared-routing](design/shared-routing.md): one routing engine for kv and the kit.
- [full-size](testing/full-size.md): Tallowfield's fleet at full size.
- [kit-from-the-manual](testing/kit-from-the-manual.md): a second service, from the manual alone.
- [migration-from-the-manual](testing/migration-from-the-manual.md): cuts, a rollout and migrations, from the manual alone.
- [operations-from-the-manual](testing/operations-from-the-manual.md): installation, backup and restore, from the manual alone.
- [probing-moves-restores-and-the-adapter](testing/probing-moves-restores-and-the-adapter.md): probing moves, restores, self-repair, the anchor and the adapter.
- [timer-slack](design/timer-slack.md): timer slack.
- [what-limits-speed](design/what-limits-speed.md): what limits the aims that are missed.
- [trying-to-break-the-keepers](testing/trying-to-break-the-keepers.md): an independent test of keepers and fences, on real processes.
- [the-scripts-of-the-kits-faults](testing/the-scripts-of-the-kits-faults.md): which pass as they stand, and why three need an edit.
- [trying-to-break-the-runs-and-the-archive](testing/trying-to-break-the-runs-and-the-archive.md): an independent test of the kit's storage, and of the archive from its page.
- [trying-to-break-the-kits-fixes](testing/trying-to-break-the-kits-fixes.md): an independent test of the kit and of probation, on real processes.
- [probing-recoveries-and-the-kit](testing/probing-recoveries-and-the-kit.md): probing forced recoveries, the kit and read-only replicas.
- [second-reading-of-operations](testing/second-reading-of-operations.md): second reading of the checks that changed with operations.
- [take-up-engine](testing/take-up-engine.md): rereading the core and the store after the merge, with [check-13](bugs/check/check-13-no-vouching-for-silent-hosts.md) and [check-14](bugs/check/check-14-a-rollback-without-its-anchor.md).
- [enlisting](design/enlisting.md): foundings that the other hosts know of beforehand.
- [checking-before-a-restart](design/checking-before-a-restart.md): asking a program whether it can start.
- [last-rows-of-losses](design/last-rows-of-losses.md): idle links, advice to vouch, former mirrors, salvage, and two recoveries.
- [changed-checks-grow-rows](testing/changed-checks-grow-rows.md): the checks that changed with those.

## The take-up of 259e59f9

- Decisions and bugs: [marked writes](design/marked-writes.md), [one wait hid another](bugs/core/core-160-one-wait-hid-another.md), [three writes out of order](bugs/service/three-writes-with-once-out-of-order.md), [killed backups](bugs/storage/storage-120-killed-backups-filled-their-volume.md).
- Changed checks: [CI](testing/changed-checks-grow-ci.md), [clients](testing/changed-checks-grow-clients.md), [the engine](testing/changed-checks-grow-engine.md), [keepers](testing/changed-checks-grow-keepers.md), [the kit](testing/changed-checks-grow-kit.md), [earlier builds](testing/changed-checks-grow-lead.md).
- [Its speed beside 4e5f285d](results/take-up.md), and [the runs of earlier code](results/README.md).
- [A salvage cannot keep an entry once the evidence of its history is gone](limits/impossible-salvage-without-evidence.md), and [the checks that changed with the store's syncs](testing/changed-checks-sync.md).
- [The kit's idempotency keys age by real time](design/ids-age-by-real-time.md).
- [The lost writes that are left](limits/the-lost-writes-that-are-left.md), read once more, and [why no cut is of one instant without a quorum](limits/impossible-a-cut-without-a-quorum.md). Also [why scripts with an S3 server failed together](testing/scripts-that-shared-their-s3-servers.md).
- [A founding that nobody heard](limits/impossible-a-founding-that-nobody-heard.md), [its changed check](testing/changed-checks-founding-notes.md), and [order across a resend](limits/impossible-order-across-a-resend.md).
- [Links that were not lately tried](design/untried-links.md) are unknown to status.
- [No clock chooses between two recoveries](design/rival-recoveries.md), or orders the moves after one.
- [Rosters, and a level that is known to be committed](design/rosters.md), and [founders that know only each other](limits/impossible-founders-that-know-only-each-other.md).
- [Second reading of the last known losses and wrong answers](testing/second-reading-of-the-last-losses.md).
- [Second reading of flows, stragglers and saves](testing/second-reading-of-flows-stragglers-and-saves.md).
- [Second reading of the speed work](testing/second-reading-of-the-speed-work.md): its changed checks, and the promises that it has narrowed.
- [Dead hosts in rollouts](design/dead-hosts-in-rollouts.md): who is left out, who heals, and how a host follows when it returns.
- [How well groups are spread over zones](design/spread-over-zones.md): judging, widening, and the names of zones.
- [The checks that changed with the rules for zones](testing/changed-checks-zones.md).
- [Returning from a blackout](design/blackouts.md): relays, firsthand answers, learners on standby, and [the checks that changed](testing/changed-checks-blackouts.md).
- [A door among hundreds](design/doors-among-many.md), [dense hosts whose clients wait at every group](design/dense-restarts.md), [two questions for real machines](testing/questions-for-many-machines.md), and [the checks that changed](testing/changed-checks-scale.md).
- [A spell of batching ends with its stalls](design/ending-a-spell.md), unless a probe shows that they return.
- [Pebble's large batches are written once](design/spill-files.md).
- [One goroutine reads all quiet connections, and what limits a read and a light load](design/one-reader.md).
- [Trying to break one sync, and the kit's memory](testing/trying-to-break-one-sync-and-the-kits-memory.md): no loss, and a group that varying results can stop.
- [The kit's speed](design/kit-speed.md), and [the checks that changed with it](testing/changed-checks-kit-speed.md).
- [What is left of a rollout's p99](design/a-rollouts-tail.md), and a slow mirror that never switched.
- [One sync for a write: a copy of the batch beside the log](design/one-sync.md).
- [One thread, and one flush, for a batch and its copy](design/one-thread-for-a-batch.md), with where the time of one write goes.
- [The core at rest](design/the-core-at-rest.md): a host batches steadily while it waits for its processor, and what the second flush costs.
- [One flush after the switch](design/one-flush-after-the-switch.md): built, measured beside its bound, and not merged.
- [A large host's snapshots are read once](design/one-reading-of-a-large-host.md).
- [Fewer readings in a switch, a rollback and a commit](design/fewer-readings.md).
- [Each cell of a rollout goes at its own pace](design/stragglers.md), and [hosts take their snapshots beside the canary](design/snapshots-beside-the-canary.md).
- [A commit compares each cell at its own pace, beside the rehearsal](design/commit-beside-the-rehearsal.md).
- [The kit's tests under the race detector](testing/kit-tests-under-the-race-detector.md): starved, and no replica that cannot catch up.
- [The kit's values and ids lie in sorted runs](design/kit-runs.md), and [the checks that changed with that](testing/changed-checks-kit-runs.md).
- [Reading all keys at a cut, and migrating them](design/kit-cuts-and-migrations.md); [seeing a service, idle consumers, callers' certificates and traces](design/kit-monitoring-and-callers.md).
- [The race detector crashes on the fake clock](testing/the-detector-and-the-fake-clock.md): a bug of Go 1.26, which refused a delivery.
- [What is public in 0.1.0](design/public-api.md), and [the checks that changed for the release](testing/changed-checks-release.md).
- [Slow and dead hosts: a repair shares out, a loading host is waited for, a quick canary, and starved forks](design/slow-hosts-in-rollouts.md).
- [Three packages out of the store, and one verdict on a disk](design/store-packages-and-the-verdict.md), and [the checks that moved with them](testing/changed-checks-store-packages.md).
- [The simulator's rare failures before the release](testing/the-last-seeds.md), and [the checks that changed](testing/changed-checks-outages.md).
- [The scripts of old bugs, run on the release](testing/old-scripts-on-the-release.md).
- Large fleets: [gossip of moves](design/gossip-of-moves.md), [handshakes after a blackout](design/handshakes-after-a-blackout.md), and [a rehearsal of the main job on 155 hosts](testing/rehearsal-of-155-hosts.md).
