# Disks, archives and backups after the fixes, at edd46ef

In test/scripts/bugs, the scripts 2, 3, 6 and 7 of this report are `storage/9` to `storage/12`, and 1, 4 and 5 are `restore/11` to `restore/13`.

Seven finds, worst first by kind of harm. Each ran on unchanged programs, and each control passed. Causes come from reading. The scripts' numbers are the order in which they were found.
A *bad sector* gives EIO until it is written again (`baddisk.py`; needs root and FUSE). The disk scripts use one voter, so that a client sees the harm.

| script | harm | takes | showed | control | in 0.1.0 |
|---|---|---|---|---|---|
| 1 | a fenced fleet acknowledges writes | hosts that come back one by one | 4 of 5 attempts | 0 of 3 | it has no fence |
| 7 | acknowledged keys are gone | bolt, one zeroed sector | 2 of 2 | 0 of 1 | yes |
| 4 | a backup is no one moment | plain use, amid the upgrade | 3 of 3 | 0 of 1 | yes, always |
| 5 | the live fleet is stopped | a wrong `--to` | 3 of 3 | 0 of 1 | **no** |
| 2 | a needless salvage | a bad sector | 6 of 6 | 0 of 3 | yes, and it lost the write |
| 3 | the way back is called open, and is not | a bad sector | 2 of 2 | 0 of 1 | yes |
| 6 | the host stops | a bad sector | 4 of 4 | 0 of 2 | yes |

## 1. A fenced fleet acknowledges writes

`afloat fence` says "is fenced, and serves no client" while host 3 of three is down. Then host 1 stops, and host 2 goes silent, like a machine that is off. Host 3 starts, and then host 1.
Fenced host 1 elects host 3 and replicates for it. **1,917 to 15,180 writes were acknowledged, over about 13 s.** If host 2 refuses connections instead, it was 57 writes in 0.2 s, in one attempt of four.

**Promise.** backup.md: "A fenced fleet refuses every write and read, also after a restart." The known issue covers only a fleet that no fence has reached.
**Cause.** `sendFence` (fleet/fencing.go) counts on any quorum having a host that tells the others. But Raft does not wait for that gossip. The 13 s fit one long poll to the silent host (fleet/refresh.go). `promote`, `--fence-old` and the archiver use the same function.
**Fix.** A fenced host must not vote for, or acknowledge the entries of, a host that has not heard; or it must hand the order over first.

## 7. Bolt does not put back the batch before the last

The first 512 bytes of the leaf that holds that batch are zeroed, and the last batch is another group's. The copy is whole. The start salvages, and after the recovery three acknowledged keys are gone: that batch's, and two earlier ones on its page. The log names the loss. The same damage in the last batch is repaired.

**Promise** 401; damage.md: "any wrong bytes in the last two batches".
**Cause.** backend/bolt/mend.go goes back one commit only, and that commit has the same page. `passOver` needs a sound page. The earlier entries on the page have no copy, so the promise may need more than the copies on bolt.

## 4. Amid the upgrade, a backup of the kit is not one moment

With one host of 0.1.0 left, a restore had 49 first and 56 second payments. The backup exits with 0 and says nothing; backup.md has no such exception.

**Promise** 824. **Cause.** `tryMoment` returns nil on `errNoEndpoint` (fleet/backup_moment.go). **Fix.** Use the archiver's pause, which hosts of 0.1.0 have; or fail.

## 5. An old fence stops the live fleet (a regression)

Under 0.1.0 a failover was tried with `promote`, and the fleet served on. It is upgraded, and archived to a new place. An archiver that is now started on the former place fences the whole live fleet, without a question. 0.1.0's only exits. `fence --undo` is the remedy.

**Promise** 154, and the rule that "a drill must never stop the live fleet". The changelog warns of new drills, not of earlier ones.
**Cause.** `catchUp` (fleet/archive.go) takes any fence for an order. **Fix.** Mark the fences of a `promote` that has asked to stop the fleet, and only exit at others.

## 2. A bad sector in the last batch is not put back

On all three backends the start salvages, and a sole voter serves nothing until a forced recovery. No write is lost now. The same sector, zeroed, is repaired.

**Promise** 401. **Cause.** Flat's `dropsEnd` and bolt's `loadOrGoBack` act only on `ErrDamaged`, not on a lasting EIO. Pebble behaves alike.

## 3. "Way back open" with a bad sector in the mirror's `SYNCED`

Four scrubs and status see nothing. `afloat-v1 store rollback` is then refused: "neither backend can be used". `afloat storage verify` finds it, and the new program's rollback works. Seen in both formats. This is the mirror's row of storage/3.

**Promises** 20, 243. **Cause.** `checkAttested` passes over the sector only with `Mend`, which a mirror never gets, and the scrub neither reads nor rewrites the file. Since 7ae96529 format 1 does not write it for each batch either.

## 6. A bad sector in a `COPY` file stops the running host

Once that page has left the cache, the next write fails with EIO. A restart serves everything. In format 1, such a sector in `WITNESS.0` narrows the way back, and the retries in the next 15 s or so all failed (seen once, and once on 0.1.0).

**Promise** 76. **Cause.** That of storage/3: less than a page is written in place. The copier and `syncNote` do not use `disk.Overwrite`.

## What held

| what | how much |
|---|---|
| Wrong bytes inside the entries of the last two batches: three backends, bolt and Pebble also beside a mirror, after kills, stops and reboots; some with `export` or `verify` first; then started again, at random by 0.1.0 | about 550 cases |
| Damage to the last batches after a snapshot, whose predecessor was deleted | about 35 places |
| One store in format 1, killed under load and passed among this build, 0.1.0 and 0.0.6, with rollbacks by all six programs | 45 cycles |
| The mirror's last batch damaged before or after a rollback, in both formats: repaired, refused or not served, and never a wrong value | 48 cases |
| A bad sector in each file of a stopped store, in three layouts; no case was worse than on 0.1.0 | about 110 cases |
| Archives, standby folders and pruned archives of 0.1.0; archivers and hosts rolled both ways; two archivers; freezes. Each restore and promotion was held against a client's record | 16 |
| Backups of the kit amid `grow`, kills, freezes and transfers, restored and checked for one moment | 34 |
| Backups with slow disks, beside other backups, and of a fenced fleet after a blackout; a restore of that is not fenced; `--undo`; `promote` refuses an archive that is behind the standby | once each |

Two backups amid `grow` first looked wrong, because the checker read the payees, whose messages may be on their way. It now reads the payers, and 20 of 20 new backups passed.

## Leads

- Seen: a fenced host tells Redis clients "no leader with a quorum answered in time" after 4 s, and not that it is fenced.
- Seen twice, also on 0.1.0: a bad first page of a small flat log refuses every start with a bare EIO, with no salvage and no remedy.
- Seen: a bad sector in Pebble's `OPTIONS` while the host is down still costs a salvage, as do zeros there.
- Seen: with a bad sector in Pebble's log and a complete mirror, the start advises `--allow-stale` or emptying the folder. A plain `store rollback` kept every write.
- Seen: a 0.1.0 archiver that runs through a rollout makes every later cut need `--any-program`, until it renews its snapshots. The changelog says so.
- Read: `promote` from a copy of the archive fences the live fleet, and with `--yes` nothing says so beforehand.
- Read: a fenced host that is rolled back to 0.1.0 serves again.
- Not tried: failed reads of evidence that pass, power cuts, full volumes, encryption, partitions, the application's own groups, and hosts' backups of a fenced fleet.
