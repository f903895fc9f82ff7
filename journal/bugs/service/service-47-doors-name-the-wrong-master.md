# service-47: doors named a frozen master, different masters, or none in time

**Found by** an independent test of clients and doors, on real processes.

**How it showed.** With one machine lost, every door took just over ioredis's second for `CLUSTER SLOTS`, so a new client waited 45 s. A frozen or cut-off door stayed the master. After a host was added, doors named different masters, and ioredis 4 had 903 `INCR`s run twice as it moved between them.
And with one group down, a new ioredis cluster client served no group, since it waits for `cluster_state:ok`.

**The cause.** A door dialled the others for a whole second, took a TCP accept for health, and ranked the hosts that it happened to know.

**The fix.** A door asks the others `CLUSTER REACH`, and waits 0.6 s at most (`kv/door_peers.go`). Any ranking that spreads machines moves some when a host is added. So doors post the master that they have named to a machine, beside the [notices of resends](../../design/resends.md),
and keep it unless a check has failed. A slow answer alone moves no master. Only what looks like ioredis's ready check is told `ok` while some group is down; a plain ioredis that asks first thing, from a machine with cluster clients, looks the same.

**The tests.** `kv/door_peers_test.go`.

**The cost.** A check is a TLS handshake, once a second at most for each of eight doors. Machines that keep asking do not move to a new or returning door. The first client to ask within 20 s of another may still be sent to a frozen master.
