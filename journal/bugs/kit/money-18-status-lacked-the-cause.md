# money-18: `init` blamed the network, and status missed slots with two groups

**Who found it.** A tester who wrote a card service found the first. The second was known.

**How it showed.** With the stores emptied and `Storage.Dir` left, `init` advised checking the Raft ports. And after old disks or recoveries had left a slot with two groups or none, status was healthy.

**The cause.** A host only logged why it could not found a group. Nothing compared the groups' slots.

**The fix.** A host reports that error, and `init` and status show it. A leader reports its group's slots once they have been steady for ten seconds, and status compares them.
That finds such slots, and does not prevent them. The protocol of recoveries amid moves still has no model.

**The cost.** One range for each group in a host's report.

**The tests.** `TestInitNamesTheStateOfAnEarlierFleet`, `TestStatusNamesSlotsThatHaveTwoGroupsOrNone` and `TestAHostReportsAGroupsSlotsOnlyOnceTheyHaveStoppedMoving`.
