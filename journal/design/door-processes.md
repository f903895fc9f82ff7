# A door is a process that the others call

Decision: a door's process holds the client port. It peeks at each connection, and passes the Go client's to the host as descriptors. The host and the supervisor find the door by calling a Unix socket.
Holds: yes.
Code: `internal/cli/clientport`, `internal/cli/handoff`, `cmd/afloat/door.go` and `door_supervised.go`. The manual is [docs/door.md](../../docs/reference/redis.md).

## The problem

Stock clients cannot change connections safely, so their connections must outlive the host. But the main job must not pay the door's hop, and cluster files have one client address for each host.
A host of f88932a2 must also run behind a new supervisor, and a new host under an old one.

## How the Go client gets past the door

| option | verdict |
|---|---|
| A second port, which hosts announce | Not built. Every firewall and every cluster file would change. |
| A first command with a reply, such as `PING afloat-direct` | Not built. It costs a round trip at each connect, which is on the path of a failover, or a special case to skip its reply. |
| **An empty command, `*0\r\n`; under TLS, an ALPN protocol** | Chosen. f88932a2 ignores both. A test gives a stock library the mark by writing four bytes in its dialer. |

The greeting is searched for the protocol's name, and not parsed. The mark is no credential, so a false match costs nothing.
The peek closes no connection. An idle one without a password may stay for ever, so one that is silent for 10 s, or is the oldest of 1,024, goes to the door, whose lobby decides.
A door reaches its own host over a socket pair. If it went through its own port, a flood could push its connection to the door's side, and its commands would go round in a circle.

## How the processes find each other

The first plan gave the host and the door one end each of a socket pair, inherited from the supervisor. It failed on paper, at `afloat local`. There the supervisor ends with its host, and the door must stay, or killing
a host would break its clients. The next supervisor, or a host that is started by hand, must then find a door that it did not start.

So the door listens on a Unix socket named for the cluster, the host and the address. Whoever loses its line calls again. That one rule covers a crash, a handover and an adoption, and no process has to be another's parent.
On Linux the name is abstract. Like the port, it belongs to a network namespace and ends with its process, so no stale file or long path gets in the way. It has no permissions, so both ends check the other's user.

The supervisor could have held the listener, so that the port stays open while a dead door is revived. It does not. A refused connection sends the Go client elsewhere at once, and commands that wait in a backlog can run after their client has sent them again.

## A host that cannot take descriptors

The supervisor cannot tell which build it starts. So it gives every host both the door's name and a `--listen-client` on loopback, and a new host ignores the second. The door hands marked connections to the supervisor whenever no host has called.
The supervisor relays them, and a refusal on loopback closes them, which is also what should happen while any host is down. The relay therefore outlives upgrades of the door.
The loopback port is held by a socket that is bound and never listens. Picking a free port and letting go would let an outgoing connection take it, and a release on trial would fail for no fault of its own.

An old host on loopback no longer checks that it is guarded. The door makes the same check on the real address, and the supervisor starts no host until it has passed.

### It also refuses a host's certificate

With certificates and no password, f88932a2 admits only clients and operators. A canary's door would reach none of the other hosts. The first version asked the operator to copy the client's certificate to every host, and whoever missed that had an outage.
Refusing to start would have been simple, but it would also keep a host down after a crash, for the sake of stock clients. Instead the door tries its certificate on the hosts, and while one refuses it, stock clients go straight to the host.

## Which cluster a door serves

A Go client stays with the first cluster that it reaches. For a host's door that is wrong twice. In a restore drill the cluster file's addresses lead to the live fleet, so the drill's clients would write there.
And a door that outlives a fleet that is emptied and initialized again would refuse every host. So a door first asks only its own host, keeps the id in a file, and replaces itself if its host names another.

## What went wrong

- `dial` read the door's pointer, which `kv.NewDoor` had not yet returned. About one successor in twenty panicked, in a test that changes the password. The old door served on as designed, so the test only hung, and its log of the door was not printed. The rig now searches doors' logs for panics too.
- A successor had to reach the hosts before it took over. After a change of password that can be impossible, while the old door is useless too. A successor that replaces an outdated door no longer has to.
- A supervisor that handles SIGHUP gives its children the default action, so a host would lose what `nohup` gave it. Under `nohup` the supervisor therefore leaves the signal alone.
- The test of real clients hung once under TLS, after the workarounds were deleted. The processes were not at fault, as far as we can tell: 11d5a226 fixed a deadline of go-redis that never ended under TLS, and the test has passed since.

With SIGHUP every 60 ms, six clients made 14,481 short connections through 197 handovers, and each got its four replies. With the race detector it was 4,398 through 86, and no report.

The speed, beside f88932a2, is in [docs/results/door.md](../results/door.md).

## What remains is what Redis has too

The fault here hits the process that holds the connections: `afloat door` in front of three hosts, or Redis 7.0.15 with `appendfsync always`. Each client was plain, with 32 callers. These are single runs on a busy machine, and a cell gives wrong counts / errors.

| client | ten times kill -9: door | Redis | frozen for 8 s: door | Redis |
|---|---|---|---|---|
| go-redis 9.24 | 141 / 0 | 31 / 293 | 32 / 0 | 32 / 0 |
| ioredis 6.2 | 15 / 9 | 24 / 10 | 0 / 0 | 0 / 0 |
| node-redis 6.4 | 0 / 240 | 0 / 1,110 | 0 / 0 | 0 / 0 |
| redis-py 4.3 | 0 / 139 | 0 / 1,024 | 0 / 0 | 0 / 0 |
| the same, with version 8's timeout and retries | 0 / 134 | 0 / 1,026 | 5 / 27 | 0 / 32 |

The wrong counts that were sampled are writes that counted twice. An error can hide one, since its caller takes new keys. Version 4.3 raised a pipeline's timeout in spite of its retries, so the last row's difference probably depends on which callers were in a single command.
node-redis's cluster client also sent `DEL` behind a later `SET` to a real Redis cluster node, three times of three.
