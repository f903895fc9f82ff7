# fleet-64: a host was retired while a group outside the directory counted on it

**Found by** the review of the rule for such groups; it was among the known failures.

**How it showed.** The application's own group was on hosts 4 to 6, which were all down. `host remove --host 5` succeeded, and a second such command would have left the group without a majority.

**The cause.** Only the reports of hosts that answer showed such groups.

**The fix.** A host [announces](fleet-41-other-addresses.md) whether it holds any. A silent host that has said so is not retired while another such host is silent, unless the operator names them dead together.

**Rejected,** by reasoning. To refuse while any other host is silent would block `host replace` beside a second dead host, in fleets that have no such groups. To announce each group would send the directory to every host whenever one is founded.

**The test.** `TestNoHostIsRetiredWhileAllHostsOfItsUnlistedGroupAreSilent` failed without the fix.

**The cost.** Two silent hosts with such groups are retired only together, even if they share none. A host that has such groups lists its replicas every two seconds.

**What is left.** Hosts of 93481c62 announce nothing, nor does one that dies within about two seconds of getting its first such group. A restore of every host forgets the announcements.

No host that answers then differs from one in a fleet without that group, so the only cure is to refuse beside any other silent host. We built that. It refused the documented `repair --dead` after a recovery, in a fleet with no such group
(`TestGroupsThatLostTheirMajorityAreRecovered` failed), and would keep a lost machine's key valid for as long as any other is down. It was dropped. `TestNoHostIsRetiredThoughItsUnlistedGroupWasNeverAnnounced` is expected to fail.
