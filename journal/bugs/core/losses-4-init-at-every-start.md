# losses-4: `Init` at every start founded a second cluster on a lost disk

**Who found it.** The list of known bugs, from the manual's own warning.

**How it showed.** A program founded its cluster alone, added voters, and called `Init` at every start. After its disk was lost or not mounted, `Init` had no peer to ask, and returned at once. Its clients saw an empty state. Hosts with anchors did the same after all had lost their disks.

**The cause.** `Init` looked only at the peers in its configuration.

**The fix.** A host that knows no peer first listens for two election timeouts, as the adapter for hashicorp/raft already did, and the cluster's other hosts call it meanwhile. And `Init` fails if the anchor's folder has [the note of an earlier call](fixes2-4-a-shared-anchor-refused-init.md), or [beneath a volume that is not mounted](losses-10-stores-beneath-a-missing-volume.md). The anchor also keeps the adapter's `Import` from running again.

**What is left.** Without anchors, hosts that have all rebooted without their disks are what new hosts are, and on those `Init` must succeed. The same holds for one host that knows no peer, and that none reaches in time.

| tried | why not |
|---|---|
| A token of the stores, as `afloat init` has | It helps because a person copies it. A program would fetch the token and pass it on, in the next line. And every program that follows the manual would break. |
| A note in the runtime folder | A reboot erases it, and a reboot is when volumes go missing. It would refuse mainly a developer who has emptied the folder on purpose. |
| A note in the user's home, with the identity of the folder's file system | It tells a missing volume from an emptied folder. But a library would write where nobody has told it to, and services often have no such place. Whoever has one can name it as the anchor's folder. |

**The cost.** Up to two election timeouts, once in the life of a cluster that begins on one host.

**The tests.** `TestAFounderThatKnowsNoPeerAndHasLostItsDiskFoundsNoSecondCluster` and `TestInitFoundsNoSecondClusterOnAnchoredHostsThatHaveLostTheirDisks`. `TestInitFoundsNoSecondClusterThoughEveryHostHasLostItsDisk` is expected to fail.
