# core-20: a new seat for a live voter stopped a group that had a quorum

**How it showed.** Someone attacked `hasLostAcceptance`, of [storage-1](../storage/storage-1-originals-beneath-volumes.md). One store of three lost its acceptance, and another voter died within the round trip of the `Rejoin` that followed.
The two that were left, both sound and proven, elected nobody until the third was back. No vouching helps, since the seat is gone. Nothing was lost.
Seed 120268006, at 26769dee, had it among five: two others lost their disks just then, and only a recovery could have brought the group back.

**The cause.** No entry took an acceptance back, so the leader gave that store a new seat. The voter then counted for nothing until the entry was committed and it had heard so.

**What was tried first.** The voter was sent no entries until the commit, and the leader [took the entry back](core-5-stray-store.md) if it lost its quorum or committed nothing for a timeout. A leader that was due such a seat handed over first.
That mended every case among three that was known then. But it caused elections beside a slow disk, which took one more rule, and it could not reach that seed, in which the leader is one of the two. All of it is deleted.

**The fix.** An `Accept` entry with a flag takes the acceptance back. The replica keeps its seat, its ticket and its standing, so no quorum changes. The last accepted record is kept behind it, as after a new seat.
The leader still waits for a fresh answer, and until the group can spare that voter and keeps an accepted majority.

**The tests.** Five in `internal/raft/folder_test.go` begin with `TestANewSeatForALostAcceptance` or `TestALeadersOwnNewSeat`, and keep those names. Each saw no write served with the rule of its day, and so did
`TestALostAcceptanceDoesNotStopAGroupOfFiveThatLosesTwoDisksJustThen`. All pass, and so does that seed. The seats model holds with the step (`revokes`), and the simulator works out its seats by itself.

**The cost.** The entry's data gain one byte, with no new level. Builds up to f331ca7 skip it, and go on taking the seat for accepted, so replicas of two builds can differ in that flag, and a snapshot of the earlier one brings it back.
The flag decides only whether a leader gives new seats or changes voters, and ea7e7c7 never took it back anyway. While such a build leads, accepting that store again does not show at the others. Speed was not measured.

**Attack.** Among three and five voters, a leader or a follower lost its acceptance, and another host was cut off after each of the next 150 messages. With what was tried first, a group of three still stopped if its leader went
within three messages of sending the entry (`TestALostAcceptanceDoesNotStopAGroupOfThreeThatLosesItsLeaderJustThen`, which failed then). With the fix the rest served in all 1,200 runs, and all counted again once that host was back.

A second attack ran real hosts of ea7e7c7 and f331ca7 beside a leader that was altered to append the entry on demand. They followed it, led, caught up, were refilled, and ran on that leader's store. No write was lost, and the checksums agreed.
In random scripts with some 1,800 such entries, and replicas that skip the flag, every group came to rest with all seats accepted once all stores were.
