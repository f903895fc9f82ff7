Decision: a rotation uses a second file, FILE.next; a withdrawn password loses its connections; viewers are a role in the certificate; orders are logged where routes are mounted.
Holds: yes.
Code: kv/password, kv/internal/front/password.go, fleet/access.go, fleet/audit.go.

# Passwords, roles and the log of orders

An operator's review changed the password with a rolling restart, and 2,843 requests failed. It also found one operator's identity, no read-only one, and no record of orders.
The options below were weighed, and only the chosen ones were built.

## Where the second password goes

| option | what speaks against it |
|---|---|
| One password on each line | f88932a2 takes the whole file for one password, so a host that went back in a rotation would refuse both. A password of two lines, as `openssl rand -base64 64` makes, would change its meaning. A comment would become a password. |
| In the directory | It needs a new command and level, puts a secret in backups, and no password could be withdrawn without the directory's quorum. |
| **FILE.next** | There are two files to read. Reading the second first makes the rename between them harmless. |

The rename withdraws the old password in one step, and f88932a2 sees a good file at all times.

## Half-written files

The beginning of a password is easy to guess, and would also withdraw the whole one. Waiting for two equal readings does not help when a full disk leaves the file short for good.
Demanding a final newline would ignore a Kubernetes secret made from a literal, and leave a leaked password in force. So text without a newline is passed over only if it is short, or begins a password in force.
A starting process cannot apply that to FILE, since f88932a2 allowed short passwords without a newline.

## Open connections

Redis keeps them, but then a leaked password works for as long as its holder stays connected. Answering NOAUTH leaves a pool with connections that fail for ever.
Closing at once, as for an expired certificate, can fall inside a pipeline, which stock clients send again in full. So an evicted connection leaves as it would at a stop.
At first it also sent TLS's closing alert, and in one run of four a pipeline of go-redis failed with EOF. By its source, that client reads waiting bytes as a push message, and one such check is never retried.
So an evicted connection ends with a bare FIN. Replies carry their own lengths, so nothing can be truncated unseen.
That was the wrong guess, or only part of the cause: one run of eight still failed, also for a single command. All of a pool's connections ended together, so four attempts could meet four closed ones.
Evictions now take turns, the connection that was used last going first.
Clients try FILE.next first, so connections made during a rotation outlast it. A door hands the password's digest to its successor with the connection.

## Roles

Giving viewers all that hosts may call would have been wrong: the kit's endpoint for hosts reads and writes data. So `HostsToo` keeps its meaning, and a route must ask for viewers.
Two GET routes had effects. `?confirmed` asks for an empty change of members, and the directory's long poll counts as a sign of life from the host that it names, which would have let a viewer put off a repair. Viewers get neither.

## The log

Logging every POST would log heartbeats, gossip and the kit's payments. Deciding by the caller's role fails without certificates, where hosts and operators look alike.
So the route and the type of the body decide. Nothing that a stranger can vary makes a denial a new line, since the log drops lines when it is flooded.
