# service-10: `afloat certs` made a new authority in silence, over working keys

**How it showed.** The help says to keep the folder `authority` off the machines. A renewal where it was absent made a new one, overwrote the working keys, and exited with 0. A mistyped `--dir` gave certificates that no host accepts.

**Cause.** An authority was made wherever none was found.

**Fix.** The command makes one only if neither `--dir` nor the cluster file's folder has any certificates, and says when it has. Before it writes anything, it refuses if a folder that it would renew trusts only other authorities.
An authority can still be replaced, by listing both in its `ca.crt`.

**Test.** `TestRenewingWithoutTheAuthorityDoesNotOverwriteWorkingCertificates`, `TestAMistypedFolderDoesNotSilentlyMakeAnotherAuthority` and `TestAnotherAuthorityDoesNotOverwriteWorkingCertificates`. All fail without the fix.

**Cost.** None.

**Attack.** Someone else tried an authority without its key, one without its certificate, and another `--dir` with `--host`. Each was refused, and no working file changed.
