# core-101: leftovers of a founding were reported as another history (known-64)

**Found by** an independent test of foundings under faults, once. Both groups were dissolved before anyone looked.

**How it showed.** Hosts logged an error that a peer held a different history, and advised moving a folder away. We searched the logs of 8,000 simulator seeds that had no second cluster and no forced recovery, and found that line in about 650.

**The cause.** Any message of another incarnation was reported. Those were greetings, replies and heartbeats of blank replicas from an attempt that had been given up. The simulator checks that only one attempt commits, so nothing was lost there.
The first sighting cannot be repeated, but it fits.

**The fix.** Only a message which shows that its sender has an entry is reported. What a replica does with the message has not changed.

**The test.** `TestWhatIsLeftOfAnEarlierAttemptIsNotReportedAsAnotherHistory`.

**The cost.** None.
