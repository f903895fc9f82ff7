# core-54: a new group never serves if its founder's first entries rot

**How it showed.** Seed 131098366 at 19a9b94 did not heal. Host 1 won an election in group 1 every 1.2 s, up to term 35, and nothing was committed.

Seed 132026808 did the same.

**The cause.** Host 1 founded the group, and had entries 2 to 5 alone when a sector of its log broke. The other two founders had only the first snapshot, and a replica without an entry does not campaign.
So only host 1 could lead. It could not read those entries to send them, and a damaged entry is replaced only from another leader. No write had been acknowledged, so none is lost.

**The fix** (`ResignUnreadable` in `internal/raft/founding.go`). A leader that cannot read its log already resigns after a timeout. If every other founder is proven, is not vouched for, and has shown that it lacks the first entry,
the leader remembers where its damage begins. If it wins the very next term, it cuts its log there, in the same write as its new first entry. Nothing changes on the wire or on disk.

| considered | why not |
|---|---|
| Cut, and go on in the same term. | The leader's entries of that term may be on their way, and their positions would be used twice. |
| Cut, and step down. | Every replica would be blank, so none would campaign, and `Create` has already said that the group exists. |
| Let a blank replica campaign. | A founding may be thrown away only because none does. |
| Drop any unreadable entry that all other voters lack. | A voter that has been removed since may have committed it. And after the founding, a majority of other voters elects its own leader. |

**Left.** The group waits while another founder is down, has rebooted or is vouched for, since that one may have had the entry.

**The tests.** The seeds were lost, so `TestAGroupServesThoughOnlyItsProposerHadTheEntriesThatRot` scripts it for two, three and five founders. All three failed before the fix.
`TestALeaderDropsUnreadableEntriesOnlyIfEveryOtherFounderProvesThatItHasNone` has the cases in which nothing may be dropped.
