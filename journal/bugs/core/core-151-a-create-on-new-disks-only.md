# core-151: a second `Create` founded a second history once every host had a new disk

**Who found it.** It was left by [core-69](core-69-a-second-create.md), whose proof a second reader showed to rest on a choice.

**How it showed.** All three hosts of a cluster lost their disks, joined under the same cluster id, and were accepted. The application's `Create` then returned nil, and the group read 0.

**The cause.** The founding took the lack of any note as proof that the group was new, though no disk that could have had one was left.

**The fix.** A store that joins a cluster after its `Init` makes the empty file `founded/joined` first. While it has no record and no note of any group, it says so in its answer to a proposer.
If every host says so, the founding is refused, unless the caller says `NeverServed`.
The reader had proposed to mark the stores of `Init` instead. Stores of earlier builds would lack that mark, and their clusters' first `Create` would be refused.

**The tests.** `TestASecondCreateFoundsNoSecondHistoryThoughEveryHostHasLostItsDisk` was expected to fail, and passes unchanged. `TestHostsRememberAfterABlackoutThatTheyHaveAllJoinedOnNewDisks` adds restarts and the way on.
`TestASecondHistoryIsReportedAndDeletesNothing` made its second history by just this bug. It now says `NeverServed` to get one, and checks the same.

**The cost.** A file and a sync for each join. A cluster whose every disk was replaced before its first group needs `NeverServed` once.

**What is left.** Once the new disks have any group, the refusal ends (`TestASecondCreateFoundsNoSecondHistoryThoughTheNewDisksHaveAnotherGroup`, which is expected to fail).
Otherwise every `Create` would need `NeverServed` in a cluster whose disks were replaced one by one over the years, and an application that always says so has no protection at all.
An independent test on real processes showed two more cases, which b81417cd has too: one of the new disks has joined under 93481c62, and so lacks the file; or a spare is left from `Init`, and has no note because 93481c62 founded the group.
