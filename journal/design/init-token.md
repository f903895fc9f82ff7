# `init` founds only with a token of the empty stores

**Decision.** A founding needs a hash of the random ids of the hosts' stores, which a dry run prints, or a yes at a terminal.
**Holds.** Yes. It replaces the note `FILE.founded`.
**Code.** `fleet/init_token.go`, `cmd/afloat/init.go`.

## The problem

After a reboot without volumes, hosts look new. A start script that ran `init` then founded a second, empty cluster beneath the mounts. [The note beside the cluster file](../limits/impossible-init-again.md) helped only where that file was writable and lasted.
That entry called the rest impossible. It assumed that the command is the same on both days. The command is itself something that outlives the volumes, and it can name the stores.

## Options

| token | verdict |
|---|---|
| a cluster id in the file | The script founds again under the same id. |
| a hash of each host's boot | It needs no new field. But a restart between the two steps, or before an interrupted `init` is repeated, would end it. Among 600 hosts that is likely, and scripts would learn to fetch a fresh token in a loop. |
| a random note that the agent saves | A note is not believed before the host has a cluster id. |
| **a hash of each store's id** | Chosen. The id exists already, in `STORE`, and the report now shows it. A host of f88932a2 shows none, and its boot stands in. |

The hash is cut to 80 bits, whatever the number of hosts. It guards against accidents, and is no secret.

The client checks the token at every look, and each order names the boot that was seen in that look. So a host that changes its store afterwards refuses the order, and hosts of f88932a2 need no change.
An unfinished founding needs the token too, since finishing it accepts stores. Once the directory exists nothing is accepted, so no token is needed and a wrong one is ignored: the saved command stays harmless.

`Client.Init` takes the token as an optional argument, because a call without one is meaningful: it checks a cluster that exists.

## What is left

A script that pipes the token back has no guard. Nor does one whose disks are all put back to copies from between the first start and the founding.
