# driver-45: three small untruths of status and the console

**Found by** a stress test, a review of the operator's commands, and an independent test of upgrades.

| how it showed | the cause | the fix |
|---|---|---|
| `groups.vouch_for` lacked hosts that the text told the operator to vouch for. | Only the text added those that the directory needs. | Both use one list. |
| A console that was opened under load said that no writes had been seen. | Its first sample has no earlier one to differ from. | Such a sample is marked, and the page says "Measuring." |
| Status said "level 2" before and after the rise to level 3. | It printed only the protocol's level. | It prints both parts, as the commit's plan does. |

**The tests.** `TestTheHostsToVouchForIncludeThoseThatOnlyTheDirectoryNeeds`, `TestTheFirstSampleSaysNothingAboutWrites` and `TestStatusShowsTheApplicationsLevel` failed without the fixes.

**The cost.** None.
