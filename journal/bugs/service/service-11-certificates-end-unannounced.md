# Certificates ended together, unannounced (service-11)

**How it showed.** An hour before every host's certificate ended, and the fleet with them, status was healthy and said nothing. A renewal skipped a host that the cluster file did not list, and dropped
the addresses that an earlier `--address` had given. Nothing reported a renewal that a host could not load.

**The cause.** No report had the date, and `afloat certs` went by the cluster file alone.

**The fix.** Each report says when the host's certificate, or its authority, ends, and why its files cannot be loaded. Status gives a notice from 30 days before, also for the operator's own. There are two metrics, a ticket at 30 days,
a page at 3, and a ticket for files that cannot be loaded. `afloat certs` renews every `host-N` in its folder, and keeps each one's addresses.

**The tests.** `TestStatusWarnsOfCertificatesThatAreAboutToExpire`, `TestStatusSaysWhoseRenewalCannotBeLoadedAndWhenTheOperatorsCertificateEnds` and `TestRenewalReachesAHostThatWasAddedLater` fail without the fix.

**The cost.** A report under TLS reads three small files; not measured. To drop an address, or stop renewing a retired host, delete its folder first. A host of ea7e7c7 reports no date, and nobody watches a client's certificate, which `afloat certs` gives the same end as the hosts'.

**Attack.** Under `promtool`, each of the three alerts fired for its own case, and none for an infinite time. When it was the authority that ended, the advice did not help: [driver-20](../driver/driver-20-the-authority-ends.md).
