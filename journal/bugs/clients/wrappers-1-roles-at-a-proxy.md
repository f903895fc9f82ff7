# A proxy let viewers, consumers and retired hosts read and write every key

**Found by** a tester of guards and bad input, on real processes.

**How it showed.** `afloat door --tls-client-ca` was given the cluster's authority. A metrics scraper's certificate, a consumer's and a retired host's each read a key and overwrote it.

**The cause.** `verifyClient` checked the chain, and never the role. The hosts' ports and a supervised proxy use `certs.Credential`, which checks both.

**The fix.** A certificate with an `afloat:` name must be that of a client or an operator of this cluster. Every host is refused, since a standalone proxy cannot know which are retired. A certificate without such a name is admitted as before.

**The cost.** The proxy's `--metrics` has the same TLS, so a viewer can no longer scrape it. The manual promises that only the admin port admits viewers.

**The test.** `TestOfAClustersCertificatesADoorAdmitsOnlyThoseOfItsClientsAndOperators`.
