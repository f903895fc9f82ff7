# Guards and bad input, at 23a0a9ec

Eight finds, none on the list of known bugs. Finds 1 and 2 matter most. Each script exited with 1 in three runs of three, and with 0 in three of three under `CONTROL=1`. All ran on unchanged programs, as separate processes. `shop/` and `service/` use only the public API, and the scripts build them.

## 1. A kit client's or consumer's certificate never counts as a credential

Plain use, with the certificates that docs/building/kit.md prescribes, on a healthy payments fleet:

| | `--client` or `--consumer` certificate | operator's certificate (control) |
|---|---|---|
| one command of 23 KB or more | always `ErrInvalid`: "the caller has sent too much without showing a credential" | works, tried up to 900 KB |
| 6,000 commands of 400 bytes, from 300 goroutines | 17 to 33 times slower; in 3 runs of 5, 122 to 175 of them ended as "outcome unknown" | no error |
| `payments -audit` under load | 13 of 14 fail, in each of three runs | 0 of 31 fail |
| 300 commands in a row | 308 connections | 6 connections |

**Promises:** 873 (a command can have 1 MiB), 470 (a trial balance while writes go on), 934.

**Cause:** fleet/lobby.go:26 admits a connection only for `HostsAndViewers`. Clients and consumers stay strangers, so each connection gets one answer and 32 KiB (internal/lobby/lobby.go:22). The client's batches have up to 64 KiB, so small commands fail too.

**Fix:** use `AnyCertificate` there. With that one word changed, the script passes. Then also enforce `kit.MaxCallBytes` on the host: by reading, only the client checks it.

## 2. A proxy lets viewers, consumers and retired hosts read and write every key

Start `afloat door --tls-client-ca certs/client/ca.crt`, which names the only authority that `afloat certs` makes. A metrics scraper's certificate, a consumer's and a retired host's each read a key and overwrote it. Control: a host's own client port refuses all three.

**Promises:** 170 (a viewer changes nothing and reads no data), 933 (every other port refuses viewers and consumers).

**Cause:** `verifyClient`, cmd/afloat/door.go:174, checks the chain and never the role. The manual gives no warning.

**Fix:** if the certificate has an `afloat:` name, admit only a client or operator of this cluster.

## 3. One malformed request stops a kit group for good

`POST /v1/route` with the four-byte command `22 01 01 78`, a migration that the build lacks, is committed. Every replica then stops, and stays stopped after all hosts restart. It takes a hand-made request and an operator's certificate. By reading, a host's will do, or none on a fleet without certificates. Random requests found it within 200 tries. Control: an unknown command is refused as invalid.

**Promises:** 76 and the intent of 312, although no process panics.

**Cause:** `admit`, kit/kit.go:148, checks only commands. The error of kit/kit.go:103 then arises in `Apply`.

**Fix:** check the names of migrations there too, and the names and payloads of delivered messages.

## 4. A zone such as "rack 3" halts a rollout half way

The cluster file, `init` and the dry run all accept the zone. `rollout restart --restart-command` restarts hosts 1 and 2, and halts: `host 3 did not come up on v2: "rack 3" is not safe to put in a command`. The command does not use `.Zone`. By reading, `forward` and `back` do the same, and so does "Zürich". Control: "rack-3".

**Promise:** 766.

**Cause:** fleet/command.go:142 checks the zone whether or not it is used, and only at that host's turn.

**Fix:** check only the fields that the template uses, and do so in the plan.

## 5. The audit log says `done` for refusals

`afloat switch fee --slots 100%` before the commit is refused, and the switch stays off. The log has `outcome=done`, with the order to set 16,384 slots. A failed `POST /v1/backup/group` is `done` too. Control: a refused `upgrade` is `failed`.

**Promise:** 935.

**Cause:** kit/switch.go:85 and fleet/backup_host.go:128 put the failure inside a 200 answer, which fleet/audit.go:116 does not see.

**Fix:** let those handlers record their error for the log.

Also, examples/payments/main.go:45 sets the level to `warn`, so the example logs no change at all. That is a known issue, shipped as the model to copy.

## 6. A viewer is denied three dry runs

`rollout commit`, `grow` and `group reopen` fail under `--dry-run` with a viewer's certificate. The first says "the fleet is not ready", of a fleet that is. Control: an operator's.

**Promise:** 933.

**Cause:** they call POST endpoints (fleet/checksum.go:173, route/wire.go, fleet/closures.go:66).

**Fix:** serve those reads by GET. For the commit, print the plan and say that the comparison was skipped.

## 7. `restore` takes a dated copy for the newest backup

Keep a copy of an old backup beside the others, as `backup-2026-12-31`. `backup check` and `restore --yes` then take it, and succeed, and the restored fleet has the old value. The printed name and time are the only sign. By reading, this lasts until the next backup, which gets the number 2027. Control: `kept-2026-12-31`.

**Promise:** docs/operating/backup.md, that a folder of backups stands for its newest.

**Cause:** fleet/archive/archive.go:146 reads any `backup-N-` as a serial number.

**Fix:** match the whole generated name, and warn of other names.

## 8. Typing errors in the cluster file pass

| mistake | result |
|---|---|
| `"data": ".../volume-1 "` | The store is made in a new folder beside the volume. Status is healthy. |
| `"name": "pay "` | Hosts start, and `init` fails with "the names differ". |
| "Zürich" composed and decomposed | Two zones. Status says that groups survive the loss of any zone, with two voters of three in one. |

Control: a space in a zone, or another case, is refused.

**Promise:** 950.

**Cause:** fleet/cluster.go:204 checks only zones and addresses, and fleet/zone_names.go:17 does not normalise.

**Fix:** check every text field, and normalise zones.

## Seen once, with no script

| what | promise |
|---|---|
| Without certificates, a cross-site `GET /v1/backup` is served. A POST is refused. | 71 |
| Host 3's certificate changed host 2's client address in host 1's directory, by `POST /v1/announcements`, with no audit line. | 937 |
| An 8 MB body of `{},{},...` to `/v1/directory` took a host from 89 to 540 MB before its refusal. | |
| A manifest or archive object that has grown to 1 GiB is read whole into memory before its refusal. | |
| Newlines and escapes in a zone's name reach the terminal through `afloat status`. | |
| `POST /v1/kv/moves` is missing from the manual's table. | |

## What held

| tried | result |
|---|---|
| Seven callers other than an operator, on about 85 admin paths, for both services | As documented, and denials were logged. |
| Roles on the Raft and client ports; a retired host on the admin and client ports; expiry of open connections | As documented. |
| Rollout, rehearsal, commit, backup, archive and automatic repair under TLS, with writes | No denial. Changes were audited. No key, value or password in logs, status or metrics. |
| About 39,000 odd Redis pipelines and as many Raft greetings, 6,000 odd admin orders, 12,000 route requests | No panic. Only find 3. |
| About 280 damaged backups, archives and exports | Refused, except a deleted newest cut. |
| Files' modes under umask 022, in open folders, also after kills | Private. |
| Odd names of consumers and Redis libraries | Stayed text in status, and metrics still served. |
| 54 saved forms of cluster and password files | Read rightly or refused clearly, except spaces in the name. |

## Not tried

- Whether strangers can push out kit clients' requests (promise 99). It would follow from find 1.
- By reading, hosts do not check `Command.Since`, and trust the client's level.
- Whether a failed rehearsal's text, which can quote data, reaches viewers through a halted commit.
- S3, encrypted archives, supervised proxies, the console in a browser, `go test -fuzz`, and load under faults.
