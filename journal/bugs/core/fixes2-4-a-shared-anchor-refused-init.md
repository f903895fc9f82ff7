# fixes2-4: `Init` refused a second cluster that shared an anchor's folder

**Who found it.** [The tester of the fixes](../../testing/testers-of-0.1.0/fixes2.md).

**How it showed.** Two clusters each had a host 1, and one folder for anchors. The second's `Init` failed, and advised deleting a file of the live first cluster.

**The cause.** [losses-4](losses-4-init-at-every-start.md) took any cluster's `host-N-*.store` for this host's past.

**The fix.** Each `Init` on a host that is then in a cluster leaves a note of its own beside the anchor, named after the machine's hostname and the store's folder. Only that note refuses a later `Init`.

**The cost.** The anchor no longer stops a second founding if the hostname or the folder changes together with the loss of the disk, or if no `Init` of this version ran before it. Two machines that share a hostname, a store's path, a host id and the anchor's folder are still taken for one.

**The tests.** `TestTwoClustersShareAFolderForTheirAnchors`, and the script `fixes2/4`. `TestInitFoundsNoSecondClusterOnAnchoredHostsThatHaveLostTheirDisks` now deletes the new note, as the error advises.
