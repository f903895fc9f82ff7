# service-30: `afloat certs --valid-for 0` replaced working certificates with ones that had ended

**How it showed.** The command succeeded, and three hosts that read that folder stopped answering at once. To many programs 0 means no limit.

**The cause.** The flag was not checked.

**The fix.** A life of 0 or less is refused before anything is written.

**The test.** `TestARenewalForNoTimeAtAllIsRefused`. Without the fix the other hosts call the new certificate expired.

**The cost.** None.
