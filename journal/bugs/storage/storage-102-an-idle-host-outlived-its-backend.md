# storage-102: after a failed sync, an idle host on Pebble went on as healthy

**Who found it.** A tester of storage.

**How it showed.** A sync of the manifest failed in the background. Twenty seconds later the host was up and healthy, and the next write ended it.

**The cause.** The store only logged an error of `Reclaim`, and left it to the writer to find that the backend had stopped.

**The fix.** After such an error the store syncs the backend, which fails once that has stopped, and then stops itself.

**The cost.** None.

**The test.** `TestAnIdleStoreStopsOnceItsBackendHas`.
