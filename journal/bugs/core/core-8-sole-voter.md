# An original elected itself by a membership that it was only passing through (core-8)

**How it showed.** The seats model lost an entry in one of 300,000 random schedules, where 100,000 were checked, and a script showed the same in the engine. A host moved to a copy of its store, which was vouched for, and was for a while the only voter.
The group grew back and was healthy. The original then started, caught up as far as that membership, and elected itself.

**The cause.** A vouched copy has its original's ticket until a Rejoin follows, which takes three voters. Elsewhere in the log the original needs other votes, and those voters refuse its short log. As the only voter it needs none.

**The fix** has two parts.

- A leader refuses a change that leaves a vouched replica as the only voter (`soleVoter`). If that replica's Rejoin is on its way, the change waits for it.
- That cannot help if the change was appended just before the move. But nothing is committed under a single voter without it. So a replica that is the only voter by its log, and is sent something committed that it lacked,
  knows that another store of its host has run, and stores itself as unproven in the same write (`doubtIfAlone`). So that it always hears of the commit, a new leader takes every change of members but the last to be committed, as they go one at a time.

An original that was already the only voter when it was copied is beyond help: it hears from nobody, and is to itself a host that has restarted. The model has only the first part, since its messages may be arbitrarily old, and so need not tell of the commit.

**The tests.** Without the fix, `TestAnOriginalThatIsCatchingUpDoesNotElectItselfByAnEarlierMembership` commits a second entry at one index. With only the first part, so does `TestAnOriginalThatWasAboutToBeTheOnlyVoterDoesNotElectItself`.
`checks.txt` now samples 500,000 schedules, which refute `VOUCHED_SOLE_VOTER`. The rule held in 1,500,000.

**The cost.** A group of two voters, which is vouched for at every reboot, cannot then shrink to the vouched one until it has had a third voter. No format changes.

**Attack.** The commit index that a new leader infers is sound, since no change of members is appended before the last is committed. A recovery begins with no entries, and a joint change is two of them.
An honest only voter never doubts itself, since nothing is committed without it. The random test of [core-1](core-1-two-old-disks.md) shrinks groups on sound disks to one voter, with joint changes and snapshots, and none was left waiting.

We could not refute the case that is beyond help (`TestAnOriginalThatWasTheOnlyVoterWhenItWasCopiedDoesNotServe`, which is expected to fail). Nothing that the copy does reaches the original's disk or mark, and the original has no voter to ask.
The only defence would be that a group of one waits for a vouching after every crash too, and not only after a reboot.
