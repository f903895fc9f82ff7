# fleet-21: a voter that the directory does not place was restarted with no check

**How it showed.** A move that was cut off had left hosts 7 and 8 with votes. Host 7 led, out of the driver's reach, and two other voters were cut off. `host safe-to-stop` passed host 8, and `rollout back` restarted it, which stops the group meanwhile.

**The cause.** Only a leader's report named such a voter. Going back, the followers were asked in its place, but only if a host that the directory places was silent. [driver-1](../driver/driver-1-back-past-a-cut.md) had left this.

**The fix.** The followers are asked whichever host is silent. While a group shows no leader, `safe-to-stop` asks the host itself whether it votes there.

**The test.** `TestAVoterThatTheDirectoryDoesNotPlaceIsNotSparedWhileItsLeaderIsOutOfReach`. Without the fix the host is called safe to stop, and is restarted.

**The cost.** One more request while a group shows no leader.

**Attack** (by reading). Nothing was found.
