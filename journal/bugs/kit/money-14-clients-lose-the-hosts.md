# money-14: clients and couriers lost track of the hosts

**Who found it.** A tester of package route and the kit's clients.

**How it showed.**

- Hosts restarted one by one on new addresses. Payments between groups were then debited and never credited, with status healthy, and a running client reached nothing.
- Two followers were replaced while a client paid, and then the leader died. The client never found the group again.
- With only the directory down, no client could start, and a consumer heard of no new event for minutes.

**The cause.** A route kept a host's first address for good. A client read the directory only after a failure, only from a quorum, and in a way that misses the addresses that hosts announce within a version.

**The fix.** A route takes the address of the current directory. Each answer carries a checksum of the host's directory, and a client that has another reads it anew. It also asks a few hosts for their copies, which needs no quorum, and falls back on the cluster file.

**The cost.** About 20 bytes in each answer. A client that starts while the directory is down waits two seconds for it.

**The tests.** `TestAClientFollowsTheHostsToTheirNewAddresses` and `TestAClientStartsWhileTheDirectoryIsDown`.
