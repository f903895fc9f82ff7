# service-71: an intermediate certificate expired unseen

**Found by** an independent review of what the code assumes of its libraries.

**How it showed.** With the root in `ca.crt`, and the leaf and an intermediate in `tls.crt`, `Credential.Expires` gave the leaf's end. No alert fired when the intermediate or the root ended first, and all hosts were cut off together.

**The cause.** It looked only for the leaf's own issuer in `ca.crt`.

**The fix.** It follows the chain, and takes the path to an authority that lasts longest. A first version went by the order of `tls.crt`, and an independent test showed that peers take any order.

**The test.** `TestACredentialExpiresWithWhicheverOfItsChainEndsFirst`.

The same review found [service-140](service-140-name-constraints.md).
