# core-54: a new group never serves if its founder's first entries rot

**How it showed.** Seed 131098366 at 19a9b94 did not heal. Host 1 won an election in group 1 every 1.2 s, up to term 35, and nothing was committed.

Seed 132026808 did the same.

**The cause.** Host 1 founded the group, and had entries 2 to 5 alone when a sector of its log broke. The other two founders had only the first snapshot, and a replica without an entry does not campaign.
So only host 1 could lead. It could not read those entries to send them, and a damaged entry is replaced only from another leader. No write had been acknowledged, so none is lost.

**The fix.** A blank replica may campaign in a term in which it has heard an elected leader. That leader has an entry, and could have sent it instead, which would have let the replica campaign too.
A repeated `Create` ends both in the same way, by moving the replica to a later term. The damaged leader resigns, as it did before, and its entries are then replaced. The model of founding has the rule, and still refutes a blank replica that campaigns at any time.

**The test.** `TestAGroupServesThoughItsFoundersFirstEntriesRotBeforeTheyAreSent` [has moved](../../testing/changed-checks-bugs-engine.md) to package `replica`, and fails there without the fix.

**The cost.** None. Blank founders on 93481c62 still do not campaign. It was not run on real processes.
