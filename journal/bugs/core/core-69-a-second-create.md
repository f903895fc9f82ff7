# A second `Create` on empty disks founded a second history (core-69, known-77)

**Who found it.** It was listed as outside the fault model, and a review of that list asked for an attempt.

**How it showed.** On five real hosts, three founded a group and took a write. They lost their disks, joined again, and were accepted. The application's `Create` then returned nil, and the group read 0.

**The cause.** A founding asks every known host, but only those that had held the group knew of it.

**The fix** is `internal/replica/announce.go` and `internal/store/foundings.go`. Once the group has committed its first entry, the proposer tells the other hosts that it knows, and each makes an empty file for it.
A host with an anchor keeps the file there too, and so does the proposer. A later founding that meets such a note is refused, unless the caller says `NeverServed`.
A `Create` on a host that holds the group announces it again. So an application that calls it at every start also covers its groups from before this build, and hosts that came later.

| option | why not |
|---|---|
| Bind `Create` to a token of the founders' stores. | It changes every caller, and one that makes the token at each start gains nothing. |
| Let only stores that `Init` accepted found a group. | Hosts that join later could never found one. |
| Note the question, before the founding. | A founding that was cut off could no longer be repeated. |
| Give each host a tombstone. | `NeverServed` could not overrule it, and it would answer roll calls and recoveries. |

The rule only refuses more foundings, and changes no vote, so the models are unchanged. The simulator runs it.

**The tests.** `TestASecondCreateOnEmptyDisksFoundsNoSecondHistory` passes unchanged. Beside it are `TestAHostRemembersAFoundingAfterItsReboot`, `TestACreateThatIsRefusedTellsTheOtherHostsOfItsGroup`
and `TestAnAnchorRemembersAFoundingThoughEveryHostHasLostItsDisk`. On real processes the second call is now refused. That also held with only the proposer and one other host on this build, and after that host had been back to 93481c62.

**The cost.** A round trip and a sync for each `Create`: 11 ms for 8, in one run of 50 calls on five hosts. Each host keeps an inode for each group. A fleet says `NeverServed`, so it pays nothing. One spare flag of two messages has a meaning.

**What is left.**
- No note is made by a proposer of 93481c62, or one that dies just after the first commit, until its next `Create`. None is kept by a host of that build, or one that is silent for the three timeouts after the founding.
- Every disk that has a note is lost too, as in a cluster of only the founders, without anchors (`TestASecondCreateFoundsNoSecondHistoryThoughEveryHostHasLostItsDisk`).

**Proof for the last.** Take a second run that is the same, but for the first `Create` and the write, which never happened. After the disks are replaced and the hosts restarted, every disk and every memory within reach is as in the first run,
and the same calls follow. There `Create` is the group's first, and must succeed. So it succeeds in both. To refute this, name something that the first call changed and that is left. The anchor is one such thing, and the caller's own record is another.

**A second reading,** by a model that wrote none of this. Nothing of the first call is left, so the two runs are alike. But the step "and must succeed" is a choice.
In both runs no store that `Init` accepted remains, and no host has a replica or a note, and the hosts can see that. To refuse both would cost the good run one `NeverServed`.
So the proof stands only where `Init` is called again too, which makes another cluster. The reader wrote no code for that.

That rule has since been built: see [core-151](core-151-a-create-on-new-disks-only.md).
