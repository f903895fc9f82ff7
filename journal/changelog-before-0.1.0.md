# The changelog before 0.1.0

This is the whole text of `CHANGELOG.md` as it stood in commit 207c42df, which also has its links into the manual of that time. [The present changelog](../CHANGELOG.md) replaced it.

Both releases are built from this tree. Builds are named by their commits, and have versions. The last that was released is 4e5f285d, version 0.0.6.

| release | has |
|---|---|
| v1 (`bin/afloat-v1`, `afloat.V1`) | Many Raft groups a host, exactly-once writes, linearizable reads and the fleet, on dialect v1, the flat backend and level 1. |
| v2 (`bin/afloat`, `afloat.V2`) | Also dialect v2; Pebble, bbolt and live migration; protocol levels 2 (joint consensus, compressed entries) and 3 (sleeping groups, replicated time); and the reference service's levels 2 (`MSET`), 3 (batches), 4 (a reserve of results for each client) and 5 (slots that move). |

## Smaller fixes after that commit

- A group's creation goes on by itself if an initial member other than the first returns on a new disk.
- A leadership transfer no longer refuses writes because of an overload that has ended.
- A rollout does not take a slow host as its canary. A rehearsal says which hosts it waits for, and goes on without a starved host whose groups have another fork.

## Since 4e5f285d

Hosts of 4e5f285d and of this build serve together, in both releases, and roll to each other and back. Each imports the other's backups and exports.
Protocol level 3 and the reference service's level 5 take one more `rollout commit`, after which 4e5f285d cannot serve the fleet.

### Upgrading from a build before 4e5f285d

**Go through 4e5f285d.** Roll to it by [its steps](#from-93481c62-to-4e5f285d), commit, and restart the supervisors and doors on it. Then come to this build.
A running host of an earlier build is refused in the handshake, `status` names it, and every command that changes the fleet refuses.
Stored data needs no such step: a fleet that is stopped whole can start on this build, since stores and backups from ea7e7c7 on open as they are.

### Upgrading from 4e5f285d

**Before the rollout**
- **Doors refuse, with `UNSAFE`, a write that its client might send twice. So wrap the applications first, and then upgrade.**
  1. Add the wrapper's line to each program that writes with go-redis, redis-py, ioredis or node-redis, and deploy that. It works with doors of 4e5f285d, and already ends duplicates.
     Change node-redis's cluster client to its plain one, and go-redis 8 to 9. The Go client, `ONCE` and reads need nothing.
  2. If you may have missed a client, or have scripts, set `AFLOAT_UNMARKED_WRITES=allow` for the hosts, supervisors and doors. 4e5f285d ignores that. Doors then run every write as Redis would, and so count any resend twice.
  3. Roll the hosts. A door inside a host changes with it, and any other at its own upgrade. The way back is the old file and another SIGHUP.
  4. Give `redis-cli` and `redis-benchmark` `--user no-resend -a PASSWORD`. A door of 4e5f285d that has a password refuses that user, and any forgets it in a handover.
     That user gets only Redis's order, in which a pipeline goes on behind an error.
  5. When `afloat status` lists no unmarked writer, remove the variable, and restart the supervisors and doors.
- `afloat door` with a password and no TLS refuses a `--metrics` address beyond loopback, since scrapers send that password. Give it TLS or `--insecure` before its SIGHUP.
- A program that embeds `kv` refuses such writes too, unless it sets `AllowUnmarkedWrites`. Every stock client's command now has 4 s, and a new host can change the door that cluster clients use.
- **Rollouts compare replicas at each host, and stop one that differs.** If your snapshots depend on a replica's history or build, as those of `encoding/gob` or a copy of a database's file can, set `Kind.Checksum` or `Kind.SnapshotsVary`.
  **Results are compared too, whatever the kind sets.** If yours can differ in their bytes, as those encoded from a Go map do, sort them first. Replicas that differ with no reference stop their group.
  Hosts also compare at any time for a kind that sets `EqualSnapshots` or `Checksum`. Roll a build that is meant to write other snapshots or results with `--no-compare`.
- **A host on a new build is on probation until the driver has compared it.** While its leader runs 4e5f285d or v1, `Read` and `Peek` there fail with `ErrStopped`, so clients must try another host, as for any stopped replica.
- **The fleet moves replicas unasked:** off a host that has been dead for five minutes, and to one that has been empty for as long. Start spares with `--spare` or `Options.Spare`. `--repair-after 0` turns both off.
  For this, the certificates of the directory's hosts may change a group's members.
- Use this build's commands from the start. Run its `afloat status` on each copy of the cluster file: a stray space in an address or zone, or a port above 65535, is refused.
  So are two spellings of one zone, and a host without a zone among hosts that have one, also at a join.
- **A host is now in the zone that its cluster file or `--zone` names,** where 4e5f285d kept the one with which it had enrolled. If a host's log has `the directory has this host in another zone`, see that it is given the right one.

**After it**
- Restart each supervisor on this build, and load `deploy/alerts.yml` and the dashboard again. The new alert `AfloatBackupIsOld` expects a backup each day.
- Until the commit, use nothing that 4e5f285d cannot read: comments in the cluster file, a viewer's certificate, a password in `FILE.next`, or a new flag.
- A change to `--password-file` takes effect at once, and closes the old password's connections. Stage a new one in `FILE.next`.
- `afloat rebalance` spreads leaders by load, so it may have work, and ask, where numbers are even. The table of hosts in `status` has four more columns before `NOTE`.

**Applications**
- An `Events` function may run on a goroutine that is inside `Propose`, `Do`, `Read` or `Peek`.
- A leader turns at once only to its quickest quorum, so another follower's log, and `Peek` on it, can be 40 ms older than before.
- On Linux one goroutine reads all of a host's quiet connections. An `Events` function that blocks can hold up the messages of every shard for 40 ms.
- A host refuses to create groups beyond `Config.MaxReplicas`, with `ErrTooManyGroups`. That is 240,000, or 60,000 below protocol level 3.
- A program that returns leaderships by itself should call `Group.TransferUnlessSlower`, since a leader gives way to a follower that would take under half as long for a write.
- `kv.Topology.Groups` can grow while a client runs.
- Outside a fleet, `Create` fails with `ErrExists` once no known host has the store with which it took part in `Init`. Set `NeverServed` there, from your own record. In a fleet, `Create` and promotions in your own groups need most of the directory's hosts.
- Outside a fleet, a founding with `NeverServed` leaves its note with every known host that is up, so a plain `Create` is refused after the founders have lost their disks.
- A backend of your own must have `Attest`: `./backend.Backend.Attest: added`
- `fleet.Options.NewFlags`, `certs.Credential.Tolerated` and their fields in `fleet.Report` are gone. They served only the way back to 93481c62, so delete any use.

### New

**For applications**
- The kit: a state machine on disk with typed commands, idempotency keys, timers, messages between groups, feeds, routing, and backups at a consistent cut. `kit/machinetest` checks any kind, and `examples/payments` is a sharded ledger. It does hundreds of thousands of transfers a second, and keeps ids for real time whatever the clocks do.
- Routing: `route` writes exactly once to any group from any process. A fleet can hold several kinds (`group add --kind`) and read-only replicas (`group add-read-only`), and `Group.PeekAfter` reads at a minimum index.
- A kit service can read all keys at one cut, with the messages in flight, and follow a feed from there. A request's trace reaches its handlers and events.
- A kit service can migrate its stored data, and shows in status, the console, the metrics and the alerts. `afloat certs --client` and `--consumer` give its callers certificates of their own.
- Slots move between groups while they serve: `afloat grow` for the reference service and the kit, `Client.Split`, and package `move` for any sharded state machine.
- `Storage.Budget` lets a state machine pace its own bulk I/O with the store's, and `disk.Sim.PowerLossKeeping` says how much a simulated power loss keeps.
- After a forced recovery, moved slots that lack their rows, and the kit's messages, wait for `afloat group reopen`.
- `Events.Leads` says when a replica leads with a state that is trusted. Nothing leaves one that is not, until it has passed or `afloat host end-probation` is run. A group whose replicas are in dispute answers nothing until it is decided who is right.
- Replicated time, at protocol level 3: `Request.Timed`, `Command.Time`, `Group.Now` and `Kind.MinProtocol`.
- From protocol level 3 an idle group sleeps, and state on disk is streamed to a new replica without a copy in either store.
- `Kind.OpenDisk` needs no type assertions, and `Sync` may lag, with `statemachine.ErrLags`. Also `Command.Term`, `Kind.ApplyAtOnce`, `Kind.ReuseData`, `Config.PreferLeading` and `afloat.RelaxTimers`.
- The module `hashicorp` runs programs that were written for hashicorp/raft, and imports their folders of raft-boltdb or raft-wal.

**For operators**
- `afloat switch` turns a rule of a kit service on for a share of the slots, and off again. See `kit.NewSwitch`.
- `afloat rollout rehearse` tries an application's next level on forks of the live groups. A commit that raises such a level does so first, for up to 5 s, and refuses after a failure, unless it is given `--no-rehearsal`. See also `replay.Main`, `kit.NewInvariant`, `Kind.Explain` and `Group.Tail`.
- A rollout halts at a build that computes another state or other results, or that serves much worse, and `rollout back` refills what it has computed. See `rollout forward --auto-back`, `afloat group refill`, and `afloat replay` with `afloat backup --traffic`.
- Status, two metrics and an alert say whether every group survives the loss of a zone. The fleet widens groups that a repair has narrowed, and a host can change its zone.
- Rollouts get past dead hosts. One that holds nothing is left out, and follows the fleet when it returns. One that dies in a wave holds up only its own groups' hosts, until the driver has replaced its replicas.
- On Linux one thread writes and syncs a batch and its copy, and on ext4 they share one flush of the disk's cache. A backend can use that by `disk.Write.Save` and `Batch.SyncFollows`.
- **A write waits for one sync, not two,** and after the switch for one, not three. That takes store format 2, which 4e5f285d refuses. New clusters have it from the start; others get it by `rollout commit` on either release, `afloat storage upgrade` or `Storage.Upgrade`.
- A rollout halts at a build that computes another state or other results, or that serves much worse, and `rollout back` refills what it has computed. See `rollout forward --auto-back`, `afloat group refill` and `afloat replay`.
- `afloat backup` and `afloat restore` save a whole fleet while it serves, and bring it back on empty hosts of any number and at any addresses.
- `afloat archive` copies the fleet to a folder or an S3 bucket as it runs. `restore --at` brings back any recent moment, and `standby` and `promote` take over in another region. Archives and backups can be encrypted with age.
- In a store of format 2, Pebble writes a large batch once, which doubles its peak.
- `afloat status`, the console and the metrics show writes, reads, errors, connections and the hottest groups, and Prometheus discovers the hosts.
- Passwords rotate without a restart. There is a read-only role, named operators, and a log of orders.
- `make release` builds static archives, a Debian package and a container image (installing), and there is a Kubernetes recipe.
- With `afloat supervise --releases FOLDER`, a build is installed and rolled without restarting the supervisors.
- `afloat host drain --lasting` keeps a host drained through restarts.
- A host that joins learns its cluster's name, and comes up on the release that the fleet is committed to.
- Going forward without a soak, a large wave does not wait for its slowest tenth, whose peers alone wait.
- A host with thousands of groups on Pebble serves a third sooner after a restart (`backend.LogScanner`).
- A rollout forward reads a host's snapshots once, not twice (`Storage.MigrateSinceStart`), and compares up to 256 small groups of a dense host at a time.

### Fixed

- A host on a restored store does not run if it cannot record where its logs end. It could otherwise come to answer from files that a faulty canary had written.
- Batching ends within seconds of the stalls that began it, where a neighbour on the disk could keep it on for minutes. A Pebble mirror with slow flushes no longer keeps a switch from ending.
- `afloat local up` no longer waits for ever after `local down` of a cluster with fewer than three replicas. A rollout and status show why a release did not start.
- Two forced recoveries that knew nothing of each other both stop when they meet, until the operator keeps one. A clock used to choose. Nor does one order the moves of slots after a recovery.
- Two dead hosts no longer keep every rebooted group down, among 15 hosts or more at protocol level 3. A promotion then needs most of the fleet to be up, or declared dead.
- **`afloat init` commits a cluster that it founds on v2,** unless the cluster file has a `first_rollout`. To let v1 or an earlier build serve in a new cluster, add `--no-commit`. A program that calls `Client.Init` gets the same from `Client.CommitFounding`.
- Status warns of the groups that a blackout would leave waiting. After one, it says what the keepers have confirmed, and `host vouch --group` (`Host.VouchFor`) covers just the groups that wait.
- A repair no longer takes a compressed log for a small state, which could use up a host's memory.
- A rebooted host no longer dials every other: three relays ask the fleet for all.
- After a start, a group's only voter and a host under `TrustDisk` wait for five keepers, half of the known hosts or all but one, and not only for two timeouts. `host vouch` ends that wait.
- A group whose hosts were all restored from snapshots answered with old values, while status was healthy. Each host now also tells keepers outside its groups how far it has come, and so connects to a dozen more hosts.
- An erased learner no longer helps old disks to a quorum, and a vouching no longer outvotes a newer log whose host falls silent just after it. Status says how to go on in both cases.
- Two old disks of five could lose a write beside a removal that was never committed. A voter now becomes a learner before it is removed, so a removal that is cut off can leave a learner; repeat it.
- No host is stopped for a program that cannot read its arguments or files. `afloat host --check` makes that check by hand.
- A second `Create` after all founders have lost their disks is refused even if the new disks have other groups. A fleet knows of all of the application's own groups from before their first write.
- Status has every link between voters tried, and lists as unknown those that have not lately passed. The way back has a new state, `unknown`.
- `safe-to-stop` tries every connection between two hosts. Status finds idle links that lose large packets, advises no vouching beside a known old disk, and no longer warns of two histories for a backup that awaits its refill.
- A former mirror under `--into` that may have been the authority is set aside, not deleted. A forced recovery no longer costs that group, or any other, its entries in a later salvage.
- Backups and exports say which kinds an earlier build keeps in memory, so an import or a restore keeps the way back to that build. 4e5f285d shows that record in an imported store as one removed group.
- `storage backup`, `store export`, `backup`, `replay` and `certs` first delete the drafts that killed runs have left, so those no longer fill a volume.
- A leader whose processor is slow gives way, and leadership no longer goes round where whoever leads is slow.
- A door connects only to the hosts that it needs, and no longer reads from every group after its first command. With 600 hosts that made writes fail. A start in such a fleet takes far less CPU.
- Tens of thousands of groups on a host return in seconds from a restart though clients wait at all of them, and their commit compares many at once.
- With tens of thousands of groups on a host, elections are bounded, and groups with requests go first.
- A new group of two founders serves though the first entries, which only its proposer has, cannot be read.
- An election no longer waits for connections to a second machine that has run under a host's id, and has vanished.
- Status names the silent hosts that a rebooted voter waits for, also when it has seen a newer log.
- Small writes pass a flood of large ones, in the same group too, and the flood is refused at once. No group starves under overload by large writes.
- A leader with a narrow link is replaced sooner, and so is one whose time a hypervisor takes. A starved host that has lost an election is not asked back.
- Where a shard has over 1,024 busy groups, those of a lost leader no longer wait an election timeout for each other.
- A learner that keeps its group from electing after a blackout says which hosts it waits for.

## From 93481c62 to 4e5f285d

Here and below, "this build" is 4e5f285d. Hosts of 93481c62 and of this build serve together, in both releases, and roll to each other and back.
The key-value service has a new level, 4. It takes one more `rollout commit`, after which 93481c62 cannot serve the fleet.

### Upgrading from 93481c62

**Before the rollout**
- Check each host's addresses. **Those that a host is started with now replace those in the directory,** and a host that has moved cannot go back to 93481c62.
- Numbers on the command line are decimal. A host that was started with `--id 010` is host 8, so give it `--id 8`.
- Remove repeated keys from the cluster file, and `null` from a `--config` file. Both are refused.
- Copy `OOMPolicy`, `RestartSec` and `ReadWritePaths` from `deploy/afloat.service` into your unit.
- **Use this build's commands from the start,** above all `group recover`.

**After it**
- **Leave the old programs' files in place until the commit:** they are the way back. The shipped unit runs the supervisor and its door from release v1's file, so upgrade those after the commit, or from a third file.
- Restart each supervisor on this build, so that status can see its programs. If you do so before the commit, status calls the way back narrowed, since it cannot tell whether the old program's file has changed.
- Upgrade the doors, and only then change their passwords.
  - **`afloat door` with credentials for the hosts needs `--password-file`, `--tls-client-ca` or `--insecure`.** Restart it with one of them.
  - **`afloat door --metrics` asks for the credential that the door's clients need.** First give the scraper the password, by HTTP basic authentication with any user name, or a client's certificate. If that door has TLS, use https once it is upgraded.
- Only now change the election timeout. Only after the commit, move to an authority with name constraints, or use certificate files with a byte order mark.
- Begin to use `--anchor-dir` only after the commit. To go back to 93481c62, first restart the host once without it.

**Scripts and runbooks**
- **A dry run exits with status 1 if its plan is blocked.** Check scripts that run one under `set -e`.
- Run `host drain` before `host safe-to-stop`, which refuses a leader whose other voters all run 93481c62.
- `storage migrate` to a third backend asks first, so give scripts `--yes`.
- `host replace` and `Client.ReplaceHost` fail if the new host gets nothing. Retire a spare with `host remove` or `RemoveHost`.
- `/readyz` fails while a host is drained, full, stale or catching up.
- **A group grows to five or seven voters only once every voter has heard of the new ones.** Start or remove a dead voter first. After a blackout a group also asks its learners, and waits for a vouching while two other known hosts are silent or not accepted. So remove dead learners, retire dead hosts, and accept new disks.
- `host vouch` refuses while a host is silent that has shown a newer log. Start that host, or restart the one that refuses to give that log up.
- `group recover --dead` must name silent learners too, and is needed again in a rerun.
- **After you restore a snapshot of a disk, accept it with `host accept --old`** (`Host.AcceptOld`). Snapshots of most of a group's voters need `group recover`. Imported backups need nothing new.
- In a restore, give `--cluster-id` to each host that starts on an empty folder. Once it has joined, start it without that flag: 93481c62 lacks it, so `rollout back` passes over a host that has it.
- After you move by copying a store that has a backend under `--into`, start its host once before any offline rollback.
- `--into` refuses a folder below the store's own, so mount such a disk elsewhere. If you gave it such a folder, or the store's own, a copy of that store names a backend inside the original, and refuses to serve from it.

**Applications**
- **After a refused `SELECT`, a connection can neither read nor write until `SELECT 0`.** An application that names another database was using database 0. Give it that, and a prefix for its keys.
- **`rollout commit` compares every group's replicas, and refuses if they differ.** If equal states of your state machine can give different snapshots, make them equal, or set `Kind.SnapshotsVary`. If your program calls `Commit` straight after `PlanCommit`, set `Rollout.CompareLater`.
- `Group.Snapshot` needs a quorum.
- `Create` fails with `ErrInvalid` on a founder with too many groups. Raise `Config.Shards` or `ElectionTimeout`.
- A second `Create` after all founders have lost their disks fails with `ErrExists`. Set `NeverServed` if the group's writes are lost for good. The first `Create` of a cluster in which no host has its store from `Init` needs that too.
- In `Upgrade`, a part that is left 0 keeps its pending raise, so name both to withdraw one.
- With `AwaitsRecord`, as in a fleet, the survivor of your own `Group.Recover` takes no member until `group recover` has recorded it.
- `Group.RecoverAs` has a further, variadic parameter. Calls need no change, but an interface that names the method does.
- A backend of your own should implement `backend.Attester`.

### Changed
- Hosts keep how far each other's stores have come, and a host that has rebooted asks all that it knows. A store that is behind is stale at once, also with `--trust-disk`, and `host vouch` and `host accept` refuse it. The start of a sole voter, or of a trusted disk after a reboot, waits up to two election timeouts for that.
- With `--anchor-dir`, a reboot is like a restart, old disks are stale, and a machine that was restored with its memory stops. A write then takes one more sync.
- **Each batch takes a second sync** (the cost).
- No mirror is deleted before the authority has been read whole. So migrations, `storage drop`, `abort` and a commit take longer.
- After a switch, a host waits for its old backend and does not detach it under load. `storage pause` gives the speed back.
- A host can be started at other addresses, and backups restored there.
- `group recover` takes a replica that was given up, or the cached directory. `group add` refuses numbers that were used, and `init` refuses the reference service without groups.
- The commit raises the application's own groups too, and takes in an upgrade by hand. It fails while only some hosts run something newer.
- Status is unhealthy for cut links, unequal election timeouts, and replicas that are known to differ (`groups.diverged`, and the alert `AfloatReplicasDiffer`).
- A pipeline that a stock client sends again gets `UNKNOWN` at any door. Small writes of go-redis are slower for that. go-redis before 9.22 is answered within 2.4 s.
- The error to a command that came alone is 1 s late, or 25 ms for a small one of go-redis.

[The results](results/cost-of-the-fixes.md) give the cost in speed.

### Formats
93481c62 ignores or skips all of these but the last two. The formats have the bytes.
- A store has the new files `RUNS`, `PEERS`, `ORDERED`, `EPOCHS`, `DISOWNED`, `UNSEEN` and `founded/`, a backend under `--into` has `OWNER-<id>` and `SERVED-<id>`, and the runtime folder has `host-<id>.accepted`.
- In flat and Pebble, each update of a batch has a checksum, which earlier builds skip. Flat has a file `SYNCED`, and Pebble's manifest has a duplicate.
- An anchor's folder has `host-<id>-<cluster id>.store`, and hosts announce the ids of the application's own groups.
- The handshake carries notes and the election timeout, and hosts of this build send each other points.
- The `STORE` of a host with an anchor has another magic.
- From `Kind.ReserveLevel` on, which is 4 in the reference service, a group keeps the last 16 writes of each of its last 4,096 clients.

### Fixed
[The journal](bugs.md#since-93481c62) has each bug, and the known issues what is left of them.

**Lost writes**
- A `group recover` that was cut off no longer stops or discards replicas that have served since. Every run makes every check, counts learners and a state machine's own files, and says what may be lost.
- A switch, `storage verify` and the scrub check that a fresh start could open the copy. `store verify` and `store export` fail on a log that has lost its end.
- A host stops if a file that it writes is deleted, moved or mounted over. An offline command on a copy of a store leaves the original's backend alone. A host on an old `STORE` keeps the newer backend on a volume that is mounted late.
- Old disks from before a group grew elect nobody, while one voter of that time remains on a sound disk. No replica is deleted on their word: it stays, or is set aside.
- A new leader does not promote members that lack the state, or remove the last that have it. An empty live host does not join a rehearsal that dials it.
- A damaged last batch no longer passes for a torn write. `--into` refuses a folder inside a backend's, with which it was deleted.
- A salvage keeps the sound updates of a damaged batch and the entries beside a new snapshot, names the groups that it leaves out, survives the loss of Pebble's manifest, and works on bolt. A start mends any one byte of `STORE`.
- The ledger example notices an open book that has gone back, and deletes no book but the one that it has open.

**Wrong answers to clients**
- go-redis, redis-py and ioredis no longer have writes run twice at their timeout, after a break that the door has seen, or across its reload.
- No command runs behind a failure that was cut off from its pipeline, or whose keys are unknown.
- A stopping door answers every write, and waits for its replies to be read, and for its old processes. Doors keep a machine's master when hosts are added.

**False reports to operators**
- A crash on the new program or backend halts a rollout, and blocks the commit.
- A command refuses what its plan did not show. `rollout restart`, `rollout pause`, `rebalance`, `repair`, `storage migrate --into` and `Group.Snapshot` no longer succeed without their result.
- `rollout pause` also stops a recovery, a retirement, and a commit that is held up.
- `safe-to-stop` and rollouts count cut links (`Host.TryLinks`), full or dead volumes (`Storage.Probe`), used-up quotas and the application's own groups.
- Status narrows the way back for an old program that was deleted or changed, a dead supervisor, a store that is not accepted, or a host that cannot reach the directory. It names a group that two sets of voters run, and nothing moves that.
- A backup or export is partial if it lacks one of the application's own groups, or its replicas are known to differ. `storage backup` keeps the earlier file if that has a group which the host has lost, and `group remove-replica` gives such a group up.

**The way back**
- It survives load, a second rollout and a power loss.
- `rollout back` gets past a host that lacks the old release, and a driver whose output is not read. It takes no moved host to 93481c62, and stops at a program that was replaced.

**Hangs and crashes**
- Recoveries and restores finish for every group id, from backups older than a move, beside an unfinished move of the directory, and whatever a false record names. A restored host takes no retirement from its former cluster.
- A restart with tens of thousands of groups no longer begins elections without end. Many large or slow reads no longer stop a group's writes. Calls end though their state machine is in trouble.
- Hosts, doors and supervisors outlive SIGHUP, and a reader of their log that exits or stalls. Hosts connect behind a resolver that takes up to 30 s.
- Doors name no frozen or cut-off door, hear of replacement hosts, as does the Go client, and serve from over 250 ms away. A group without a quorum does not hold up the others.
- A founding outlasts a reboot of its first founder, or rot in its first entries. `Dissolve` removes stopped replicas and their files. A new disk stays accepted through a restart. `repair` counts a host's memory.

**Security**
- A changed password, or an authority that is taken out of `--tls-client-ca`, also ends the access of open connections.
- A flood of TLS greetings does not shut out other addresses, and another user cannot take a door's socket name.
- A certificate's expiry counts the intermediates that it needs. Name constraints and byte order marks work. A renewal that the party's own `ca.crt` refuses is not taken up, and no rollout restarts a host whose certificate files are unusable.

**Pauses and overload**
- Long round trips are not refused as overload, once both ends are upgraded. Under overload a door refuses a command in time, and the Go client backs off.
- A drain leaves no write in doubt. On a full disk, compaction leaves the room for deletes.
- Hosts that all copy hand leadership over less often, and one that keeps crashing waits for its groups. Hosts that copy on one shared disk no longer learn to stall each other's logs.

## From earlier builds

Take the steps for your build, those for each later one, and then [those for 93481c62](#upgrading-from-93481c62). [The journal](bugs.md) has the bugs that were fixed between them.

### Upgrading from a6566c3 or 65a2d14
Their formats on the wire and on disk differ, so their stores and hosts cannot be mixed with this build's. A host refuses such a store by name.
Export each stopped store with that build's program, import the exports with this one, and recover the groups: the steps.

- Found a cluster once, by `Host.Init` or `afloat init`, and a group by one call of `Create` on its first founder. `Host.CreateGroup` replaces `CreateAt`, and takes addresses, a level and a first state.
- A majority of each group must stay on stores that an operator has accepted (`Host.Accept`, `afloat host accept`). `ErrDiskMissing`, `ErrOutlived` and `Storage.Missing` are gone.
- `StateMachine.Apply` takes a batch and can fail, and `Query` takes a context. A state machine on disk stores a `Stamp` in place of an index, needs `Kind.SetAside`, and is told of a new level by `Kind.Sync`.
- `Group.Recover` refuses while the group could go on by itself. Groups of one or two voters wait to be vouched for after a reboot.
- Handle `ErrDiskFull` from a write, and `ErrPartialBackup` from a backup. Taking up a stale mirror needs `--allow-stale`.
- `afloat status` exits with status 1 while the fleet is unhealthy, unless it is given `--json`. A group with too few replicas is unhealthy.

### Upgrading from ea7e7c7
**Go through f88932a2.** Replace the programs with those of f88932a2, run that build's `afloat rollout restart`, and restart the supervisors. Then come to this build. A running host of ea7e7c7
cannot serve beside this build: `status` names it, and every command that changes the fleet refuses. Its stores and backups open as they are, so a fleet that is stopped can skip the step.

- **`Kind.SetAside` must succeed if there are no files,** since every new replica calls it. A `Kind.Sync` that returns less than the stamp of `Open` or `Restore` fails its state machine, and so do files below `Kind.MinLevel`.
- **If a scraper has a host's key, take it away** and use `--open-metrics`. That key can write to any group.
- After a blackout a group waits for every voter, or for `afloat host vouch`. Status gives the whole command.
- Remove unknown keys from the cluster file. `Start` refuses timeouts, shards and drivers that cannot work.
- `CreateGroup` waits for every host that it knows, unless `NewGroup.NeverServed` is set. `Upgrade` refuses a level that the calling host does not support.
- `Host.Accept` can return `ErrUnconfirmed`, and the store is then accepted all the same. `ConfirmLeadership` asks a quorum at every call.
- A backup that may lack acknowledged writes fails, and replaces no file. `--out` cannot be a pipe, a device or a link.
- Where several former authorities are kept, `store discard` and `store export --kept` need `--which`. `ExportKept` and `DiscardKept` take that name.
- A command that moves replicas fails while a group that it covers has no leader. `repair --dead` fails unless it has retired every host that it names.
- A group's term can leap by millions, so count elections by their metric. Copy `deploy/alerts.yml` again.
- A pipeline stops at every error in a slot, and an inline command with a quote is refused. The Go client of `kv` stays with the cluster that it first reached, so dial again after one is founded anew.
- The ledger example refuses ids and names that are not UTF-8.

### Upgrading from f88932a2
Hosts of f88932a2 and of this build serve together, in both releases, and roll to each other and back. Each imports the other's backups.

- **Client ports lead to doors.** Addresses and cluster files stay as they are. Restart each supervisor once on this build, a host at a time. Its door then outlives the host; until then the door is inside the host.
  After that, SIGHUP to the supervisor upgrades the door, as `ExecReload` in `deploy/afloat.service` does. SIGHUP ends a supervisor of f88932a2. Rebuild Go programs that use `kv.Client`, or they pay a hop through doors.
- With certificates and no password, copy the folder `client` into each host's certificate folder for as long as hosts of f88932a2 run or may return. They admit a door with no other certificate,
  so without the copy stock clients bypass the doors until the last such host is upgraded.
- **The head of a pipeline whose connection breaks can run,** if the pipeline seemed whole or took over 0.5 s to arrive. Its resend then gets `UNKNOWN`, but for some cases in which the head counts twice. Use `ONCE`, or turn the client's retries off.
- **`CLUSTER SLOTS` at a client port shows doors, not leaders.** Read leaders from `CLUSTER TOPOLOGY` or `afloat status`. A door answers `ERR not run` where a host said `TRYAGAIN`. `READONLY` and `CLIENT SETINFO LIB-NAME loader` are no longer needed, and do nothing.
- **A program that embeds `kv.Server` should give stock clients a `kv.Door`,** with `DoorOptions.Local` and a listener of its own. The server alone still serves cluster clients, but no longer steers them round stops and elections. `ServerOptions.Leaders` and `RedirectTime` are gone: delete them.
- **v2 has application level 3,** at which a slot's pipelined commands share a log entry. A fleet that f88932a2 has committed gets it from one more `afloat rollout commit`, once every host runs this build. **After any commit on this build, f88932a2 cannot run the stores.**
- `afloat local stop` leaves the host's door serving. Add `--door` to free the client port, as for a host of f88932a2 that you start by hand.
- **An import makes a new cluster unless you name one**, so that a rehearsed restore cannot stop the live fleet. To put hosts back into the live cluster, add `--cluster-id` with its id to `afloat store import`, or call `ImportStoreInto(id, ...)` in place of `ImportStore`. To restore every host, give each the same new id, from `afloat store new-cluster` or `ClusterID.Fork`. The steps.
  Recover a new cluster's directory with this build; f88932a2 can run it afterwards. A replica that has met a mistaken recovery now always waits for `host vouch`, unless a proven majority is left without it.
- **A fleet's survivor serves only once its recovery is on record.** Finish any `group recover` that was cut off before you upgrade, or run it again afterwards: `repair` no longer does that. The same goes for a group of one voter that ea7e7c7 recovered. Use this build's command, which works on hosts of both builds: that of f88932a2 cannot finish the directory's recovery on a host of this one.
  The command now also recovers a group that the directory does not list. On a fleet's host, use it in place of `Group.Recover`, or after that.
- A group's recoveries are totally ordered, so of two that serve side by side, the lower now stops when they meet, and is set aside if its host is added to the other. If `OtherHistory` reports such a pair, empty the wrong one's store first.
  `Host.SetRecoveries` adds to what the host knows, and no longer replaces it. `Incarnation.Recovered` takes an epoch. A directory can be restored from any backup, with no need to clear the hosts' copies.
- **`Storage.Backup(w)` is gone**, because it reported success for a store that had lost one of its groups. Call `Storage.BackupWith(w, groups)` with the groups that the host should hold, from your own record of the placement. `fleet.Client.Backup` and `afloat storage backup` are unchanged.
- If you copied the loop in docs/operating/host-backups.md, copy it again. The earlier one exited with status 0 unless the last host's backup failed.
- **`afloat init` needs a token in a script.** Run `afloat init --dry-run`, check the folders, and pass the token to `afloat init --token`. At a terminal it asks. In Go, pass the token of `Client.PlanInit` to `Client.Init`,
  which founds nothing without it. `Cluster.Founded` is gone, and `FILE.founded` can be deleted.
- **A rollout goes between programs, also two builds of one release.** List this build under a new name in the supervisors, and run `afloat rollout forward --to-release NAME`; or replace the file, and give `--to-build`.
  `back` now fails unless every host runs the build that it ran before, so keep the old file until the commit. Where a supervisor lists a program under another name than its release's, rollouts now go by that name.
  `Goal.Release` may have a build after the name, which `Goal.Program` splits off, and `Ends.Except` has the start of most hosts under the id 0. Use this build's commands for a rollout that names a build or a new name, or that starts from mixed builds.
- **A rollout whose plan is blocked no longer runs.** A host that is down used to halt `forward` when its turn came; start or replace it first, or name the others with `--hosts`. `Plan.Blockers` has only what the run would halt for.
  Other problems are in `Plan.Warnings`, and the hosts that `back` would leave out are in `Plan.PassedOver`.
- **Learners and groups that the application made are left alone.** `repair` and `rebalance` neither delete nor promote such a learner, and no host is retired while a group outside the directory has it as a member.
  Finish any move that a command of f88932a2 left unfinished with that build, or use `group add-replica` or `group remove-replica` on its learners.
- Until both run this build, a host of f88932a2 and its peer do not check each other for restored memory, and nothing keeps a second process from a store on a shared volume. Let the host's user read `/dev/vmclock0`, where there is one.
- A start salvages a damaged store that it used to refuse, which then needs `afloat host accept`. `afloat store export` writes what can be read of one, and exits with status 1. A backend of your own may set `Driver.Salvage`.
  One wrong bit is put right only if a second checksum confirms it, which f88932a2 did not write.
- Package `rawtcp` is now internal. Use package `net` in its place.
