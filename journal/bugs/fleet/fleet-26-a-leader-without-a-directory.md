# fleet-26: a host without a directory led groups, and served none of their clients

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** A host got a new disk when the only host that its `--join` named was gone. Its leaders refilled it, and handed it leaderships. Followers sent stock clients there, and it refused them all. Status gave wrong advice.

**The cause.** It had nobody to ask for the directory, and nothing kept such a host from leading.

**The fix.** A host that finds itself leading a group without any directory drains, until it has one (`yieldWithoutDirectory`). Its reason for waiting now names the join addresses.

**The test.** `TestAHostThatHasNoDirectoryLeadsNoGroup` failed without the fix.

**The cost.** Such a host still leads for up to an election timeout, once. Its own client port serves nothing until it is given an address that answers.

**Attack.** The same tester found that the drain was taken for a sign that the host was about to stop, so `rollout back` left its whole cell behind. Only a drain that was ordered is reported now, and the test demands that a peer is safe to stop.

**Second attack,** on that mend, by another tester: four wiped disks under load, with drains by order, the directory arriving, and `rollout back`. It held. By reading, a signal to stop such a host does not show as a drain.
