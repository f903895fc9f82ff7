# An operator vouches for an old disk, accepts the wrong one, or starts the original of a vouched copy

**What happens.** `host vouch` says that a disk has forgotten nothing, and `host accept` that a folder is the one that will stay. The group believes both.
- An old disk that is vouched for makes a majority with a voter that lags.
- If the folders beneath missing volumes are accepted, writes go there. When the volumes return together, they are a majority of old disks.
- A copy that is vouched for serves with a second voter while the third is down. If its original is then started, that still has its mark, and makes a majority with the third.

**The risk.** Saved writes are lost in silence, against promises 14 and 15. Vouch only for a disk whose history you know, check the mount before you accept, and erase an original once its copy has run.

**The argument.** Both commands exist for the moments at which the hosts within reach cannot tell the good case from the bad one. If they could check the word, they would not need it.
In the third case the word is true. But the original and the third voter have seen nothing of the copy. To them one host has restarted and another has died, which a group must survive.

**What was tried against it,** by someone who had not written it.
- *Refusing a vouching for a copy.* Since [storage-1](../bugs/storage/storage-1-originals-beneath-volumes.md) a store mostly knows that it has moved. But the only other way on is a recovery, beside which the same two hosts serve in the same way.
- *Having the original see that it was left.* That takes a later record in some log within reach, and both logs end before the move.
- *Accepting only mount points.* Many sound stores are plain folders, and a wrong volume is a mount point too.
- *Asking the voters that are up.* One that has the write is a witness against the vouching. In 24 orders of vouching for four of five that had been up for three election timeouts, it was always elected, and nothing was lost.
  But that was only the courtesy that spares a split vote: three others that were vouched for as they started outvoted it. Since [core-11](../bugs/core/core-11-vouching-outvotes-a-witness.md) it gets a turn.

**Verdict.** It cannot be mended while no host within reach knows better (`TestAVouchingForAnOldDiskLosesNoWrite`, `TestAcceptingTheFoldersBeneathTheVolumesLosesNoWrite`, `TestTheOriginalOfAVouchedCopyMakesNoQuorumWithAVoterThatMissedTheMove`).
A voter that has the write, and hears the others, is [no longer outvoted after its turn](../bugs/core/core-13-witnesses.md).
All three tests are expected to fail. So is `TestAnOriginalThatWasTheOnlyVoterWhenItWasCopiedDoesNotServe`, for an original that has nobody to ask ([core-8](../bugs/core/core-8-sole-voter.md)).

**Since then** the peers keep [notes of each store](../design/notes-of-peers.md), so far more hosts know better. These tests now stand for the case in which none of those is within reach.
