# service-140: an authority with name constraints could not be used

**Found by** an independent review of what the code assumes of its libraries. It is known-36.

**How it showed.** With an intermediate that was limited to a DNS domain, every handshake failed.

**The cause.** Under any name constraint, Go refuses a URI without a host, and identities are such URIs.

**The fix.** After a failure the chain is verified again without the URIs. To accept every such chain would let any intermediate that the root had limited to some domain name hosts, which it could not before.
So each authority on the path must be in the verifier's own `ca.crt` or `tls.crt`, and none may constrain URIs. A renewal under a limited intermediate that is in neither is not taken up, since peers would refuse it.

**The tests.** `TestAnAuthorityThatIsLimitedToADomainWillDo` and `TestOnlyALimitedIntermediateThatThePartyHasInstalledMayNameHosts`.

**The cost.** A bad certificate is verified twice. 93481c62 refuses such certificates, so use them only once the fleet cannot go back to it.
