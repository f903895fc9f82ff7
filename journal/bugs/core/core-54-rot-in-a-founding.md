# core-54: a new group never serves if its founder's first entries rot

**How it showed.** Seed 131098366 at 19a9b94 did not heal. Host 1 won an election in group 1 every 1.2 s, up to term 35, and nothing was committed.

Seed 132026808 did the same.

**The cause.** Host 1 founded the group, and had entries 2 to 5 alone when a sector of its log broke. The other two founders had only the first snapshot, and a replica without an entry does not campaign.
So only host 1 could lead. It could not read those entries to send them, and a damaged entry is replaced only from another leader. No write had been acknowledged, so none is lost.

**The fix.** A blank replica may campaign in a term in which it has heard an elected leader. That leader has an entry, and could have sent it instead, which would have let the replica campaign too.
A repeated `Create` ends both in the same way, by moving the replica to a later term. The damaged leader resigns, as it did before, and its entries are then replaced. The model of founding has the rule, and still refutes a blank replica that campaigns at any time.
**The fix** (`ResignUnreadable` in `internal/raft/founding.go`). A leader that cannot read its log already resigns after a timeout. If every other founder is proven, is not vouched for, and has shown that it lacks the first entry,
the leader remembers where its damage begins. If it wins the very next term, it cuts its log there, in the same write as its new first entry. Nothing changes on the wire or on disk.

**The test.** `TestAGroupServesThoughItsFoundersFirstEntriesRotBeforeTheyAreSent` [has moved](../../testing/changed-checks-bugs-engine.md) to package `replica`, and fails there without the fix.

**The cost.** None. Blank founders on 93481c62 still do not campaign. It was not run on real processes.

**The model was narrower than the code,** as a second reader found: where disks are lost, it allowed the campaign only from the highest term that had a leader. It now allows any such term.
Four searches of three founders hold: one lost disk (10.7 million states), the same with `synced` and 3 campaigns (16.7), an accepted spare (19.8), and two lost disks with `synced` and 1 campaign (14.2), which is too few to use the rule.
So do 600,000 random schedules of three and five founders. Two lost disks with `synced` and 3 campaigns had found nothing when it was given up after 7 minutes. A blank winner that restarts before it syncs its entry is not modelled.
The refutation `founders=3 attempts=2 disks=2` of `checks.txt` did not finish in 6 minutes on a busy machine. With `campaigns=1` it takes 14 seconds.
| considered | why not |
|---|---|
| Cut, and go on in the same term. | The leader's entries of that term may be on their way, and their positions would be used twice. |
| Cut, and step down. | Every replica would be blank, so none would campaign, and `Create` has already said that the group exists. |
| Let a blank replica campaign. | A founding may be thrown away only because none does. |
| Drop any unreadable entry that all other voters lack. | A voter that has been removed since may have committed it. And after the founding, a majority of other voters elects its own leader. |

**Left.** The group waits while another founder is down, has rebooted or is vouched for, since that one may have had the entry.

**The tests.** The seeds were lost, so `TestAGroupServesThoughOnlyItsProposerHadTheEntriesThatRot` scripts it for two, three and five founders. All three failed before the fix.
`TestALeaderDropsUnreadableEntriesOnlyIfEveryOtherFounderProvesThatItHasNone` has the cases in which nothing may be dropped.
