# fleet-66: four ways in which certificate files stopped a whole fleet, with no warning

**Found by** an independent test of the operator's tools, on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| `tls.crt` had a renewed intermediate and the former one. When that ended, every connection was closed after its handshake. | `Watch` went by all that the peer had sent. | As any certificate but the leaf ends, it asks `VerifyConnection`. | `TestAConnectionOutlastsACertificateThatItsPeerDoesNotNeed` |
| A `ca.crt` with a byte order mark lost its first authority. | Package `pem` skips such a block. | The marks are left out as files are read. | `TestAByteOrderMarkHidesNothing` |
| A renewal that was only for servers was called good for a year. | No party checked its own certificate. | A running party keeps its files if they pass its own authorities and the new ones do not, or if more of `ca.crt` has become unreadable. Status reports that. | `TestARenewalThatPeersWouldRefuseIsNotTakenUp` |
| An intermediate ended unseen if the leaf had no authority key id. | `Expires` linked certificates by those ids. | It goes by names and signatures. | `TestACredentialExpiresWithItsIntermediateThoughNoKeyIDNamesThat` |

Each test failed without its fix.

**The cost.** A party does not drop an authority while its own certificate needs that. Files that are refused are verified again at each handshake.

**What is left.** A party that starts on such files has no others, and uses them.
