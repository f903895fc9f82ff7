# storage-99: a damaged last batch was not put back from its copy

**Who found it.** A tester of storage.

**How it showed.** A host was killed, and 512 bytes of its last batch, or the one before, were zeroed. The start salvaged the store without that write, on all three backends. Zeroing the log to its end did less harm.

**The cause.** Copies were applied only after the backend had opened, and a backend refuses to open if it knows that the damaged batch was synced. After a kill it always knows. The salvage ignored the copies.

**The fix.** `backend.Options.Copies`.

- The store decides whether the copies have every acknowledged batch: both files are intact and consecutive, or one is blank. Flat and Pebble then cut their log at the damage. Bolt confirms a copied entry by its digest, or goes back one commit. Having each backend count the batches that it has lost was considered first. Flat cannot, once the frames' headers are gone.
- A first rule for a lone copy, that it follows the number in `STORE`, was wrong: `STORE` is written at other times too, so a damaged newer copy passed for a blank one.
- After a checkpoint or a flush the backend opens, and the entry reads as damaged. The start reads the copied entries, and writes them again.
- A salvage takes a copied state only if it is newer than the one found, and a copied entry only if the state describes it. Replaying the copies at the end would have been wrong, since the log may hold part of a later batch.

**What is left.** If the newer copy is torn or the last batch is in a sector that gives EIO, the store is salvaged with the copies: no write is lost, but its replicas are stale. An export of bolt whose newest commit has a damaged page has every write, and still calls itself partial.

**The cost.** A start reads the entries of two batches. No format changes.

**The tests.** `internal/store/mend_test.go`. `TestCopiesGiveASalvagedGroupNoLogThatItNeverHad` guards the new code, and the others fail on 0.1.0.
