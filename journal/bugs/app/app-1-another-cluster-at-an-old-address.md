# app-1: the Go client was served by another cluster at an old address

**How it showed.** A host was gone, and a host of another cluster listened at its address. The client acknowledged writes that were not in its cluster, and missed saved keys.

**The cause.** Nothing on the client port named a cluster.

**The fix** (`kv/identity.go`). The client asks every new connection for `CLUSTER ID` before it sends a request, and keeps the first id that it hears. A host of another cluster counts as down.
Topologies, redirects and reconnections all use such connections, so there is one check. It holds for the connection's life, since a running host never changes its cluster.
A host that has none yet, or is still starting, answers `CLUSTERDOWN`, and is asked again on a new connection. A refused password ends a call only after the other members were tried, since the host that refused may be another cluster's.

A build that is older than the command cannot name its cluster. To refuse it would stop clients in the middle of an upgrade, or on the way back. So it must show as many groups, and most of the hosts that the client knows,
under the same ids and addresses. Another cluster passes that only if it runs such a build (or the client has met no other), and has taken over most of the addresses. Stock clients cannot be protected.

**The tests.** `TestAClientIsNotServedByAnotherClusterAtAnOldAddress` lost writes without the fix, and passes with it. `TestAClientKnowsItsOwnHostsFromOthersOfAnyBuild` covers older builds, a host with no cluster, equal addresses and another password.

**The cost.** One more round trip for each connection, and two for a client's first or for an older build; not measured. `Dial` waits for a restarting host's store, if that host is the only one it was given.
A client does not follow a cluster that is founded anew. One command is new; older clients do not send it.

**Attack.** Someone else found no way past the check between builds that name their cluster. Two things remain, both only beside a build that does not.
Another cluster of such a build at most of the same addresses is taken for the client's own: `TestAClientIsNotServedByAnOlderBuildsClusterAtTheSameAddresses` is expected to fail. Such a host sends the same bytes as
one of the client's own after going back, so a client that refused the one would refuse the other. And, by reading, a client that was idle while half of its hosts were replaced refuses its own hosts of such a build, until it is dialled again.
