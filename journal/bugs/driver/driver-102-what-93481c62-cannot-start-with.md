# driver-102: the way back was called open though 93481c62 could not start with a host's flags or certificate

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After a renewal with a byte order mark, or with an empty `--anchor-dir=`, status said `open`. `rollout back` halted at its first host.

**The cause.** Status looked at the effects of the new flags, and not at whether they were given. It did not look at the certificate's files at all.

**The fix.** A host reports both, and name constraints too. Status calls that way back narrowed, and `back` passes the host over.

**The tests.** `TestTheWayBackTo93481c62IsNarrowedByWhatItCannotStartWith`, and the finder's script, which failed without the fix.

**The cost.** `Options.NewFlags` and `Credential.Tolerated` are new. A report reads three small files once more.
