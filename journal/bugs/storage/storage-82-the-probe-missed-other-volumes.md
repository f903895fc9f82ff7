# storage-82: `safe-to-stop` counted on a quiet host whose anchor or log took no writes

**Who found it.** An independent test of the operator's tools.

**How it showed.** In an idle fleet of three, the volume of one host's anchor was frozen, or that of its authority under `--into`. Another host was called safe to stop, and writes then failed.

**The cause.** A quiet peer showed that it could write by saving a note in its store's folder. An acknowledgement may need two other volumes.

**The fix.** It also saves an empty batch, by `Storage.Probe`. That takes the path of every acknowledgement. The tester's script then had the stop refused, for each of the three volumes.

**The tests.** `TestSafeToStopHasQuietVotersSyncTheirLogs`, which fails without the fix, `TestAProbeNeedsEachVolumeThatAnAcknowledgementDoes` and `TestTheOldProgramGoesBackAfterProbes`.

**The cost.** One more sync on each quiet peer of a host that is to be stopped.
