# pauses-8: a leader with a very slow link completed no large write

**How it showed.** At 50 kB/s, no write of 300 KiB was ever done, though the other two hosts could have done each at once. Through a follower, 125 KiB was enough, since such a write crosses the link twice.

**Cause.** Bytes kept arriving, so the path did not fail, and nobody was ahead of the leader, so it did not lag.

**Fix.** A leader resigns if a write has lately run out of time, at it or at a follower, and a quorum with quick disks has acknowledged no entry of any group for two timeouts (`tooSlowToLead`).
Its host is then "stalled" for 30 to 600 timeouts, so that the fleet does not return leadership at once. It waits for a write to fail because the others' links may be as slow, and a resignation would then fail a write that was going to be in time.

**Test.** `TestALeaderWhoseLinkIsSlowDoesNotPauseAWriterOfLargeValuesForGood` failed without the fix. The tests beside it try sizes from 100 to 900 KiB, and that a slow follower, or links that are all just quick enough, move no leader.

**Cost.** A `Forward` without an entry tells the leader that a write was given up. Earlier builds ignore it.

**Left.** The pause is longer than the two timeouts of P5: it ends only after a request has timed out, and a forwarded one has crossed the link.

**Only the path to the leader.** The leader then commits each write at once, but too late. [The timing of paths](../check/check-6-a-leader-on-a-slow-link.md) finds that, and another host leads. `TestAVerySlowPathToTheLeaderDoesNotPauseAWriterOfLargeValuesForGood` failed without it. It has that mend's limits.

**Attack.** Someone else found two resignations that no slow link had caused. Both are mended.
- Acknowledgements were counted for each shard, though all shards share the links. Four shards that flooded one link with writes of 512 KiB had 2 elections and 15 failed writes, where there had been none and 3.
  They are now counted for the host (`TestOverloadOfALinkThatManyShardsShareCausesNoElection`, a long test on the real transport; its guard is `TestALeaderWhoseLinksCarryTheEntriesOfOtherShardsDoesNotResign`).
- A sole voter whose disk hung resigned, and served nothing for three timeouts. A leader now counts itself only if it has synced the entry (`TestASoleVoterWhoseDiskHangsDoesNotResign`).

If *all* links were too slow for a single write, leaders resigned in turn for as long as such writes came. A host now stays unfit until its paths prove quick, and a leader that resigns prefers a successor that is not stalled.
So it ends after two elections among three, for 600 timeouts (`TestLeadershipDoesNotGoRoundWhenEveryLinkIsTooSlowForAWrite`, which had 7 to 13 in 200 timeouts, in eight of its nine cases).
