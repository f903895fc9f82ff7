# core-140: a voter deleted the last copies of writes on the word of old disks

**Who found it.** It was left over from [core-130](core-130-old-disks-asked-nobody.md). The test that was written for it found the second cause.

**How it showed.** A group grew from three voters to six, and saved five writes. The first three were put back to earlier disks, were vouched for, and took 100 writes. Host 4 then started, was told that it was no member, and deleted its replica at once.

**The causes.**
1. A notice of removal has only an index and a term. Once a second history has passed a replica in both, it looks like the replica's own future.
2. A replica believed any notice if its own committed membership left it out. After a start its commit index is that of its snapshot, which may be from before it joined. That bypassed all of core-130's checks.

**The fix.** Every history that rebooted disks can begin starts with a leap of the term (`nextTerm`). A replica that is told of its removal at least 256 terms away from the end of its log is set aside, with its state machine's files, as after a recovery.
It first waits three timeouts for a leader, now also after a start. It leaves no tombstone, whose index would be of the other history and could refuse the true leader's invitation. Its own log counts only from the entry that added it.

| option | why not |
|---|---|
| Refuse such a notice. | A replica that was truly removed after a blackout would stay and campaign for good. |
| Set aside whenever the term differs. | Most hosts that return after a repair would keep a copy of all their data. |
| Have the teller show that it holds the replica's last committed entry. | Its log may be cut, and 93481c62 would not. |
| Demand a whole leap. | If both histories have leapt, they differ only by the random parts. |

**A wrong guess.** The first version doubted only a higher term, and so did its model, since a lower one contradicts the replica's committed entries. But after a start it does not know those to be committed.
An expected failure that passed showed that (`TestARemovalIsDoubtedIfTheReplicasOwnHistoryHasLeaptFurther`).

**The tests.** `TestAVoterKeepsItsWritesThoughASecondHistorySaysThatItWasRemoved` imports the file, and reads the five writes. It fails without the fix.
`TestOnlyARemovalBeyondALeapOfTheTermIsDoubted` has the bounds. The simulator demands a durable copy of each such replica, and made 7 in 2,000 seeds, against 402 tombstones.
On six real hosts the same story left the file in `set-aside/`. At f6815574 that script deletes nothing, since its old disks elect each other before the vouching, and are then stopped by the news.

**The cost.** A replica that was truly removed after a blackout which it missed leaves a file that an operator must delete. Under `TrustDisk` every handover leaps, so one that missed a handover does too.

**Attack.** An independent test returned a removed replica of 300 MiB to a disk with 220 MiB free. Its copy filled that disk every 3 s. The store now begins no copy that cannot fit (`TestACopyThatCannotFitIsNotBegun`), and status says how much to free.
The tester's script still fails, since it demands a healthy fleet: the replica stays, stopped, until there is room. To delete it instead would bring the loss back.
It also found that a half-filled learner is set aside if its log ends before some past leap. That costs a needless file, and is only documented.

**What is left.** The second history still serves without those writes: that is the price of the false vouching. If both histories have leapt, their terms are within 256 of each other about once in 30,000 times.
The original of a copied store that has kept its mark does not leap, so among hosts of 93481c62, which keep no notes, its word is still believed.
If the second history has the newer voter as a member, or is given it as one, its leader overwrites that log as any Raft leader would.
