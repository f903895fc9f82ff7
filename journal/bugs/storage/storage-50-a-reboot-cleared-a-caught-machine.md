# storage-50: with `--trust-disk`, a reboot made a machine proven that had been caught with restored memory

**Who found it.** It was a stated limit, which a review of the promises listed as a bug.

**How it showed.** A host learns that it was put back together with its memory, and stops. Its operator reboots the machine. With `TrustDisk` its replicas then voted, though they lacked acknowledged writes.

**The cause.** The only record was the voided mark, which lies in memory.

**The fix.** The store leaves the file `DISOWNED` as it closes. The next start lowers the standings, and only then removes it.

**The test.** `TestADisownedStoreIsUnprovenAfterARebootThoughItsDiskIsTrusted`.

**What is left.** A power loss between the news and the closing. 93481c62 ignores the file.
