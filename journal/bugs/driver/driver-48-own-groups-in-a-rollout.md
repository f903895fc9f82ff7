# driver-48: a rollout restarted several voters of an application's own group at once

**Found by** an independent test of upgrades, by reading `safe-to-stop`. The driver had the same gap.

**How it showed.** Two voters of a group that the directory does not list were in one wave, and one was restarted while another was down.

**The cause.** Waves and checks went by the directory alone.

**The fix.** They also count each unlisted group that has a leader when the run begins (`guarded`). One with fewer than three voters is left out, since it could spare none and would block every rollout.

**The test.** `TestARolloutKeepsTheApplicationsOwnGroupsServing` failed without the fix.

**The cost.** There may be more waves. A run halts if such a group is dissolved meanwhile, and the next goes on.
