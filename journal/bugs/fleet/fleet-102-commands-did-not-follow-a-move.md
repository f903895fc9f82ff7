# fleet-102: commands for one host did not follow it to its new address

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A host had moved, and the operator's cluster file had its old address. Status was healthy, but `host accept`, `host vouch`, `host drain` and `storage backup` failed for that host.

**The cause.** Those commands work without a directory, so they went by the file alone.

**The fix.** If the host is silent there, the command asks five hosts for their copies of the directory, and follows an announced move.

**The tests.** `TestACommandForOneHostFollowsItToItsNewAddress` failed without the fix. The finder's script passes.

**The cost.** One more request in such a command, and two seconds more before it fails for a frozen host.
