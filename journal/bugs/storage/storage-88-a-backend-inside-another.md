# storage-88: a backend was put into another's folder, and deleted with it

**Who found it.** An independent test of the core, on real processes.

**How it showed.** `storage migrate --to pebble --into STORE/flat-<id>` succeeded. `storage drop` then deleted flat's folder with Pebble inside, and the host had no backend left.

**The cause.** Nothing compared the folder with those of the store's instances.

**The fix.** `migrate` refuses a folder in that of any instance that `STORE` names, by whatever links it is reached. An instance that holds another, as an earlier build may have left it, is not deleted, and status says why.

**The test.** `TestNoBackendIsPutIntoAnothersFolderOrDeletedWithIt`.

**What is left.** A folder inside a backend of another store.
