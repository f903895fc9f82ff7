# service-49: a door went on serving a withdrawn password or authority, and stranded holders of the new one

**Found by** an independent test of clients and doors, on real processes.

**How it showed.** A connection whose authority was taken out of `--tls-client-ca` still wrote 80 s after SIGHUP. So did one that had shown only the old password, after every host had restarted with a new one. Under TLS, connected clients got `the hosts refuse the door's password` for good.

**The cause.** The file of authorities was read once. A handover passed on that a connection was authenticated, but not by what. And an old process kept its TLS connections, whatever had changed.

**The fix.** Each handshake, and the check of open connections once a minute, reads the file. A handover carries a digest of the password, and a successor with another asks again. An old process looks at its settings every second, and stops in good order once they differ.

**The tests.** `TestADoorChecksOpenConnectionsAgainstItsAuthoritiesAsTheyAreNow`, `TestAConnectionMustShowThePasswordAgainIfItsNextDoorHasAnother` and `TestADoorsOldProcessLetsGoOfItsTLSClientsOnceThePasswordHasChanged`.

**The cost.** A handshake verifies the client's chain twice. A door of 93481c62 sends no digest, and its connections are trusted, or its upgrade would refuse them all.
