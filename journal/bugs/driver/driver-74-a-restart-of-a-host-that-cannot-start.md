# driver-74: a host that had said it could not start again was restarted

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A host had its renewed certificate, but not the key. Status called the way back open. `back` restarted that host, which came up on neither release.

**The cause.** Only a notice used `Certificate.Error`.

**The fix.** It blocks any plan that restarts the host, makes `back` pass over it, and narrows the way back. The host also refuses the order itself.

**The test.** `TestAHostWhoseCertificateFilesAreUnusableIsNotRestarted`. The finder's script passes.

**The cost.** None.

**What is left.** With a restart command, `forward` and `restart` check only before they begin. A password file or a `--config` file that has gone bad is not seen.
