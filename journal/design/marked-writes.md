# Marked writes: a door stops guessing at resends

## The problem

Stock Redis libraries send a write again after a break. Up to 4e5f285d a door guessed which input was a resend ([resends](resends.md)), from heads of
pipelines, notices between doors, and the habits of each library. That guard had 2,275 lines and 35 open rows, fifteen of them duplicates and six false refusals.
Slots that a failure had closed opened again after measured pauses, which a stalled link could fake.

A study ran eighteen real clients (eight library versions, plain and cluster) through a proxy. Cells are writes that counted twice, in one run.

| fault | Redis 7.0 | the guard | marks |
|---|---|---|---|
| 8 kills of the door or server | 0 | 57 | 0 |
| 8 resets of both sides | 1,047 | 0 | 0 |
| 8 resets that only the client sees | 1,061 | 1,058 | 0 |
| 8 times, first attempts arrive behind their resends | 1,055 | 1,039 | 0 |
| link down for 22 s | 106 | 68 | 0 |

No library names an instance or an attempt in anything that it sends, and a resend shares a pooled connection with other callers' equal writes. So no door can be sound alone.

## The options

| design | verdict |
|---|---|
| Wrappers add a request id to each write, and the rest is refused | True replies across a break. But a write with an id cannot share a batch: one key took 10,551 writes a second, against 322,924 with marks. And a group remembers only 4,096 clients. |
| Wrappers, and otherwise Redis's behaviour; or wrappers and the guard | Wrong by default. |
| Refuse only `INCR` | No write is idempotent: after one break each, `SET NX` applied and said nil, `DEL` deleted and said 0, and a `SET` undid a later one. |
| Tell users to turn retries off | Six cluster clients still counted 464 writes twice with their usual option. |
| **Marks, and refuse the rest** | Chosen. |

The mark is a lower-case letter in the command's name, because old doors and Redis accept it, no handover can lose it, and a write that bypasses its wrapper is refused.
Medians of five alternating runs of go-redis against the prototype, on two shared cores with stores in memory, in writes a second:

| | the guard | marks |
|---|---|---|
| one caller | 2,373 | 3,569 |
| 50 callers | 12,829 | 17,185 |
| pipelines of 100 | 59,944 | 74,742 |
| pipelines of 1,000 on one key | 354,179 | 322,924 |

For order behind a failure, "only `MULTI` promises order" withdraws a promise, and "always close the connection" lets one mistake hit every caller.
A slot now stays closed until a command says that its client has had all replies. A connection that marks nothing is ended after a second.

## What changed from the prototype, and why

- **node-redis marks its commands like the others.** The prototype admitted it by a tag in its library's name. That was a trick for one client, and it could never open a slot, so each mistake cost a connection.
- **Node's wrappers drain.** Callers that share a connection may never all have their replies, so the prototype hung up on them after a second. The wrapper now holds new commands
  until the outstanding ones are answered. My first idea was to send a refused command as `PING` here too. But a refusal is then itself a late failure, which dooms the next held command, without end. Held commands are refused at once.
- **ioredis's backlog could run behind a lost command,** on the next connection, and its cluster client could use two doors at once. An attempt now goes out only on the socket of the command ahead of it, or after that has succeeded.
- **Wrappers mark every command,** not only those that the service has. Otherwise an `HSET` at the head of a pipeline either failed to open the slots, or let the next command claim to lead.
- **The door does not believe a leading mark while it owes a reply.** A client's timeout can settle a promise early.
- **`UNSAFE` closes its slot only to writes.** The prototype refused the `GET` that any newcomer types next.
- **The user `no-resend` really goes on behind an error.** In the prototype, commands that had already queued in the failure's lane were refused, and later ones ran. Behind `UNKNOWN` or a lost quorum
  the queued ones are still refused, or a pipeline of 12,000 would wait 4 s for each.
- **go-redis does not see that a TLS connection has closed.** Its retries used to hide that. Wrapped, each pooled connection cost one `UNKNOWN` after a door's restart or a change of password (9 of 9 in the test of rotation). The wrapper now shows the socket to the pool's check.
- **Two faults that the tests found in the Go wrapper:** go-redis 9.7 leaves a pipeline's commands without any error if it cannot connect, so they read as done; and the cluster client turns answered commands into errors but keeps a later nil.
- **One time limit, 4 s, for every client.** Node's 15 s and go-redis's budget for a whole pipeline went with the table of libraries.

## What got worse

Unwrapped writers break. Doors no longer remember a machine's master, so a new host can move it. node-redis's cluster client and go-redis 8 have no wrapper.
Wrapped clients do not follow a bare `kv.Server`'s redirects. A stopping door no longer waits for a busy Node client to read its last replies, which it may then report as unknown.

The Go wrapper is a package of the main module, though a module of its own would spare users our `go.mod`. The main module's tests import it, and would then need a `replace`, which breaks `go install`.

## A second reading of the handover and the door's credentials

I tried to get a connection past a password through `Adopt` and `accepts`, to read metrics without one, and to borrow a door's credentials past `checkLending`.

- `Adopt` believed a connection that came without a digest, and assumed the first password in force. That served only doors of 93481c62, and is gone: such a connection must authenticate.
- **`--metrics` could listen beyond loopback without TLS, though it asks for the clients' password.** A door on loopback thus exposed its password to eavesdroppers, and to guesses from the network. That is now refused.
- Guesses at the metrics' port have no limit but its 64 connections. A client port limits them only by connection, so that is no weaker.
- I found nothing in `checkLending`, nor in a chain of handovers through a door without a password: the digest of the password that admitted a connection travels with it.

## The rig of promises, once

Five stages ran with seed 1, on two cores each of a machine whose load was near 200. `commands`, `library-calls` and `node-clients` passed, and `doors` could not judge its handshake between hosts.
`behind-doors-tls` had no wrong answer in 187,941, but broke promises 114 and 115: two pipelines of go-redis, of some 400 commands in one slot below level 3, outlasted its 5 s and ended as unknown.
That is the known issue of long pipelines. The guard would have refused their ends in time, which broke only 114.
