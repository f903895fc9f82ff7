# Bugs

Worst first. Each file says how the bug showed, its cause, the fix, the test and the cost. [The known failures](../docs/reference/known-issues.md) list all that is open,
and what is left of those that are mended in part. The cost of all the fixes in speed is [measured together](results/cost-of-the-fixes.md).

| bug | what happened | state | cost |
|---|---|---|---|
| [core-1](bugs/core/core-1-two-old-disks.md) | Two old disks of five lost saved writes. | mended | After a blackout a group needs every voter, or a vouching. |
| [storage-1](bugs/storage/storage-1-originals-beneath-volumes.md) | An original that was left beneath a volume passed for the host's store. | in part | One `Rejoin` after a move; `host accept` is needed more often. |
| [storage-2](bugs/storage/storage-2-a-newer-mirror-is-kept.md) | A host that saw that its authority was old deleted the newer mirror, and served. | mended, but for a volume that `STORE` does not name | A start after a reboot waits up to 20 s for a hung mirror. A store on two volumes syncs a small file on each once a second. |
| [library-1](bugs/library/library-1-partial-backups.md) | A backup succeeded though it lacked acknowledged writes. | mended: there is one backup, which names its groups | A backup asks every group. It is partial while the directory has no quorum, and on a host of ea7e7c7. |
| [app-7](bugs/app/app-7-a-backup-to-a-pipe.md) | A backup to a pipe or a link succeeded, and arrived nowhere. | mended | Such a name is refused. |
| [fleet-3](bugs/fleet/fleet-3-given-up-hosts.md) | Hosts that a recovery gave up served the old history. | in part | A new field in the directory. `recover` refuses while that is on ea7e7c7. |
| [check-1](bugs/check/check-1-retired-hosts-return.md) | Retired hosts served the old history when they returned. | in part | A start takes up to 1 s longer. A new flag in the handshake. |
| [fleet-1](bugs/fleet/fleet-1-retired-a-voter.md) | A repeated replacement retired a voter. | mended | No host is retired while any group lacks a leader. |
| [service-1](bugs/service/service-1-retired-at-start.md) | A retired host got in while a peer started. | mended | None. |
| [core-3](bugs/core/core-3-rehearsed-recovery.md) | A rehearsed recovery deleted the live group. | mended: [an import is another cluster](design/an-import-is-another-cluster.md) | Replicas that met a rehearsal are unproven, and need a vouching if it was of a learner, or of a voter that has left. |
| [core-60](bugs/core/core-60-an-old-copy-refutes-a-recovery.md) | An old copy of a survivor's store made a real recovery pass for a rehearsal. | mended: [an import is another cluster](design/an-import-is-another-cluster.md) | A vouching, if a voter reboots around a rehearsal. |
| [core-62](bugs/core/core-62-an-unrecorded-survivor.md) | The survivor of a recovery that was cut off served on after a second one gave it up. | mended: [ordered histories](design/ordered-histories.md) | A sole voter whose recovery is not on record can stop, and must be recovered again. |
| [fleet-28](bugs/fleet/fleet-28-a-recovery-gave-itself-up.md) | A recovery gave up its own result for a history that was not on record. | mended | None. |
| [core-2](bugs/core/core-2-one-mark-for-two-copies.md) | One mark proved a store and its copy at once. | mended | A copy cannot be opened while its original runs. |
| [library-2](bugs/library/library-2-unstamped-files.md) | Files without a stamp were destroyed. | mended | `SetAside` must succeed if there are no files. |
| [storage-4](bugs/storage/storage-4-cut-entries-are-set-aside.md) | A stale take-up destroyed sound entries. | mended | A take-up can be refused on a full disk. |
| [storage-5](bugs/storage/storage-5-a-refusal-destroys-nothing.md) | A start that Pebble's backend refused had destroyed the log. | mended | A start replays Pebble's log twice. |
| [storage-6](bugs/storage/storage-6-the-scrub-renews-what-a-start-reads.md) | Rot in what only a start reads outlived the scrub. | mended, and the rest is [salvaged](design/salvage.md) | The scrub writes. Pebble writes its tables of keys twice, and keeps a parity in memory. |
| [storage-3](bugs/storage/storage-3-bolt-after-a-failed-sync.md) | After a failed sync, bolt showed a commit that was not on the device. | mended | One page at each start. |
| [app-1](bugs/app/app-1-another-cluster-at-an-old-address.md) | The Go client was served by another cluster at an old address. | mended: ea7e7c7 is no longer a peer | One or two round trips for each connection. |
| [flakes-5](bugs/flakes/flakes-5-forgotten-take-up.md) | A stale take-up could be forgotten. | mended | None, unless the former authority is discarded at once. |
| [core-8](bugs/core/core-8-sole-voter.md) | An original elected itself by a membership that it was only passing through. | in part | A vouched voter cannot become the only one. |
| [storage-14](bugs/storage/storage-14-discard-deletes-one.md) | `store discard` deleted more than its own advice had saved. | mended | `--which`, if several backends are kept. |
| [storage-15](bugs/storage/storage-15-the-last-sound-copy-is-in-the-mirror.md) | The mirror was deleted while it had the only sound copy of an entry. | mended | A host with damage may stay full. |
| [core-10](bugs/core/core-10-old-disks-of-a-smaller-group.md) | Two old disks of five lose writes if the group then had three voters. | in part | The first election after a blackout is 1.3 timeouts later, and asks the learners. Growth waits for every voter. |
| [storage-20](limits/impossible-damage-while-down.md) | One bit that turned in `STORE` or in the log while a host was down cost all its replicas. | mended, and worse damage is [salvaged](design/salvage.md) | One more checksum of each batch in Pebble, and of each checkpoint in flat. |
| [core-11](bugs/core/core-11-vouching-outvotes-a-witness.md) | A vouching for old disks outvoted a voter that was up and had the write. | in part | Such an election can take several timeouts longer. |
| [core-13](bugs/core/core-13-witnesses.md) | Old disks outvoted a host that was up and knew better. | mended | The group waits, and a vouching may have to be repeated. |
| [core-22](bugs/core/core-22-restored-memory-is-noticed.md) | A machine that was put back with its memory outvoted a saved write, though its peer had heard it since. | mended by [echoes](design/restored-memory.md), but for [a peer that has not heard it](limits/impossible-restored-memory.md) | Two fields in the handshake. Such a host stops, and must be restarted. |
| [service-3](bugs/service/service-3-unread-replies.md) | A large pipeline deadlocked, and was sent again. | replaced by [the door](design/door.md) | A pipeline beyond the memory is refused. A stop can take longer. |
| [service-21](bugs/service/service-21-a-pipeline-that-outlasts-a-stop.md) | redis-py counted twice if its pipeline was still arriving when a stop ended. | mended, but for its replies | A pipeline of a client without a name starts 50 ms late from 512 bytes, and 500 ms from 6,000. One over 64 MiB is refused whole. |
| [service-7](bugs/service/service-7-long-pipelines.md) | A long pipeline outlasted go-redis's timeout, and counted twice. | in part | A go-redis pipeline that needs over 3 s gets errors. |
| [service-32](bugs/service/service-32-replies-that-outlast-a-stop.md) | A pipeline counted twice if its replies outlasted a stop. | replaced by [the door](design/door.md) | The values that still wait are answered with `RESULTLOST`. |
| [service-33](bugs/service/service-33-a-write-under-way-at-the-end-of-a-stop.md) | One write that was under way at the end of a stop cost a pipeline all its replies. | mended | It gets `UNKNOWN`. |
| [service-22](bugs/service/service-22-a-pipeline-that-goes-to-another-host.md) | A go-redis pipeline that had timed out was run again by another host. | mended, unless the first host is cut off from its groups too | A checksum of each go-redis command. The same commands from that address get `UNKNOWN` for 20 s. |
| [service-34](bugs/service/service-34-clusterdown-to-redis-py.md) | One host's `CLUSTERDOWN` made redis-py count three times. | replaced by [the door](design/door.md) | A waiting host says `TRYAGAIN`, and redis-py can keep asking it. |
| [service-35](bugs/service/service-35-redis-pys-pieces.md) | A redis-py pipeline with a command of about 6,000 bytes ran out of order. | mended | A second, after a `TRYAGAIN` to a large value. |
| [service-36](bugs/service/service-36-node-redis-after-a-transfer.md) | node-redis ran commands out of order after a transfer. | mended | One more hop after a transfer. |
| [service-37](bugs/service/service-37-a-slot-that-opens-within-a-pipeline.md) | A slot opened within a go-redis pipeline that a link had cut up. | mended | Half a second, once, for a closed slot. |
| [service-38](bugs/service/service-38-once-goes-to-another-host.md) | go-redis sends `ONCE` to another host than its key's other commands. | replaced by [the door](design/door.md) |  |
| [service-40](bugs/service/service-40-node-redis-sends-del-late.md) | node-redis sends `DEL` and `MSET` behind later commands. | open; only the caller can mend it |  |
| [library-20](bugs/library/library-20-files-below-minlevel.md) | Files of a level whose code was deleted were used all the same. | mended | None, if the guide is followed. |
| [library-21](bugs/library/library-21-a-failed-restore.md) | A machine whose `Restore` had failed on a disk error was used again. | mended | One more `Close` and `Open`. |
| [library-23](bugs/library/library-23-a-query-beside-a-conversion.md) | A query saw half of a conversion of the files. | mended | A raise waits for running queries. |
| [app-9](bugs/app/app-9-a-book-that-was-just-added.md) | The ledger said that a new book did not exist, and booked a transfer from nobody. | mended | A 404 asks the directory. |
| [service-4](bugs/service/service-4-slow-pipelines.md) | The tail of a slow pipeline overtook its refused head. | in part | An error closes its slot for longer. |
| [service-5](bugs/service/service-5-one-host-for-a-key.md) | One key's commands were redirected to two hosts. | replaced by [the door](design/door.md) | ioredis is shown one master, and followers serve its reads. |
| [service-23](bugs/service/service-23-ioredis-changes-connections.md) | ioredis's later commands overtook those that had waited for a master. | mended for the groups that the master holds | One host takes all of ioredis's commands for its groups, and most take a further hop. |
| [library-3](bugs/library/library-3-shared-bytes.md) | A state machine and its callers shared bytes with the log. | mended | Copies: probably a tenth more processor time for a write. |
| [library-4](bugs/library/library-4-same-terms-again.md) | A group on old disks elected the same terms again. | mended | Terms leap. Two new flags in messages. |
| [core-4](bugs/core/core-4-founded-again.md) | `Create` founded a live group a second time. | mended | Without `NeverServed`, a founding waits for every known host. |
| [library-13](bugs/library/library-13-committed-and-given-up.md) | A replica answered reads from writes that its group had given up. | mended | Such a replica stops. |
| [library-6](bugs/library/library-6-ids-that-are-not-utf8.md) | The ledger acknowledged a transfer that it did not book. | mended | Such ids are refused. |
| [library-5](bugs/library/library-5-hidden-records.md) | One bit in the ledger's file booked retries twice. | mended | Twice the keys for each transfer. |
| [service-9](bugs/service/service-9-behind-every-error.md) | Commands ran behind some errors. | replaced by [the door](design/door.md) | Reads too are refused behind an error. A host that stops or catches up serves most of redis-py's pipelines. |
| [service-8](bugs/service/service-8-inline-commands.md) | Inline commands were misread. | mended | An inline command with a quote is refused. |
| [fleet-15](bugs/fleet/fleet-15-a-verification-that-did-not-run.md) | `storage verify` passed without verifying. | mended | None. |
| [core-9](bugs/core/core-9-second-founding.md) | A second history was founded in silence after most founders had lost their disks. | mended | One sync for each founding. A repeat may need `NeverServed`. |
| [library-12](bugs/library/library-12-later-founder.md) | `CreateGroup` on a later founder succeeded wrongly. | mended | None. |
| [library-18](bugs/library/library-18-a-confirmation-and-a-sleep.md) | A confirmation of leadership did not age while the machine slept. | mended | Every call asks a quorum. |
| [core-5](bugs/core/core-5-stray-store.md) | A stray store stopped a group that had one voter down. | in part | A round trip and a sync before a replica is proven. |
| [core-20](bugs/core/core-20-a-new-seat-for-a-live-voter.md) | The new seat of a store that had lost its acceptance stopped a group that lost a voter just then. | mended | The entry `accept` gains a flag, which earlier builds skip. |
| [core-45](bugs/core/core-45-a-move-amid-a-rejoin.md) | Stores that are moved while a `Rejoin` is due can stop their group. | open | |
| [core-21](bugs/core/core-21-a-sole-voter-that-has-waited.md) | A sole voter that had waited for a witness never went on. | mended | None. |
| [pauses-1](bugs/pauses/pauses-1-snapshot-over-a-narrow-link.md) | A snapshot never arrived over a narrow or shared link. | mended | Both ends need the fix. |
| [pauses-2](bugs/pauses/pauses-2-a-leader-that-cannot-receive-large-packets.md) | A leader that could not receive large packets stayed, if one host wrote. | mended | 16 KiB of padding a timeout, while a path fails. |
| [pauses-3](bugs/pauses/pauses-3-a-stranded-host.md) | A host that was cut off only from its leader completed nothing. | in part | One handover, perhaps to a host with a slow disk. A transfer waits for every member that the leader hears. |
| [pauses-5](bugs/pauses/pauses-5-return-to-a-bad-leader.md) | Leadership was returned again and again to a host that cannot send large packets. | mended | A mended host leads again up to 20 timeouts later. |
| [pauses-9](bugs/pauses/pauses-9-a-rehearsal-taken-for-a-pre-vote.md) | The answer to a rehearsal was taken for a pre-vote. | mended | None. |
| [pauses-8](bugs/pauses/pauses-8-a-leader-with-a-very-slow-link.md) | A leader with a very slow link completed no large write. | mended | One election, after a write has failed. |
| [pauses-7](bugs/pauses/pauses-7-a-blocked-lane-and-a-short-timeout.md) | With a short election timeout, a blocked data lane was found late. | mended | With 200 ms or less, a stall of 0.7 timeouts costs an election. |
| [pauses-4](bugs/pauses/pauses-4-overload-of-links-that-drop-packets.md) | Overload of links that drop packets caused elections, pauses and timeouts. | in part | Packets of 9,000 bytes at most. A read at a follower can be refused as overload. |
| [pauses-6](bugs/pauses/pauses-6-a-drain-under-overload.md) | A drain under overload sent leadership round, and writes timed out. | mended | None. |
| [pauses-10](bugs/pauses/pauses-10-cuts-that-change-their-shape.md) | Partial cuts that change their shape could pause a group for over two timeouts. | mended | None. |
| [check-8](bugs/check/check-8-latency-is-not-overload.md) | At a long round trip, latency alone is refused as overload. | open; a fix harmed overload, and was undone |  |
| [check-6](bugs/check/check-6-a-leader-on-a-slow-link.md) | A leader on a slow link set its group's pace. | in part | Padding while writes are refused. The host is unfit for up to 600 timeouts. |
| [pauses-11](bugs/pauses/pauses-11-repeated-writes-in-a-drain.md) | A drain under overload leaves a few writes in doubt. | in part | None. |
| [pauses-12](bugs/pauses/pauses-12-a-group-starves.md) | Under overload by large writes, one group can complete nothing. | open | |
| [pauses-13](bugs/pauses/pauses-13-writes-that-take-a-timeout.md) | Where one write takes about a timeout, overload causes elections and unknown outcomes. | open | |
| [pauses-15](bugs/pauses/pauses-15-two-elections.md) | Four voters that miss their leader together can split the vote. | open | |
| [pauses-16](bugs/pauses/pauses-16-a-stalled-disk.md) | Beside a stalled disk, writes wait for the snapshot of a follower that returns. | open |  |
| [pauses-17](bugs/pauses/pauses-17-a-connection-to-a-vanished-machine.md) | A connection to a second machine that had vanished delayed an election. | mended |  |
| [core-51](bugs/core/core-51-a-ticket-in-the-last-round.md) | A leader took its ticket without a commit that the simulator saw. | mended; it was the observer | None. |
| [core-52](bugs/core/core-52-a-mirror-kept-beside-damage.md) | The simulator took a mirror that was kept on purpose for one that differs. | mended; it was the observer | None. |
| [core-53](bugs/core/core-53-an-undo-past-two-take-ups.md) | The simulator forgot what an earlier take-up had kept. | mended; it was the observer | None. |
| [core-64](bugs/core/core-64-the-observer-and-earlier-take-ups.md) | The simulator misjudged two more undos past an earlier take-up. | mended, and two more are not; the fault is the observer's | None. |
| [check-12](bugs/check/check-12-a-value-across-two-records.md) | The rig missed a write that lay across two records of a backup. | mended; the fault was the rig's | None. |
| [core-54](bugs/core/core-54-rot-in-a-founding.md) | A new group never serves if its founder's first entries rot before they are sent. | mended |  |
| [service-6](bugs/service/service-6-strangers.md) | Strangers killed a host, or locked everyone out. | in part | Fewer clients under a low limit of open files. Metrics are not compressed. |
| [service-2](bugs/service/service-2-retired-directory.md) | A retired host was believed about the directory. | in part | Several hosts are asked. |
| [app-2](bugs/app/app-2-first-write-and-a-silent-host.md) | With one host silent, a client's first write took 10 to 20 s. | in part | A read before a write to a quiet group. A forgotten write ends as unknown after 2 s. |
| [storage-8](bugs/storage/storage-8-no-descriptors.md) | A second without file descriptors stopped a host, and deleted the way back. | mended | The store waits for a descriptor. |
| [storage-21](bugs/storage/storage-21-thousands-of-value-files.md) | Past 4,096 value files, one rotten value stopped Pebble. | mended | |
| [storage-22](bugs/storage/storage-22-files-that-cannot-be-deleted.md) | Files that could not be deleted filled the disk. | mended | A mirror whose old copies stay waits for the operator. |
| [storage-31](bugs/storage/storage-31-a-switch-to-a-garbled-entry.md) | One failed read let a host switch to an entry that its mirror had garbled. | mended by [sums](design/sums-of-what-the-mirror-was-given.md) | Past damage, and offline, a newer backend stands in only for what a pass has compared. |
| [storage-35](bugs/storage/storage-35-duplicates-kept-their-room.md) | The duplicates of Pebble's tables kept their room on a disk that ran short. | mended | Tables have only their parity meanwhile. |
| [storage-30](bugs/storage/storage-30-a-second-undo.md) | A second undo brought back a blank replica that had given way. | mended |  |
| [app-3](bugs/app/app-3-starved-writes.md) | In a bulk load, some of a client's writes never returned. | mended | At most 8,192 writes go ahead of the oldest. |
| [app-5](bugs/app/app-5-a-huge-maxinflight.md) | A huge `MaxInFlight` made `Dial` hang. | mended | None. |
| [core-6](bugs/core/core-6-restored-memory.md) | A follower that was put back with its memory never caught up. | mended | None. |
| [service-12](bugs/service/service-12-hoarded-budget.md) | A few clients that stalled had all others refused. | mended | Large pipelines share three quarters of the memory. A large value is copied as it grows. |
| [service-10](bugs/service/service-10-second-authority.md) | `afloat certs` made a new authority in silence, over working keys. | mended | None. |
| [fleet-7](bugs/fleet/fleet-7-back-from-a-broken-group.md) | `rollout back` refused exactly when the new release had broken something. | mended | A run waits half its patience for replicas that are unfit. A new field in reports. |
| [driver-1](bugs/driver/driver-1-back-past-a-cut.md) | One host that was cut off kept the whole fleet from going back. | mended | Each such host costs a few times the patience. |
| [fleet-21](bugs/fleet/fleet-21-a-voter-that-is-not-placed.md) | A voter that the directory does not place was restarted with no check. | mended | None. |
| [fleet-22](bugs/fleet/fleet-22-a-recovery-that-is-repeated-early.md) | A recovery that was repeated while its survivor rebuilt the group gave it two histories. | mended | A recovery that hangs must be ended before another. |
| [fleet-23](bugs/fleet/fleet-23-a-refusal-after-a-recovery.md) | A refused recovery had recovered the directory, and did not say so. | mended | None. |
| [fleet-14, driver-2](bugs/driver/driver-2-restarts-on-old-reports.md) | A driver restarted a second replica on old reports. | mended | Hosts that take over 2 s to report halt a rollout. A new field in reports and orders. |
| [fleet-8](bugs/fleet/fleet-8-commit-on-a-broken-group.md) | `commit` closed the way back while the new release had stopped a group. | mended | A commit needs every voter fit. |
| [driver-5](bugs/driver/driver-5-the-last-line-of-back.md) | `rollout back` named one start for all hosts, though some had another. | mended | None. |
| [driver-6](bugs/driver/driver-6-a-copy-without-a-processor.md) | A migration did not end while clients kept the host's processors full. | partly mended | The switching host's replicas lag for up to 12 s, and then catch up. |
| [driver-10](bugs/driver/driver-10-back-from-a-crash-loop.md) | A release that kept crashing its hosts could not be left. | mended | Their peers go back with less to spare. |
| [fleet-12](bugs/fleet/fleet-12-unknown-keys.md) | Unknown keys in the cluster file were ignored. | mended | A spare key is refused. |
| [fleet-18](bugs/fleet/fleet-18-a-restore-with-later-hosts.md) | A fleet could not be restored once a later host held its directory. | mended | The operator's cluster file must list every host. |
| [fleet-20](bugs/fleet/fleet-20-a-recovery-that-is-cut-off.md) | A recovery that was cut off left one voter, and its repeat did not say so. | mended | None. |
| [app-8](bugs/app/app-8-a-restore-onto-a-mount-point.md) | The documented restore failed on a mount point, and left a linked volume. | mended | None. |
| [fleet-17](bugs/fleet/fleet-17-local-add.md) | `local add` started a host that never joined, once all founders were retired. | mended | None. |
| [fleet-16](bugs/fleet/fleet-16-accept-while-cut-off.md) | `Host.Accept` returned nil on a host that was cut off. | mended | A new error, `ErrUnconfirmed`. |
| [fleet-13](bugs/fleet/fleet-13-a-forgotten-replica.md) | A replica that its group had left stayed for ever. | mended | A new method, `Group.AskIfRemoved`. |
| [driver-3](bugs/driver/driver-3-step-one-stops-a-group.md) | Step 1 of the runbook for a missing volume could stop a group. | mended | None. |
| [fleet-11](bugs/fleet/fleet-11-nobody-is-paged.md) | Nobody was paged when all of a group's hosts were down. | mended | Any three hosts that stay down page. |
| [fleet-5](bugs/fleet/fleet-5-a-repair-fills-a-host.md) | A repair filled a host's disk. | mended | A repair needs room to spare. New fields in reports. |
| [fleet-24](bugs/fleet/fleet-24-recovery-of-a-joint-membership.md) | A group that lost its majority in a joint change could not be recovered. | mended | Two fields in a report. |
| [fleet-25](bugs/fleet/fleet-25-two-recoveries-of-the-directory.md) | A host that missed two recoveries of the directory never took it again. | mended | None. |
| [fleet-27](bugs/fleet/fleet-27-a-sole-voters-recovery.md) | The recovery of a group of one voter could not be finished. | mended | None. |
| [fleet-26](bugs/fleet/fleet-26-a-leader-without-a-directory.md) | A host without a directory led groups, and refused their clients. | mended | None. |
| [core-65](bugs/core/core-65-a-proposer-that-reboots.md) | After a reboot of the first founder alone, a repeated `Create` was refused. | in part | A refusal can come later. |
| [driver-30](bugs/driver/driver-30-a-pidfile-on-a-full-disk.md) | A host could not start if its pidfile's disk was full. | mended | None. |
| [fleet-10](bugs/fleet/fleet-10-full-disks-block-the-claim.md) | Full disks blocked the command that would relieve them. | mended | None. |
| [fleet-4](bugs/fleet/fleet-4-a-move-that-gets-nowhere.md) | A move onto a host that never caught up waited for ever, and could not be paused. | mended | None. |
| [fleet-9](bugs/fleet/fleet-9-a-vote-too-early.md) | Before the commit, a repair could cost a group its majority. | mended | A new host votes later. A repair that is killed can leave two voters until it is run again. |
| [fleet-6](bugs/fleet/fleet-6-waits-without-end.md) | `host accept`, `init` and other commands waited for ever, in silence. | mended | Work that shows no progress for five minutes needs a longer `--patience`. |
| [fleet-19](bugs/fleet/fleet-19-a-rollout-beside-a-hung-mirror.md) | A rollout waited for ever for a mirror that stood still. | mended | As for fleet-6. |
| [init again](limits/impossible-init-again.md) | `init` founded a second cluster while every volume was missing. | in part | A file beside the cluster file, which must be deleted to begin again. |
| [library-11](bugs/library/library-11-settings-that-cannot-work.md) | `Start` took settings that cannot work. | mended | None. |
| [service-13](bugs/service/service-13-a-key-for-scrapers.md) | The certificate that was advised for scrapers could write to any group. | mended | Metrics are open to callers without a certificate. |
| [service-11](bugs/service/service-11-certificates-end-unannounced.md) | Certificates ended with no warning, and renewal skipped later hosts. | mended | Each report reads three small files. |
| [service-30](bugs/service/service-30-certificates-for-no-time.md) | `afloat certs --valid-for 0` issued certificates that had ended. | mended | None. |
| [app-4](bugs/app/app-4-from-memory-to-disk.md) | A build that moved its state to disk closed the way back. | mended; not for backups that f88932a2 wrote | A copy of the state until the commit. A new small file in the store. |
| [library-10](bugs/library/library-10-a-mistaken-upgrade.md) | A mistaken `Upgrade` closed the way back of the next rollout. | mended | `Upgrade` must be called on the new build. |
| [library-9](bugs/library/library-9-dissolve-without-a-machine.md) | A group whose state machines had all failed could not be dissolved. | mended | None. |
| [library-8](bugs/library/library-8-hangs-outside-apply.md) | A state machine that hung outside `Apply` hung `Backup`, reads and `Close`. | mended | A query or a snapshot that stalls for long ends with an error. |
| [library-14](bugs/library/library-14-a-cycle-in-the-book.md) | One bit in a branch of the ledger's file ended the process at every start. | in part | The ledger reads each book as it opens it. |
| [library-15](bugs/library/library-15-a-sync-that-promises-nothing.md) | A `Sync` could return less than its machine was opened or restored with. | mended | Such a machine stops. |
| [library-16](bugs/library/library-16-no-events-after-a-failed-disk.md) | A failed disk stopped a host, and its events said nothing. | mended | None. |
| [library-17](bugs/library/library-17-a-backup-of-a-long-log.md) | A backup held a log of any length in memory. | mended | The end of a very long log is read twice. |
| [library-19](bugs/library/library-19-a-warning-for-every-new-replica.md) | A new ledger warned that its books were being set aside. | mended | No warning for real files without a stamp. |
| [core-30](bugs/core/core-30-entries-hold-their-frames.md) | A stuck state machine's small entries held other groups' large ones in memory. | mended | An allocation for each message. |
| [core-31](bugs/core/core-31-evicted-entries.md) | After a burst of small writes, a log kept thousands of large ones in memory. | mended | None. |
| [core-32](bugs/core/core-32-tasks-that-end-together.md) | Many writes of a session stalled their shard for seconds after a failover. | mended | None. |
| [core-33](bugs/core/core-33-a-burst-in-the-session-table.md) | A client's burst stayed in the memory of every replica. | mended | None. |
| [core-34](bugs/core/core-34-terms-without-end.md) | Each election of a group without writes cost more than the last. | mended | A snapshot every 1,024 elections. |
| [core-35](bugs/core/core-35-large-results-through-a-follower.md) | Small writes with large results timed out at a follower, and their results were gone. | mended | None. |
| [core-36](bugs/core/core-36-standing-back-for-each-other.md) | Two voters that distrusted their leader stood back for each other for a whole timeout. | mended | None. |
| [core-61](bugs/core/core-61-dissolved-groups-stay-in-memory.md) | Each dissolved group leaves about a kilobyte in memory. | mended |  |
| [check-9](bugs/check/check-9-deletes-on-disks-that-are-kept-full.md) | Deletes hung while another program kept a quorum's disks full. | mended; once the reserve is used up they are refused, but for large ones in flight | More syncs of the reserve while a disk is full. |
| [check-10](bugs/check/check-10-a-start-uses-up-the-reserve.md) | A start lost its whole reserve to a program that kept the disk full, and the host stayed down. | mended, unless that wins a thousand races | More syncs in a start on a full disk. |
| [check-11](bugs/check/check-11-a-dead-host-is-not-retired.md) | `repair --dead` succeeded without retiring the host. | mended | A new field in the plan. |
| [storage-7](bugs/storage/storage-7-the-way-back-past-damage.md) | Damage in the new backend closed the way back to sound flat files. | mended | One rare start is refused. |
| [storage-9, -10, -11, check-3](bugs/storage/storage-9-a-switch-reads-again.md) | A switch went through to a copy that had rotted since it was verified. | mended | Going back takes as long as reading the log. |
| [storage-12](bugs/storage/storage-12-an-undo-in-pieces.md) | A stale take-up could not be undone if flat lacked over 1 GiB of one log. | mended | A long log is read twice. |
| [driver-4](bugs/driver/driver-4-the-store-names-its-runtime-folder.md) | Under the shipped unit, the runbook's offline rollback refused a complete mirror. | mended | One more small file in the store. |
| [driver-20](bugs/driver/driver-20-the-authority-ends.md) | Renewal did not help when it was the authority that ended. | mended | The authority's key lives longer. |
| [storage-13](bugs/storage/storage-13-back-after-a-power-loss.md) | After a power loss, the old program could not go back. | in part; status says when there is no witness | Until the commit, a write takes three syncs: half the throughput of a few clients. |
| [storage-32](bugs/storage/storage-32-a-second-migration-had-no-witness.md) | The second migration of an idle store had no witness. | mended |  |
| [storage-33](bugs/storage/storage-33-notes-that-stayed-open.md) | Two files stayed open on the volume of a backend that was dropped. | mended |  |
| [storage-34](bugs/storage/storage-34-the-backend-for-new-stores.md) | The cluster file's backend for new stores cost old stores their witness. | mended |  |
| [driver-21](bugs/driver/driver-21-six-hundred-hosts.md) | Each host watched every host of its fleet, and kept connections that it had no use for. | mended | Each poll of the directory dials anew. |
| [driver-22](bugs/driver/driver-22-a-checksum-among-snapshots.md) | `group checksum` missed again and again while replicas took snapshots. | mended | A checksum can waste one snapshot on each replica. |
| [driver-23](bugs/driver/driver-23-a-switch-that-starves.md) | A switch whose last step outlasted its hold never ended. | mended | Where short holds fail, one may last for 1.6 s. |
| [driver-24](bugs/driver/driver-24-a-way-back-left-behind.md) | A way back that was detached on a full host fell behind for good. | mended, unless the state is large | More snapshots while it is far behind. |
| [driver-29](bugs/driver/driver-29-a-stall-taken-for-silence.md) | A client whose own request stalled took a live driver for dead. | mended | None, unless the directory is slow. |
| [driver-31](bugs/driver/driver-31-the-way-back-was-forgotten.md) | After `rollout back` on a full disk, a restart brought the new release back. | mended | None. |
| [driver-32](bugs/driver/driver-32-back-after-an-upgrade-by-hand.md) | The driver could not take back a fleet that was upgraded by hand. | mended | None. |
| [driver-33](bugs/driver/driver-33-a-program-that-is-gone.md) | Status calls the way back open though the old program is gone. | mended |  |
| [core-7](bugs/core/core-7-pin-without-a-seat.md) | A level rose on the pin of a store that had no seat. | mended | A raise waits for rebooted voters to be proven. |
| [app-6](bugs/app/app-6-undo-after-reboots.md) | After reboots, undoing stale take-ups left groups without a leader. | mended | See core-5. |
| [library-7](bugs/library/library-7-last-survivor.md) | The last survivor of a group with state on disk could not be backed up. | mended | None. |
| [service-15](bugs/service/service-15-closed-tls-connections.md) | Closed TLS connections use up go-redis's attempts. | replaced by [the door](design/door.md) | |
| [service-24](bugs/service/service-24-redirects-to-a-dead-host.md) | A host of another cell redirected stock clients to a dead host. | mended | Such a redirect waits up to 300 ms. |
| [service-31](bugs/service/service-31-bulk-loads.md) | Since service-21, a bulk load was refused and a stream was held to its end. | replaced by [the door](design/door.md) | None. |
| [service-20](bugs/service/service-20-slow-greetings.md) | A stop closed connections that were still getting in, and redis-py got an error. | mended | A stranger can make a stop take 8 s. |
| [core-63](bugs/core/core-63-an-acceptance-lost-in-a-refill.md) | A new disk loses its acceptance if its host restarts before it has caught up. | mended, but for a reboot |  |
| [library-22](bugs/library/library-22-files-of-a-dissolved-group.md) | A kill just after `Dissolve` leaves the machine's files for good. | mended |  |
| [service-39](bugs/service/service-39-redirects-to-ipv6.md) | redis-cli could not follow a redirect to an IPv6 address. | mended | An untagged `MOVED` has no brackets. |
| [flakes-1](bugs/flakes/flakes-1-files-deleted-before-the-replica.md) | A state machine's files were deleted though its replica's deletion was not stored. | mended | None. |

What a fresh review tried, and found sound: [the engine](testing/hunt-in-the-engine.md). Why [a silent leader](design/a-silent-leader-in-a-young-cluster.md) can cost more than the README said.

Tests that failed now and then: [flakes-2](bugs/flakes/flakes-2-loss-needs-both-lanes.md), [flakes-3](bugs/flakes/flakes-3-operator-vouched-too-early.md), [flakes-4](bugs/flakes/flakes-4-recovery-test-raced-an-election.md), [flakes-6](bugs/flakes/flakes-6-linters-lock.md), [flakes-7](bugs/flakes/flakes-7-meter-slower-than-it-said.md), [flakes-8](bugs/flakes/flakes-8-captured-by-another-test.md), [flakes-9](bugs/flakes/flakes-9-full-follower-test.md), [flakes-10](bugs/flakes/flakes-10-tiny-chunks-on-a-slow-disk.md), [flakes-11](bugs/flakes/flakes-11-black-hole-missed-a-connection.md), [flakes-12](bugs/flakes/flakes-12-late-report-of-a-failed-copy.md), [flakes-13](bugs/flakes/flakes-13-powercut-shares-its-mounts.md), [flakes-14](bugs/flakes/flakes-14-a-scout-ahead-of-the-write.md), [flakes-15](bugs/flakes/flakes-15-keepalives-for-heartbeats.md), [flakes-20](bugs/flakes/flakes-20-a-flush-behind-the-filling.md), [flakes-16](bugs/flakes/flakes-16-damage-on-a-former-leader.md), [flakes-40](bugs/flakes/flakes-40-a-file-that-pebble-had-deleted.md), [flakes-41](bugs/flakes/flakes-41-too-many-fleets-for-the-detector.md), [flakes-50](bugs/flakes/flakes-50-a-reserve-copied-in-memory.md), [flakes-51](bugs/flakes/flakes-51-tests-that-starved-each-other.md), [core-12](bugs/core/core-12-files-of-a-group-in-memory.md).

What was held to have no fix, and how much of that stood: [an operator's wrong word](limits/impossible-an-operators-wrong-word.md), [damage while down](limits/impossible-damage-while-down.md), [detached mirror](limits/impossible-detached-mirror.md), [init again](limits/impossible-init-again.md), [most disks lost](limits/impossible-most-disks-lost.md), [reboot with none to spare](limits/impossible-reboot-with-none-to-spare.md), [recovery beside a majority](limits/impossible-recovery-beside-a-majority.md), [resend without an id](limits/impossible-resend-without-an-id.md), [restored memory](limits/impossible-restored-memory.md), [stalled command](limits/impossible-stalled-command.md), [stock clients](limits/impossible-stock-clients.md), [what a host cannot know](design/what-a-host-cannot-know.md).

## Since 93481c62

By area. Each file says what is left of its bug. Beside them: [resends](design/resends.md), [notes of peers](design/notes-of-peers.md), [the anchor](design/anchor.md), [distance](design/distance-and-deadlines.md), [disks that stall by turns](design/disks-that-stall-by-turns.md), [hangs that were left](limits/hangs-that-were-left.md), [the limits of stock clients](limits/impossible-for-stock-clients.md), [three sightings](testing/three-sightings-traced.md), [the work that was set aside](design/work-that-was-set-aside.md), [where the documents promised less](testing/where-93481c62-promised-less.md),
and the checks that changed: [core](testing/changed-checks-bugs-core.md), [counts](testing/changed-checks-bugs-counts.md), [quorum](testing/changed-checks-bugs-quorum.md), [door](testing/changed-checks-bugs-door.md), [fulldisk](testing/changed-checks-bugs-fulldisk.md), [engine](testing/changed-checks-bugs-engine.md), [leaders](testing/changed-checks-bugs-leaders.md), [operator](testing/changed-checks-bugs-operator.md), [overload](testing/changed-checks-bugs-overload.md), [ground](testing/changed-checks-bugs-ground.md), [recovery](testing/changed-checks-bugs-recovery.md), [rollout](testing/changed-checks-bugs-rollout.md), [storage](testing/changed-checks-bugs-storage.md), with second readings of [the first fixes](testing/second-reading-since-93481c62.md), [the engine and store](testing/second-reading-engine-and-store.md), [the doors](testing/second-reading-doors.md), and [later changes](testing/second-reading-late-changes.md).

| bug | what happened |
|---|---|
| [core-66](bugs/core/core-66-a-change-just-after-an-election.md) | Just after an election, a change left the group to voters that had no state. |
| [core-67](bugs/core/core-67-leads-from-unreleased-work.md) | Two failures of the unreleased work are not bugs of 93481c62. |
| [core-68](bugs/core/core-68-a-reboot-with-none-to-spare.md) | With one replica down, another's reboot stopped writes. |
| [core-69](bugs/core/core-69-a-second-create.md) | A second `Create` on empty disks founded a second history. |
| [core-70](bugs/core/core-70-elections-that-feed-themselves.md) | With tens of thousands of groups, a restart began elections that did not end. |
| [core-71](bugs/core/core-71-two-holes-in-the-anchor.md) | An anchor could share a volume with the data, and status called a way back open that it barred. |
| [core-100](bugs/core/core-100-late-news-of-a-healed-disk.md) | Late news of an old disk made a healed replica stale. |
| [core-101](bugs/core/core-101-leftovers-pass-for-another-history.md) | Leftovers of a founding were reported as another history. |
| [core-102](bugs/core/core-102-a-copy-shares-the-tallies.md) | A copy beside its original could stop that as restored memory. |
| [core-103](bugs/core/core-103-a-second-history-never-catches-up.md) | Old disks that had gone on by themselves never caught up, and said nothing. |
| [core-130](bugs/core/core-130-old-disks-asked-nobody.md) | Old disks did not ask the hosts that knew better, and sound voters deleted their replicas. |
| [core-140](bugs/core/core-140-removed-by-a-second-history.md) | A voter deleted the last copies of writes on the word of old disks. |
| [core-141](bugs/core/core-141-old-disks-outran-their-answers.md) | Old disks elected a leader if the hosts that knew better were slow or late. |
| [core-150](bugs/core/core-150-an-unaccepted-store-answered.md) | Hosts without their volumes answered for those, and old disks served. |
| [core-151](bugs/core/core-151-a-create-on-new-disks-only.md) | A second `Create` founded a second history once every host had a new disk. |
| [core-152](bugs/core/core-152-a-vouching-beside-a-silent-witness.md) | A vouching gave up the newer log that a silent host had shown. |
| [core-153](bugs/core/core-153-a-replica-without-room-blocked-the-commit.md) | A removed replica that could not be set aside blocked the commit. |
| [core-154](bugs/core/core-154-a-vote-that-was-not-needed.md) | Late news made a replica stale whose vote no leader had needed. It is open. |
| [fleet-118](bugs/fleet/fleet-118-ready-while-catching-up.md) | After a freeze, `/readyz` said 200 while the host was catching up. |
| [fleet-119](bugs/fleet/fleet-119-a-repair-prefers-an-emptier-zone.md) | A repair left the replica that a cut-off recovery had meant to refill. It is open. |
| [flakes-95](bugs/flakes/flakes-95-three-wide-allowances.md) | Three allowances of the simulator were wider than needed. |
| [flakes-92](bugs/flakes/flakes-92-a-switch-overtook-a-planted-fault.md) | A switch overtook a fault that a test had planted for the mirror. |
| [flakes-90](bugs/flakes/flakes-90-two-seeds-of-a-sweep.md) | Three seeds failed checks of the simulator, and no promise. |
| [flakes-91](bugs/flakes/flakes-91-budgets-outbid-each-other.md) | Budgets on one disk took each other's harm for noise, and stalled their logs. |
| [flakes-120](bugs/flakes/flakes-120-a-command-that-was-never-sent.md) | A test blamed the door for a command that node-redis had never sent. |
| [flakes-121](bugs/flakes/flakes-121-fleets-on-overloaded-cores.md) | Four tests of fleets fail on overloaded cores. Not changed. |
| [flakes-122](bugs/flakes/flakes-122-packets-that-no-host-sends.md) | The tests' hosts used segments of 64 KB, which the kernel held back. |
| [flakes-123](bugs/flakes/flakes-123-a-table-that-a-compaction-had-just-begun.md) | A test damaged a table that a compaction had only begun. |
| [flakes-124](bugs/flakes/flakes-124-a-mutex-stopped-the-fake-clock.md) | A wait for a mutex stopped the fake clock, so a test of a full disk hung. |
| [flakes-124](bugs/flakes/flakes-124-a-status-of-several-instants.md) | A test took a status for the view of one instant. |
| [flakes-100](bugs/flakes/flakes-100-a-log-read-too-early.md) | Three tests of the transport read the log before it was written. |
| [flakes-101](bugs/flakes/flakes-101-a-run-of-short-waits.md) | A run of short waits sent a large write to a busy host too often. |
| [flakes-102](bugs/flakes/flakes-102-a-port-that-was-given-up.md) | A test expected a refusal from a port that it had given up. |
| [driver-35](bugs/driver/driver-35-a-crashed-canary.md) | A rollout went on past a host that had crashed on the new release. |
| [driver-36](bugs/driver/driver-36-a-commit-beyond-its-plan.md) | A commit went further than its plan, without asking. |
| [driver-37](bugs/driver/driver-37-a-dry-run-that-passes-a-blocked-plan.md) | The dry run of a blocked plan succeeded. |
| [driver-38](bugs/driver/driver-38-a-restart-that-restarts-nothing.md) | `rollout restart` restarted nothing, and reported success. |
| [driver-39](bugs/driver/driver-39-balanced-with-an-empty-host.md) | `rebalance` called a fleet balanced while a new host held nothing. |
| [driver-40](bugs/driver/driver-40-replicas-that-differ-are-committed.md) | Replicas that differed were called healthy, and committed. |
| [driver-41](bugs/driver/driver-41-a-fix-ends-the-way-back.md) | Rolling a fix before the commit ended the way back after a power loss. |
| [driver-42](bugs/driver/driver-42-one-host-blocks-all-of-back.md) | One host without the old release blocked all of `rollout back`. |
| [driver-43](bugs/driver/driver-43-a-driver-with-a-stalled-terminal.md) | A driver whose output was not read held the fleet. |
| [driver-44](bugs/driver/driver-44-ready-before-caught-up.md) | `/readyz` said 200 for a host that no group could count on. |
| [driver-45](bugs/driver/driver-45-small-untruths-of-status.md) | Three small untruths of status and the console. |
| [driver-46](bugs/driver/driver-46-five-crashes-that-halted-nothing.md) | Five more ways in which a crashed host halted nothing. |
| [driver-47](bugs/driver/driver-47-quiet-faults-pass-safe-to-stop.md) | `safe-to-stop` counted on links and disks that nothing was using. |
| [driver-48](bugs/driver/driver-48-own-groups-in-a-rollout.md) | A rollout restarted several voters of an application's own group at once. |
| [driver-49](bugs/driver/driver-49-a-canary-that-holds-nothing.md) | The canary could be a host that held nothing. |
| [driver-50](bugs/driver/driver-50-a-revival-that-never-gets-past-a-deleted-file.md) | A supervisor never got past a release whose file was deleted. |
| [driver-51](bugs/driver/driver-51-files-that-were-misread.md) | A repeated key and `null` were misread in silence. |
| [driver-52](bugs/driver/driver-52-unequal-election-timeouts.md) | Status was healthy while unequal election timeouts caused elections without end. |
| [driver-53](bugs/driver/driver-53-a-repair-that-claims-too-much.md) | `repair` said that every group had its replicas, though another host had died. |
| [driver-54](bugs/driver/driver-54-a-kill-halts-the-rollout.md) | One kill or reboot halted a rollout, and the demo with it. |
| [driver-55](bugs/driver/driver-55-four-breaks-of-new-checks.md) | Four faults in the fixes of driver-33, -44 and -46. |
| [driver-56](bugs/driver/driver-56-three-more-gaps-around-crashes.md) | Three more gaps in how a rollout treats crashes. |
| [driver-57](bugs/driver/driver-57-a-crash-hangs-on-a-stalled-log.md) | A host that crashes while its log is not read never ends. |
| [driver-58](bugs/driver/driver-58-a-busy-group-blocks-the-commit.md) | A busy group blocked the commit of a healthy fleet. |
| [driver-60](bugs/driver/driver-60-ids-were-octal.md) | `--host 010` meant host 8. |
| [driver-61](bugs/driver/driver-61-a-fleet-without-groups.md) | A cluster file without `groups` founded a healthy fleet that never served. |
| [driver-62](bugs/driver/driver-62-safe-to-stop-allowed-an-outage.md) | `safe-to-stop` allowed an outage, beside a cut link or a full disk. |
| [driver-63](bugs/driver/driver-63-cut-links-held-up-the-way-back.md) | One host's cut links made `rollout back` pass over the others. |
| [driver-70](bugs/driver/driver-70-a-pause-did-not-stop-a-commit.md) | A pause succeeded while a commit went on to close the way back. |
| [driver-71](bugs/driver/driver-71-own-groups-were-not-raised.md) | A commit succeeded without raising the application's own groups. |
| [driver-72](bugs/driver/driver-72-a-commit-that-did-nothing.md) | After an earlier commit, an upgrade by hand could not be committed. |
| [driver-73](bugs/driver/driver-73-learners-were-not-compared.md) | No comparison looked at learners. |
| [driver-74](bugs/driver/driver-74-a-restart-of-a-host-that-cannot-start.md) | A host that had said it could not start again was restarted. |
| [driver-75](bugs/driver/driver-75-a-flag-closed-the-way-back.md) | `--cluster-id` closed the way back to 93481c62, which status called open. |
| [driver-76](bugs/driver/driver-76-a-rollout-forgot-a-paused-move.md) | A killed rollout made a paused move's learners the application's. |
| [driver-77](bugs/driver/driver-77-a-replacement-that-got-nothing.md) | `host replace` said that a host had taken over, and gave it nothing. |
| [driver-78](bugs/driver/driver-78-a-repair-beside-an-empty-voter.md) | `repair` succeeded beside a voter that could hold nothing. |
| [driver-79](bugs/driver/driver-79-a-backup-of-a-replica-that-differs.md) | A replica that was known to differ was backed up as sound. |
| [driver-90](bugs/driver/driver-90-a-pause-before-the-claim.md) | A pause missed a commit that had not taken its claim. |
| [driver-91](bugs/driver/driver-91-upgraded-in-part.md) | A commit succeeded though only some hosts were upgraded, and status advised none. |
| [driver-92](bugs/driver/driver-92-export-and-replace.md) | An export of a replica that differs, and a replacement that got nothing, succeeded. |
| [driver-93](bugs/driver/driver-93-a-replaced-old-program.md) | The way back was called open after the old program was replaced. |
| [driver-94](bugs/driver/driver-94-back-ignored-a-move.md) | A rollback took moved hosts to a build that cannot start at their addresses. |
| [driver-95](bugs/driver/driver-95-a-slow-checksum.md) | A commit was refused for a replica that was still working on its checksum. |
| [driver-100](bugs/driver/driver-100-a-pause-that-a-commit-outlived.md) | A commit went through after a pause had succeeded, in three more ways. |
| [driver-101](bugs/driver/driver-101-a-pause-missed-a-recovery.md) | A pause did not stop a recovery or a retirement. |
| [driver-102](bugs/driver/driver-102-what-93481c62-cannot-start-with.md) | The way back was called open though 93481c62 could not start with a host's flags or certificate. |
| [driver-103](bugs/driver/driver-103-safe-to-stop-among-old-hosts.md) | Safe-to-stop allowed an outage beside a cut link between two hosts of 93481c62. |
| [driver-110](bugs/driver/driver-110-open-where-going-back-fails.md) | Status called the way back open beside a missing volume, or a cut admin route. |
| [driver-speed-1](bugs/driver/driver-speed-1-a-starved-fork-was-called-hung.md) | On busy cores a rehearsal called a sound build hung. |
| [driver-speed-2](bugs/driver/driver-speed-2-a-pause-did-not-stop-grow.md) | A pause did not stop `grow`. |
| [driver-speed-3](bugs/driver/driver-speed-3-a-rerun-ended-an-operators-drain.md) | A resumed rollout ended an operator's drain. |
| [flakes-53](bugs/flakes/flakes-53-one-limit-for-thousands-of-round-trips.md) | One time limit for thousands of round trips. |
| [flakes-54](bugs/flakes/flakes-54-four-tests-on-busy-cores.md) | Four more tests that timed the machine. |
| [flakes-55](bugs/flakes/flakes-55-an-operator-that-never-vouched.md) | The torture's operator never vouched beside an empty host. |
| [flakes-56](bugs/flakes/flakes-56-files-that-pebble-removes-later.md) | A test looked for Pebble's removals before Pebble had made them. |
| [flakes-57](bugs/flakes/flakes-57-a-silent-host-asked-each-time.md) | A new door could ask the same silent host in each of its tries. |
| [flakes-58](bugs/flakes/flakes-58-init-waited-for-a-directory-that-only-it-could-write.md) | `init` waited for a directory that only it could write. |
| [fleet-30](bugs/fleet/fleet-30-a-rerun-undoes-later-writes.md) | The rerun of a recovery that was cut off discarded writes that the group had acknowledged since. |
| [fleet-31](bugs/fleet/fleet-31-a-silent-learner.md) | A recovery gave up a silent learner that had the newest log, and never named it. |
| [fleet-32](bugs/fleet/fleet-32-files-ahead-of-every-log.md) | A recovery passed over a state machine's files that had every write. |
| [fleet-33](bugs/fleet/fleet-33-a-survivor-without-its-files.md) | The survivor with the longest log was never refilled after it had lost its files. |
| [fleet-34](bugs/fleet/fleet-34-an-id-with-its-top-bit-set.md) | A recovery stopped the last replica of a group whose id is 2^63 or more. |
| [fleet-35](bugs/fleet/fleet-35-a-survivor-that-no-copy-places.md) | A recovery of the directory never finished if no copy placed it on the survivor. |
| [fleet-36](bugs/fleet/fleet-36-refused-for-the-directorys-leader.md) | A lost group could not be recovered "because the directory has a leader". |
| [fleet-37](bugs/fleet/fleet-37-a-tombstone-refuses-a-restore.md) | A host that a group had left refused its restore. |
| [fleet-38](bugs/fleet/fleet-38-a-converted-fleet-has-no-number-of-replicas.md) | A fleet that was converted from a6566c3 had no number of replicas. |
| [fleet-39](bugs/fleet/fleet-39-an-abandoned-recovery-of-the-directory.md) | An abandoned recovery of the directory left an uncommitted change in every host's copy. |
| [fleet-40](bugs/fleet/fleet-40-a-reboot-while-a-recovery-regrows.md) | After one reboot in a restore, status forbade the only way on. |
| [fleet-41](bugs/fleet/fleet-41-other-addresses.md) | A host cannot change its addresses, not even in a restore. |
| [fleet-42](bugs/fleet/fleet-42-recoveries-that-know-nothing-of-each-other.md) | Two recoveries that know nothing of each other are ordered by their clocks, and can tie. |
| [fleet-43](bugs/fleet/fleet-43-a-deposed-leaders-longer-log.md) | A recovery refused beside a deposed leader's longer log, and advised keeping that. |
| [fleet-44](bugs/fleet/fleet-44-two-histories-after-a-sound-restore.md) | For five seconds after a sound restore, status reported two histories. |
| [fleet-45](bugs/fleet/fleet-45-no-vouching-offered-beside-a-survivor.md) | Status offered no vouching when the lost hosts of a cut-off recovery returned after a reboot. |
| [fleet-46](bugs/fleet/fleet-46-a-record-that-is-half-told.md) | A record that the survivor had not heard could end both histories. |
| [fleet-60](bugs/fleet/fleet-60-an-empty-host-joins-the-wrong-cluster.md) | An empty host joined a rehearsal, or a rehearsal's host the live cluster. |
| [fleet-61](bugs/fleet/fleet-61-a-join-under-another-name.md) | The help's own `--join` never joined a named cluster. |
| [fleet-62](bugs/fleet/fleet-62-no-host-answers.md) | A status that ran out of time said that no host answers. |
| [fleet-63](bugs/fleet/fleet-63-a-repair-passes-over-what-a-recovery-left.md) | After a recovery that was killed as it refilled, the advised repair left two histories for good. |
| [fleet-64](bugs/fleet/fleet-64-a-group-that-no-report-shows.md) | A host was retired while a group outside the directory counted on it. |
| [fleet-65](bugs/fleet/fleet-65-a-false-record.md) | One member's key can stop any group, by a false record of a recovery. |
| [fleet-66](bugs/fleet/fleet-66-certificates-of-other-authorities.md) | Four ways in which certificate files stopped a whole fleet, with no warning. |
| [fleet-67](bugs/fleet/fleet-67-a-blocked-dry-run-of-a-recovery.md) | The dry run of a recovery that was blocked succeeded. |
| [fleet-68](bugs/fleet/fleet-68-a-backup-replaces-the-last-copy.md) | A backup that lacked one of the application's own groups replaced its last copy. |
| [fleet-69](bugs/fleet/fleet-69-a-group-added-under-a-used-number.md) | `group add` took a number that the application had used. |
| [fleet-96](bugs/fleet/fleet-96-a-backup-without-an-own-group.md) | A backup that lacked one of the application's own groups succeeded. |
| [fleet-97](bugs/fleet/fleet-97-a-retired-join-host.md) | An emptied host never got the directory if its join host was retired. |
| [fleet-98](bugs/fleet/fleet-98-a-repair-obeyed-old-copies.md) | A repair obeyed the leader that old copies of a moved group had elected. |
| [fleet-100](bugs/fleet/fleet-100-a-restored-host-obeyed-its-former-cluster.md) | A host that was restored into a new cluster took over the retirements of the former one. |
| [fleet-101](bugs/fleet/fleet-101-anchors-missed-an-earlier-store.md) | Anchors missed a disk from before its host got a new store. |
| [fleet-102](bugs/fleet/fleet-102-commands-did-not-follow-a-move.md) | Commands for one host did not follow it to its new address. |
| [fleet-103](bugs/fleet/fleet-103-a-restore-elsewhere-ended-a-host.md) | A restore at other addresses ended a host that had joined later. |
| [fleet-104](bugs/fleet/fleet-104-a-recovery-logged-announced-addresses.md) | A recovery of the directory wrote announced addresses into its log. |
| [fleet-105](bugs/fleet/fleet-105-no-rehearsal-on-loopback.md) | A fleet could not be restored on loopback. |
| [fleet-110](bugs/fleet/fleet-110-backups-after-a-group-was-given-up.md) | A host's backups stayed partial after one of the application's own groups was given up. |
| [fleet-120](bugs/fleet/fleet-120-a-dispute-blocked-its-own-rollback.md) | A group in dispute could block the rollback that ends the dispute. |
| [fleet-121](bugs/fleet/fleet-121-a-leaver-passed-for-the-applications-learner.md) | A voter on its way out passed for the application's learner. |
| [library-24](bugs/library/library-24-a-snapshot-of-nothing.md) | Group.Snapshot returned nil and took no snapshot. |
| [library-25](bugs/library/library-25-a-call-in-a-departed-machine.md) | A call was never answered if its replica left while the state machine hung. |
| [library-26](bugs/library/library-26-a-leader-without-snapshots.md) | A leader that could not write a snapshot kept leading, and an empty member was never refilled. |
| [library-27](bugs/library/library-27-files-that-would-not-open.md) | A dissolved group's files stayed for good if Open failed at that moment. |
| [library-28](bugs/library/library-28-a-second-upgrade.md) | A second Upgrade cancelled the first. |
| [library-29](bugs/library/library-29-reads-ahead-of-writes.md) | Many cheap reads stopped a group's writes, and caused an election. |
| [library-30](bugs/library/library-30-a-stopped-replica-is-not-dissolved.md) | Dissolve skips a replica that has stopped for good. |
| [library-40](bugs/library/library-40-an-open-book-goes-back.md) | One bit made an open book of the ledger go back by a batch. |
| [library-41](bugs/library/library-41-a-book-deleted-by-its-name.md) | The ledger deleted a book that it had never opened. |
| [library-60](bugs/library/library-60-addresses-for-books.md) | A host of the ledger opened no more than about 2,000 books. |
| [pauses-20](bugs/pauses/pauses-20-a-door-fed-the-overload.md) | At three times the peak, a door left most writes in doubt. |
| [pauses-21](bugs/pauses/pauses-21-compaction-used-up-the-room-for-deletes.md) | On a disk that was kept full, a compaction used up the room for deletes. |
| [pauses-40](bugs/pauses/pauses-40-a-slow-resolver.md) | Hosts never connected if a look-up and a dial took over 2 s. |
| [pauses-41](bugs/pauses/pauses-41-leadership-goes-round.md) | Hosts that all copied onto slow disks passed leadership round. |
| [pauses-42](bugs/pauses/pauses-42-a-crash-loop-keeps-leading.md) | A host in a crash loop kept becoming leader. |
| [pauses-43](bugs/pauses/pauses-43-a-data-lane-that-flaps.md) | A data lane that flaps by itself is not found (open). |
| [service-43](bugs/service/service-43-a-refused-select.md) | After a refused SELECT, a connection wrote to database 0. |
| [service-44](bugs/service/service-44-behind-a-failure.md) | Commands ran behind a failed one. |
| [service-45](bugs/service/service-45-pipelines-that-ran-twice.md) | A stock client's pipeline ran up to four times. |
| [service-46](bugs/service/service-46-a-stop-that-counts-twice.md) | A door that stopped in good order had writes count twice. |
| [service-47](bugs/service/service-47-doors-name-the-wrong-master.md) | Doors named a frozen master, different masters, or none in time. |
| [service-48](bugs/service/service-48-replaced-hosts.md) | A door never heard of replacement hosts. |
| [service-49](bugs/service/service-49-withdrawn-credentials.md) | A door went on serving a withdrawn password or authority, and stranded holders of the new one. |
| [service-50](bugs/service/service-50-large-reads.md) | Many reads of one large value stopped its group's writes. |
| [service-70](bugs/service/service-70-a-log-reader-or-a-hangup-ends-a-host.md) | A log's reader, or a hangup, ended or stalled a host. |
| [service-71](bugs/service/service-71-an-intermediate-expires-unseen.md) | An intermediate certificate expired unseen. |
| [service-72](bugs/service/service-72-a-forgotten-client.md) | A group with eight clients forgot one. |
| [service-73](bugs/service/service-73-a-break-counts-twice.md) | A write whose connection broke counted twice. |
| [service-74](bugs/service/service-74-stalls-behind-a-failure.md) | A command ran behind a failure after one stall. |
| [service-75](bugs/service/service-75-ok-while-a-group-is-down.md) | CLUSTER INFO said ok while a group was down. |
| [service-76](bugs/service/service-76-a-job-that-fills-its-link.md) | A job that filled its link had its next run refused. |
| [service-77](bugs/service/service-77-an-mset-in-doubt.md) | A door answered UNKNOWN to an MSET in a planned restart. |
| [service-78](bugs/service/service-78-values-that-outlast-a-stop.md) | A stop lost the replies that its link had not carried. |
| [service-79](bugs/service/service-79-an-expiry-counts-twice.md) | A pipeline counted twice when its client's certificate ended. |
| [service-80](bugs/service/service-80-a-doors-credentials.md) | A door showed a dead certificate, or lent its own to anyone. |
| [service-110](bugs/service/service-110-a-resend-that-is-read-differently.md) | A pipeline of redis-py counted twice after a reset that its door saw. |
| [service-111](bugs/service/service-111-a-reply-in-the-writers-hands.md) | A write counted twice if its connection closed while its reply was being written. |
| [service-112](bugs/service/service-112-behind-a-wrong-tag.md) | A command ran behind a TAG that was no number. |
| [service-113](bugs/service/service-113-successors-of-ioredis.md) | The successors of a killed ioredis were refused for 20 s. |
| [service-114](bugs/service/service-114-beside-a-frozen-door.md) | A growing pool got UNKNOWN beside a frozen door. |
| [service-115](bugs/service/service-115-a-slot-that-stays-closed.md) | A slot stayed closed however late its next use came. |
| [service-116](bugs/service/service-116-a-write-behind-many-reads.md) | A write behind many pipelines of reads was refused, or counted twice. |
| [service-117](bugs/service/service-117-notices-that-did-not-arrive.md) | Notices did not reach the door that got the resend. |
| [service-118](bugs/service/service-118-a-long-stream-of-node.md) | The end of a long pipeline of Node ran behind a failure, or twice. |
| [service-119](bugs/service/service-119-a-resend-command-by-command.md) | A pipeline of redis-py's cluster client counted twice after any reset. |
| [service-120](bugs/service/service-120-a-client-that-kept-its-old-door.md) | A client that kept failing kept its old door, and its old password. |
| [service-121](bugs/service/service-121-ioredis-picks-among-replicas.md) | After a door's restart, ioredis 5's cluster client lost its order for good. |
| [service-122](bugs/service/service-122-one-connection-for-all-groups.md) | A group without a quorum took its connection's room from healthy ones. |
| [service-123](bugs/service/service-123-a-look-for-each-write.md) | Thousands of direct connections cost a host quadratic time. |
| [service-124](bugs/service/service-124-a-doors-name-and-metrics.md) | A stranger could take a door's socket name, and read its metrics. |
| [service-125](bugs/service/service-125-pipelines-that-took-two-minutes.md) | Two pipelines of redis-py took over two minutes. |
| [service-140](bugs/service/service-140-name-constraints.md) | An authority with name constraints could not be used. |
| [service-150](bugs/service/service-150-resends-of-ioredis-that-ran.md) | A resend of ioredis counted twice if it was long and stalled, trickled in, or came late. |
| [service-151](bugs/service/service-151-a-read-behind-a-failure.md) | A read ran behind a failure after one stall. |
| [service-152](bugs/service/service-152-pipelines-of-redis-py.md) | Pipelines of redis-py counted twice after one reset. |
| [service-153](bugs/service/service-153-a-full-board.md) | A full board dropped notices, and pipelines counted twice. |
| [service-154](bugs/service/service-154-a-late-mark.md) | A marked connection went to the door. Open. |
| [service-155](bugs/service/service-155-a-reset-crashed-a-host.md) | A connection that was reset crashed a supervised host, or a new door. |
| [service-156](bugs/service/service-156-a-first-attempt-behind-its-resend.md) | After a cut, a first attempt ran behind its resend. |
| [service-157](bugs/service/service-157-a-paused-client.md) | The writes of a go-redis that was paused for 8 s counted twice. |
| [service-158](bugs/service/service-158-a-read-ahead-of-once.md) | A read that comes again sees the write with `ONCE` behind it. Open. |
| [service-159](bugs/service/service-159-redis-py-comes-back-late.md) | Writes of redis-py 7 count twice if it comes back after 20 s. Open. |
| [service-170](bugs/service/service-170-more-first-attempts-behind-their-resends.md) | Three more ways for a first attempt to run behind its resend. |
| [service-171](bugs/service/service-171-a-small-write-ahead-of-a-large-one.md) | A small write ahead of a large one let a pipeline of redis-py count twice. |
| [service-172](bugs/service/service-172-a-resend-outlasted-its-record.md) | A resend of a few counters outlasted its record. |
| [service-173](bugs/service/service-173-not-run-of-a-write-that-ran.md) | Writes that had run were called "not run". |
| [service-174](bugs/service/service-174-a-patient-go-redis.md) | A long pipeline of go-redis with raised timeouts counts twice. Open. |
| [service-175](bugs/service/service-175-resends-that-stay-open.md) | More resends that no door expects. Open. |
| [service-176](bugs/service/service-176-a-stop-after-a-reload.md) | Under TLS, a planned stop after a reload made writes count twice. |
| [service-190](bugs/service/service-190-writes-that-wait-outside-the-budget.md) | Writes that waited for other doors were in no budget of memory. |
| [storage-37](bugs/storage/storage-37-no-replica-of-the-directory.md) | Without a replica of the directory, no group could be recovered. |
| [storage-38](bugs/storage/storage-38-a-lost-manifest.md) | The loss of Pebble's manifest cost every entry in its tables. |
| [storage-40](bugs/storage/storage-40-a-switch-to-a-mirror-that-lacks-a-file.md) | A host switched to a mirror that lacked a file. |
| [storage-41](bugs/storage/storage-41-the-sound-copy-was-dropped.md) | `storage verify` passed an authority that could not be opened, and `drop` deleted the sound copy. |
| [storage-42](bugs/storage/storage-42-a-way-back-that-was-gone.md) | The scrub missed what a start needs, so status showed a way back that was gone. |
| [storage-43](bugs/storage/storage-43-a-host-without-files.md) | A host whose files were deleted went on acknowledging writes. |
| [storage-44](bugs/storage/storage-44-a-move-that-moved-nothing.md) | `storage migrate --into` succeeded and moved nothing. |
| [storage-45](bugs/storage/storage-45-losses-without-names.md) | A salvage dropped groups and logged no loss. |
| [storage-46](bugs/storage/storage-46-a-backend-in-another-folder.md) | A command on a copy deleted the running host's backend, and a mount over it went unnoticed. |
| [storage-47](bugs/storage/storage-47-shared-snapshots-at-a-switch.md) | A switch did not read the snapshots that both backends share. |
| [storage-48](bugs/storage/storage-48-a-lost-mirror-passed-for-a-slow-one.md) | After a kill, `store verify` passed a mirror that had lost a file. |
| [storage-49](bugs/storage/storage-49-a-wait-without-a-reason.md) | A stalled reader of a backup held up `storage drop`, which did not say why. |
| [storage-50](bugs/storage/storage-50-a-reboot-cleared-a-caught-machine.md) | With `--trust-disk`, a reboot made a machine proven that had been caught with restored memory. |
| [storage-51](bugs/storage/storage-51-a-lost-end-passes-for-a-torn-one.md) | After a power loss, a damaged end of the log passed for a torn write. |
| [storage-52](bugs/storage/storage-52-a-disk-without-a-size.md) | A file system that reports no size counted as full. |
| [storage-53](bugs/storage/storage-53-a-salvage-dropped-sound-entries.md) | A salvage dropped entries that could be read. |
| [storage-54](bugs/storage/storage-54-load-cost-the-way-back.md) | Load alone cost a host its way back. |
| [storage-55](bugs/storage/storage-55-commands-that-delete-the-mirror.md) | Three flaws in commands that delete the mirror. |
| [storage-56](bugs/storage/storage-56-tools-passed-a-cut-log.md) | Verify and export passed a log that had lost its end. |
| [storage-57](bugs/storage/storage-57-two-small-leftovers.md) | Notes of a dropped mirror, and a unit that forbade another disk. |
| [storage-58](bugs/storage/storage-58-a-mirror-beneath-its-volume.md) | A mirror was made afresh in what had taken its volume's place. |
| [storage-70](bugs/storage/storage-70-an-old-disk-that-a-peer-knows.md) | An old disk was believed though a peer had heard the newer one. |
| [storage-71](bugs/storage/storage-71-vouching-for-a-disk-known-to-be-old.md) | `host vouch` and `host accept` took a disk that a running host knew to be old. |
| [storage-72](bugs/storage/storage-72-notes-from-an-earlier-trial.md) | Notes from an earlier trial of the build made healed disks stale. |
| [storage-80](bugs/storage/storage-80-a-hung-way-back-stalled-its-host.md) | A way back that hung stalled its host for 5 s. |
| [storage-81](bugs/storage/storage-81-a-quota-hung-a-healthy-host.md) | A quota that was used up hung a host, which status called healthy. |
| [storage-82](bugs/storage/storage-82-the-probe-missed-other-volumes.md) | `safe-to-stop` counted on a quiet host whose anchor or log took no writes. |
| [storage-83](bugs/storage/storage-83-the-rest-of-what-a-salvage-dropped.md) | A salvage dropped the entries beside a finished snapshot, and the back of a batch of Pebble. |
| [storage-84](bugs/storage/storage-84-a-wrong-byte-in-store.md) | One wrong byte in `STORE` kept a host from starting. |
| [storage-85](bugs/storage/storage-85-a-start-ended-the-witness.md) | A start ended the witness of a way back on another disk. |
| [storage-86](bugs/storage/storage-86-a-late-volume-lost-its-backend.md) | A host on an old `STORE` deleted the real authority on a volume that came late. |
| [storage-87](bugs/storage/storage-87-a-last-batch-with-peers.md) | After a power loss, the damaged last batch of a replica with peers passed for a torn one. Each batch now takes a second sync. |
| [storage-88](bugs/storage/storage-88-a-backend-inside-another.md) | A backend was put into another's folder, and deleted with it. |
| [storage-89](bugs/storage/storage-89-no-inode-drained-the-reserve.md) | A lack of inodes used up the reserve, so that no vote could be saved. |
| [storage-90](bugs/storage/storage-90-a-short-entry-shares-a-damaged-part.md) | A salvage dropped a sound, short entry that shared a part with a damaged one. |
| [storage-91](bugs/storage/storage-91-a-restart-forgot-the-unseen-mirror.md) | A restart forgot that the mirror had not been seen, and a lost `RUNS` made a paused one look newer. |
| [storage-92](bugs/storage/storage-92-a-full-anchor-disk-refused-an-upgrade.md) | A full anchor disk refused the first start after an upgrade. |
| [storage-93](bugs/storage/storage-93-pebble-searched-for-a-turned-bit.md) | Each read of a damaged, large entry took Pebble a minute. |
| [storage-94](bugs/storage/storage-94-a-backend-stayed-behind-in-a-move.md) | A backend that was put `--into` its own store stayed behind in a move. |
| [storage-95](bugs/storage/storage-95-bolt-erases-a-log-in-one-batch.md) | Open: bolt deletes an erased log in one batch, which pauses every group. |
| [storage-96](bugs/storage/storage-96-a-compaction-holds-up-the-eviction.md) | On a full disk, a compaction of Pebble could hold up the mirror's deletion. |

## Since 0.1.0

By area. Each file says what is left of its bug, and what its fix cost. Beside them: [the testers' reports](testing/testers-of-0.1.0), and [the checks that changed](testing/second-reading-of-the-first-fixes-of-0.1.0.md).

- [adapter-1: a rejoin and a restart lost acknowledged writes](bugs/clients/adapter-1-a-rejoin-loses-writes.md)
- [adapter-2: a merging snapshot store counted commands twice](bugs/clients/adapter-2-increments-count-twice.md)
- [adapter-3: a store on the FSM's own files counted commands twice](bugs/clients/adapter-3-a-live-store-counts-twice.md)
- [adapter-4: a server that returned after a recovery could take no snapshot](bugs/clients/adapter-4-no-snapshots-after-a-recovery.md)
- [adapter-5: a Restore that the FSM rejected stopped every server for good](bugs/clients/adapter-5-a-rejected-restore.md)
- [adapter-6: a second move served the first move's state](bugs/clients/adapter-6-a-second-move.md)
- [adapter-7: an import hung after one restart](bugs/clients/adapter-7-an-import-hangs.md)
- [adapter-8: a first server began an empty cluster beside an import](bugs/clients/adapter-8-an-empty-cluster-beside-an-import.md)
- [adapter-9: a non-voter listed no servers during an import](bugs/clients/adapter-9-a-non-voter-lists-no-servers.md)
- [adapter-10: an import spread a damaged entry, or brought the old state back](bugs/clients/adapter-10-a-damaged-or-outdated-import.md)
- [adapter-11: AddVoter succeeded for a server without a vote](bugs/clients/adapter-11-addvoter-succeeds-early.md)
- [adapter-12: Recover never ended if the FSM declined a snapshot](bugs/clients/adapter-12-recover-never-ends.md)
- [adapter-13: reads hung after a change of leader](bugs/clients/adapter-13-reads-hang-after-an-election.md)
- [adapter-14: Snapshot failed without a quorum, and skipped the FSM without a new entry](bugs/clients/adapter-14-snapshot-needs-a-quorum.md)
- [adapter-15: connections broke every ten seconds](bugs/clients/adapter-15-a-left-deadline.md)
- [adapter-16: a snapshot failed although it was stored](bugs/clients/adapter-16-a-busy-snapshot-store.md)
- [adapter-17: FSM.Restore could not reach the store's reader](bugs/clients/adapter-17-the-stores-own-reader.md)
- [adapter-18: indexes and term were 0 after a shutdown](bugs/clients/adapter-18-status-after-a-shutdown.md)
- [adapter-19: a good backup could not be restored if the FSM took over an election timeout](bugs/clients/adapter-19-a-slow-restore-never-commits.md)
- [adapter-20: a failed Restore stops the leader of a new cluster whose FSM declines snapshots (open)](bugs/clients/adapter-20-no-state-to-go-back-to.md)
- [adapter-21: a server that was rolled back after an uncommitted Restore skipped commands](bugs/clients/adapter-21-a-rollback-after-a-trial.md)
- [A proxy let viewers, consumers and retired hosts read and write every key](bugs/clients/wrappers-1-roles-at-a-proxy.md)
- [An applied ONCE was answered "not run" when it was resent](bugs/clients/wrappers-2-an-applied-write-called-not-run.md)
- [The Python wrapper changed keys and values, and resent a write](bugs/clients/wrappers-3-a-command-in-one-string.md)
- [Reading from replicas broke the order of wrapped clients](bugs/clients/wrappers-4-reads-from-replicas.md)
- [A wrapped ioredis 5 hung after one broken connection](bugs/clients/wrappers-5-ioredis-hangs.md)
- [The wrapper of node-redis dropped timeouts, and the order behind an abort](bugs/clients/wrappers-6-node-redis-cancellation.md)
- [Every wrapped write failed under go-redis's full-duplex AutoPipeline](bugs/clients/wrappers-7-full-duplex.md)
- [The Go wrapper did not call a resent ONCE unknown](bugs/clients/wrappers-8-a-resend-that-cannot-connect.md)
- [A long pipeline of go-redis ended as unknown on a healthy fleet](bugs/clients/wrappers-9-a-long-pipeline.md)
- [A library that resends could write as the user no-resend](bugs/clients/wrappers-10-no-resend-with-a-library-that-resends.md)
- [fleet-archive-1: a restore gave old log to a build that had not run it](bugs/fleet/fleet-archive-1-old-log-on-a-new-build.md)
- [fleet-archive-2: an archiver wrote cuts that nothing reads](bugs/fleet/fleet-archive-2-a-free-name.md)
- [fleet-archive-3: a standby, or a refused promotion, deleted the last copy](bugs/fleet/fleet-archive-3-a-standby-lost-its-copy.md)
- [fleet-archive-4: other files were taken for the tools' own](bugs/fleet/fleet-archive-4-loose-names.md)
- [fleet-archive-5: one cut from a fast clock broke `--at`](bugs/fleet/fleet-archive-5-a-clock-that-was-ahead.md)
- [fleet-archive-6: `--inconsistent` served moved slots empty](bugs/fleet/fleet-archive-6-inconsistent-lost-slots.md)
- [fleet-archive-7: a backup of the kit was not one moment](bugs/fleet/fleet-archive-7-a-backup-was-no-moment.md)
- [fleet-archive-8: a backup or a cut left out one of the application's own groups](bugs/fleet/fleet-archive-8-an-own-group-left-out.md)
- [fleet-archive-9: the old fleet acknowledged writes after a promotion](bugs/fleet/fleet-archive-9-the-old-fleet-served-on.md)
- [fleet-archive-10: a group that had stopped or hung spoiled the archive of all](bugs/fleet/fleet-archive-10-a-stopped-group.md)
- [fleet-archive-11: a restarted archiver reported its lag from 0](bugs/fleet/fleet-archive-11-the-lag-began-again.md)
- [fleet-archive-12: a slow or stalled bucket stopped the archive, or the writes](bugs/fleet/fleet-archive-12-slow-buckets.md)
- [fleet-archive-13: a promotion fenced before it found a wrong key](bugs/fleet/fleet-archive-13-fenced-with-a-wrong-key.md)
- [fleet-archive-14: a full archive could not be pruned](bugs/fleet/fleet-archive-14-a-full-volume.md)
- [fleet-archive-15: the archiver built on a lost object](bugs/fleet/fleet-archive-15-a-lost-object.md)
- [fleet-archive-16: with a frozen host, splits left no restorable cut](bugs/fleet/fleet-archive-16-a-frozen-host-and-splits.md)
- [fleet-archive-17: a host's backup did not record that its replicas differed](bugs/fleet/fleet-archive-17-an-import-forgot-a-difference.md)
- [fleet-archive-18: a host that restarted on 0.0.6 served during a restore](bugs/fleet/fleet-archive-18-the-baseline-served-in-a-restore.md)
- [losses-4: `Init` at every start founded a second cluster on a lost disk](bugs/core/losses-4-init-at-every-start.md)
- [losses-5: the archive followed a fleet whose disks were all put back](bugs/fleet/losses-5-the-archive-followed-a-fleet-that-went-back.md)
- [losses-6: the archiver built on an object that had changed](bugs/fleet/losses-6-a-changed-object-went-unnoticed.md)
- [losses-7: while the directory had no quorum, no group's log was archived](bugs/fleet/losses-7-no-log-was-copied-without-the-directory.md)
- [losses-9: a fleet that was restored from its hosts' backups forgot a missing group](bugs/fleet/losses-9-a-restored-fleet-forgot-its-own-groups.md)
- [losses-13: stores that were all restored file by file passed for a blackout](bugs/core/losses-13-copied-stores-passed-for-a-blackout.md)
- [losses-10: a store beneath a volume that had failed to mount was accepted, or founded a cluster](bugs/core/losses-10-stores-beneath-a-missing-volume.md)
- [losses-11: amid the upgrade from 0.1.0, a backup of the kit was not one moment](bugs/fleet/losses-11-a-backup-beside-old-leaders.md)
- [losses-12: a standby found a rotten file only at its promotion](bugs/fleet/losses-12-a-standby-never-read-its-folder.md)
- [fleet-archive-19: a fenced fleet acknowledged writes](bugs/fleet/fleet-archive-19-a-fenced-host-elected-an-unfenced-one.md)
- [fleet-archive-20: a fence of 0.1.0 stopped a live fleet](bugs/fleet/fleet-archive-20-an-old-fence-stopped-a-live-fleet.md)
- [fleet-trust-1: hosts that had passed went back on probation](bugs/fleet/fleet-trust-1-passed-hosts-went-back-on-probation.md)
- [fleet-trust-2: a canary that was cut off passed uncompared](bugs/fleet/fleet-trust-2-a-cut-off-canary-passed.md)
- [fleet-trust-3: a rollback kept a faulty state in silence](bugs/fleet/fleet-trust-3-back-kept-a-faulty-state.md)
- [fleet-trust-4: a build that had been caught served again](bugs/fleet/fleet-trust-4-a-caught-build-served-again.md)
- [fleet-trust-5: a second attempt from 0.0.6 had no probation](bugs/fleet/fleet-trust-5-a-second-attempt-had-no-probation.md)
- [fleet-trust-6: new hosts and new disks stayed on probation, until groups stopped](bugs/fleet/fleet-trust-6-joiners-and-new-disks-stayed-on-probation.md)
- [fleet-trust-7: safe-to-stop, status and readiness ignored probation](bugs/fleet/fleet-trust-7-safe-to-stop-ignored-probation.md)
- [fleet-trust-8: host end-probation always panicked](bugs/fleet/fleet-trust-8-end-probation-panicked.md)
- [fleet-trust-9: an old disk's log was run by a later build, and served](bugs/fleet/fleet-trust-9-an-old-disk-ran-old-log-on-a-new-build.md)
- [fleet-trust-10: a build that came by hand, or by a restart, was never compared](bugs/fleet/fleet-trust-10-builds-outside-rollouts-were-unchecked.md)
- [fleet-trust-11: a comparison that could not decide let the rollout go on](bugs/fleet/fleet-trust-11-an-undecided-comparison-passed.md)
- [fleet-trust-12: a faulty canary stopped a sound group beside a new disk](bugs/fleet/fleet-trust-12-a-faulty-canary-stopped-a-sound-group.md)
- [fleet-trust-13: a canary's wrong replies survived, and answered retries](bugs/fleet/fleet-trust-13-a-canarys-replies-survived.md)
- [fleet-trust-14: a fix was blamed for the faulty build's states](bugs/fleet/fleet-trust-14-a-fix-was-blamed.md)
- [fleet-trust-15: from the third rollout on, a faulty canary stopped its groups](bugs/fleet/fleet-trust-15-a-third-rollout-stopped-groups.md)
- [fleet-trust-16: an old disk, or a damaged note, ended a probation](bugs/fleet/fleet-trust-16-a-stale-directory-or-a-damaged-note-ended-a-probation.md)
- [fleet-trust-17: the last old replica was restarted uncompared](bugs/fleet/fleet-trust-17-the-last-old-replica-was-not-compared.md)
- [fleet-trust-18: results that varied by chance stopped a sound group](bugs/fleet/fleet-trust-18-varying-results-stopped-a-group.md)
- [fleet-trust-19: a build that had been caught admitted itself](bugs/fleet/fleet-trust-19-a-caught-build-admitted-itself.md)
- [fleet-trust-20: a new copyset on a later build got no replicas, or admitted itself](bugs/fleet/fleet-trust-20-a-new-copyset-on-a-later-build.md)
- [fleet-trust-21: beside 0.0.6 with certificates, the second host never matched](bugs/fleet/fleet-trust-21-a-leader-of-006-refused-checksums.md)
- [fleet-trust-22: a practice rollback made a later faulty canary the reference](bugs/fleet/fleet-trust-22-a-return-outlived-its-rollout.md)
- [fleet-trust-30: only the canary remembered a caught build](bugs/fleet/fleet-trust-30-only-the-canary-remembers-a-caught-build.md)
- [fleet-answers-1: a controller of 0.0.6 stranded its hosts](bugs/fleet/fleet-answers-1-a-controller-of-006-stranded-its-hosts.md)
- [fleet-answers-2: automatic repair brought a build on trial to more groups](bugs/fleet/fleet-answers-2-a-share-for-a-build-on-trial.md)
- [fleet-answers-3: a fallback to 0.0.6 served the canary's state](bugs/fleet/fleet-answers-3-a-fallback-to-006-served-the-canarys-state.md)
- [fleet-answers-4: the replies that are kept for retries were in no checksum](bugs/fleet/fleet-answers-4-kept-replies-were-in-no-checksum.md)
- [The fix for a panic ran answered payments again, and made money](bugs/fleet/fleet-trust-b-1-a-fix-runs-answered-commands-again.md)
- [A commit went on when its rehearsal had tried nothing](bugs/fleet/fleet-trust-b-2-an-unrehearsed-commit.md)
- [A migration ran before the commit](bugs/fleet/fleet-trust-b-3-a-migration-before-the-commit.md)
- [Status called the way back open, and the rollback failed](bugs/fleet/fleet-trust-b-4-the-way-back-was-not-open.md)
- [After a handler had hung, the rollout of its fix took a host down](bugs/fleet/fleet-trust-b-5-a-stuck-handler-kept-its-host-down.md)
- [A kill for lack of memory was not counted as a crash](bugs/fleet/fleet-trust-b-6-a-kill-for-memory.md)
- [A full disk stopped every host of a kit service, and kept them from starting](bugs/kit/limits-1-a-full-disk-stops-every-host.md)
- [A returning host filled the disks of the healthy ones](bugs/kit/limits-2-a-returning-host-fills-the-others.md)
- [Open cuts held memory, and each cut held up writes](bugs/kit/limits-3-cuts-hold-memory.md)
- [Timers that fall due together hold up their group (mended in part)](bugs/kit/limits-4-timers-stop-their-group.md)
- [money-1: payments after a forced recovery were debited and never credited](bugs/kit/money-1-payments-vanish-after-a-recovery.md)
- [money-2: wrong clocks fired timers early, or stopped payments](bugs/kit/money-2-wrong-clocks-move-the-time.md)
- [money-3: a timed write got a false `ErrLevel` after a restart](bugs/kit/money-3-false-errlevel.md)
- [money-4: accepted types stored an amount as 0](bugs/kit/money-4-types-that-drop-amounts.md)
- [money-5: a retry paid twice](bugs/kit/money-5-a-retry-in-time-pays-twice.md)
- [money-6: with `recover` in a handler, a refused payment was made](bugs/kit/money-6-refused-but-paid.md)
- [money-7: "not applied" of a write that had run](bugs/kit/money-7-not-applied-of-a-write-that-ran.md)
- [money-8: a peek's index was lower than what it saw](bugs/kit/money-8-a-peeks-index-too-low.md)
- [money-9: one wrong date, or one malformed request, stopped a group for good](bugs/kit/money-9-input-that-stops-a-group.md)
- [money-10: a client's certificate did not count as a credential](bugs/kit/money-10-a-client-is-a-stranger.md)
- [money-11: no consumer could start in a full feed](bugs/kit/money-11-no-consumer-can-join-a-full-feed.md)
- [money-12: after a split, a new consumer got a key's events in the wrong order](bugs/kit/money-12-events-out-of-order.md)
- [money-13: a late write undid `Feed.Seek`](bugs/kit/money-13-a-late-write-moves-a-cursor.md)
- [money-14: clients and couriers lost track of the hosts](bugs/kit/money-14-clients-lose-the-hosts.md)
- [money-15: a cut changed, was called lost, or gave up early](bugs/kit/money-15-cuts-lost-or-changed.md)
- [money-16: large commands starved a client's small ones](bugs/kit/money-16-large-commands-starve-small-ones.md)
- [money-17: keys that had moved depended on their first group for ever](bugs/kit/money-17-moved-keys-need-their-old-group.md)
- [money-18: `init` blamed the network, and status missed slots with two groups](bugs/kit/money-18-status-lacked-the-cause.md)
- [money-19: two errors were passed on as final, though a retry would have succeeded](bugs/kit/money-19-final-errors-that-were-not.md)
- [money-20: nine faults in the first fixes of the kit](bugs/kit/money-20-faults-of-the-first-fixes.md)
- [proxy-1: a proxy collapsed under ordinary pipelines](bugs/service/proxy-1-collapse-under-pipelines.md)
- [proxy-2: a flooded proxy refused late, and took three times its budget](bugs/service/proxy-2-late-refusals-and-memory.md)
- [slow-1: a starved leader was worse than a frozen one](bugs/pauses/slow-1-a-starved-leader.md)
- [slow-2: one stuck end of a stream starved every other refill](bugs/library/slow-2-refills-that-starve.md)
- [slow-3: a flood took the memory of other requests](bugs/library/slow-3-a-flood-took-all-memory.md)
- [slow-4: slow queries timed out unless somebody wrote](bugs/library/slow-4-slow-queries-timed-out.md)
- [slow-5: every shard of every leader added its large write to one queue](bugs/pauses/slow-5-a-large-write-from-every-shard.md)
- [slow-6: large writes outran a migration's copy for ever](bugs/storage/slow-6-writes-outran-the-copy.md)
- [slow-7: a leader whose query hung kept leading](bugs/pauses/slow-7-a-hung-query-kept-its-leader.md)
- [storage-97: a file that could not be read counted as absent](bugs/storage/storage-97-an-unread-file-counted-as-absent.md)
- [storage-98: a later step ran although an earlier one had failed](bugs/storage/storage-98-a-later-step-ran-after-a-failure.md)
- [storage-99: a damaged last batch was not put back from its copy](bugs/storage/storage-99-a-damaged-last-batch-was-not-put-back.md)
- [losses-1: on bolt, a damaged page of the batch before the last lost writes](bugs/storage/losses-1-bolt-went-back-only-one-commit.md)
- [losses-2: a bad sector in the last batch led to a salvage](bugs/storage/losses-2-a-bad-sector-in-the-last-batch.md)
- [losses-3: deleting a former backend took another store's files, or a volume's](bugs/storage/losses-3-a-deletion-took-others-files.md)
- [losses-8: with no free inode, a host on Pebble took no deletes, and under `--into` did not start](bugs/storage/losses-8-no-inode-for-pebble.md)
- [storage-100: two guarantees that had been traded for speed](bugs/storage/storage-100-two-trades-for-speed.md)
- [storage-101: a bad sector in a file that could be written again took the host out](bugs/storage/storage-101-bad-sectors-in-what-can-be-written-again.md)
- [storage-102: after a failed sync, an idle host on Pebble went on as healthy](bugs/storage/storage-102-an-idle-host-outlived-its-backend.md)
- [storage-103: the export of a kept backend was called partial](bugs/storage/storage-103-a-kept-export-was-called-partial.md)
- [`grow` flooded the fleet with gossip](bugs/service/large-1-grow-flooded-the-fleet.md)
- [Handshakes fed themselves after a blackout (mended in part)](bugs/core/large-2-handshakes-fed-themselves.md)
- [A commit of many groups took gigabytes](bugs/fleet/large-3-a-commit-of-many-groups-took-gigabytes.md)
- [Moves ignored memory, and the limit on replicas](bugs/fleet/large-4-moves-ignored-memory-and-the-limit.md)
- [Adding groups cost their number squared](bugs/fleet/large-5-adding-groups-cost-their-square.md)
- [Hosts that were dead long before a blackout cannot be excused](limits/impossible-to-excuse-dead-hosts.md)
