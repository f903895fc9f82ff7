# fleet-60: an empty host joined a rehearsal, or a rehearsal's host the live cluster

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A restore was rehearsed under a new cluster id, within reach of the live hosts.
- A live host got a new disk. A host of the rehearsal dialled it first, and it joined the rehearsal. At the live client port it then served the backup's values, and acknowledged writes that the live cluster never got.
- A host of the rehearsal had no backup, and started on an empty folder, as the manual said. It joined the live cluster, and a test write replaced a live value.

**The cause.** An empty host took the id of the first peer that led a group, whoever had dialled. Nothing could tell it which cluster was meant.

**The fix.** If it has an address for the caller, it dials that, and joins the cluster that answers there. That mends the first case with no setting. In the second, the host's own addresses lead to the live cluster, so only the operator knows better: `afloat host --cluster-id` and `Config.ClusterID` say so, and are a step of the restore.

**Not chosen.** Joining only through the directory's quorum: emptied hosts must be able to join while the directory has none.

**The tests.** `TestAnEmptyHostJoinsTheClusterThatAnswersAtItsCallersAddress` and `TestAnEmptyHostThatIsGivenAClusterIDJoinsNoOther`. Both of the finder's scripts pass, with one change each. The first took a host that had not joined yet for one that had joined the rehearsal; it still fails on 93481c62. The second gives the new flag.

**The cost.** A join takes one more handshake. An empty host does not join through a leader that it cannot dial, or for which it has an outdated address. Its log says so.

**What is left.** An empty host that has no address for its caller, or whose caller is founding a cluster, believes it as before. A rehearsal's empty host without the flag still joins live hosts that it reaches.
