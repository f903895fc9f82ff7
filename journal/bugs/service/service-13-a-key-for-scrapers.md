# The certificate that was advised for scrapers could write (service-13)

**How it showed.** docs/monitoring.md told operators to give a host's certificate to the agent that scrapes metrics. With the certificate of a host that was not even a member, a test wrote to a group.

**The cause.** The advice. A host's key is trusted on the Raft port by design, and a role for scrapers would be a new feature.

**The fix.** The advice is withdrawn. The page says what each key can do, and gives the way that needs none: `--open-metrics`, with only the authority's public certificate. The ledger, which adopters copy, had no such way, and now opens its metrics.

**The test.** `TestTheCertificateThatIsAdvisedForScrapersCannotWrite` makes that write for as long as the page gives that advice. By hand, `curl --cacert ca.crt` read the metrics of a real host with `--open-metrics`, and was refused its report.

**The cost.** Whoever reaches the admin port can then read the metrics.

**Attack** (by reading). No other page, unit or example gives a key to a program that only reads. Profiles and the console are for operators themselves.
