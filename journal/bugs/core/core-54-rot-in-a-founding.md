# core-54: a new group never serves if its founder's first entries rot

**How it showed.** Seed 131098366 at 19a9b94 did not heal. Host 1 won an election in group 1 every 1.2 s, up to term 35, and nothing was committed.

Seed 132026808 did the same.

**The cause.** Host 1 founded the group, and had entries 2 to 5 alone when a sector of its log broke. The other two founders had only the first snapshot, and a replica without an entry does not campaign.
So only host 1 could lead. It could not read those entries to send them, and a damaged entry is replaced only from another leader. No write had been acknowledged, so none is lost.

**Open.** It was found too late to change who may campaign, and no fix was tried. Status shows the replica as stopped, with the damage. Which command gets such a group going was not tried either.

**The test.** `TestAGroupServesThoughItsFoundersFirstEntriesRotBeforeTheyAreSent` is expected to fail.
