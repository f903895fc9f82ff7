# storage-44: `storage migrate --into` succeeded and moved nothing

**Who found it.** An independent test that replayed other systems' public reports, on real processes.

**How it showed.** A host is on Pebble on one disk. `storage migrate --to pebble --into` a second disk printed the checksum of the earlier switch, and succeeded. The second disk was empty, so to take the first out would lose the host's replicas.

**The cause.** `Migrate` compared only the backend's name.

**The fix.** It refuses a folder that is not the authority's, and says how to move by way of another backend. To repeat a command that has succeeded is still harmless.
A mirror on the authority's own backend would be a new feature: every command names a copy by its backend.

**The test.** `TestAMigrationIntoAFolderSucceedsOnlyIfTheAuthorityEndsUpThere`.
