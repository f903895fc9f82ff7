# storage-6: rot in what only a start reads outlived the scrub

**How it showed.** One bit turns in Pebble's log or in `STORE`. The host runs on through any number of scrubs, and its next start refuses the whole store.

**The cause.** The scrub read only entries and snapshots, and Pebble answered those from memory. The same held for flat's index and the states in its log, for Pebble's manifest, options and tables of states, for `INSTANCE`, and for bolt's tree.

**The fix.** Each pass first writes those afresh from memory (`backend.Renewer`). To read them would only tell the operator that the store is doomed.

| | what a pass does |
|---|---|
| `STORE` | reads it from the device, and replaces it if it differs |
| flat | saves a complete checkpoint |
| Pebble | compares the manifest and the options with copies in memory, and mends them in place; checks the tables of states, and replaces them by an ingestion if one is damaged; flushes |
| bolt | puts every value again, which moves the tree to fresh pages. A sibling: an entry whose checksum had rotted left the digest wrong for good when it was dropped. The digest is now added up afresh then |

Writing the states again under one range deletion was tried first. Reads then pass over the damaged table, but in level 0 Pebble does not drop it unread.

**The test.** `internal/store/unscrubbed_test.go` turns a bit at 16 places in each kind of file, and `backend/bolt/renew_test.go` has bolt's cases. Without the fix the next start is refused as damaged.

**The cost.** Once a pass: one index, one flush, or bolt's whole log is written. bolt holds its lock for 4 MiB at a time, and checks each value that it deletes. Writes wait for a flush while Pebble's states are replaced, which is only after damage. Its manifests, up to 8 MiB each, are also held in memory. None of it was measured.

**What is left.** Damage that comes after the last pass. Pebble's tables of entries' keys, of which memory has no copy: one that a compaction cannot read still stops the instance. A page of bolt's tree that rots while it is not in memory.
The mirror is not renewed, so such rot in it is found by the next start or switch, and costs the mirror.
