# Checks that `kit` changed

| check | change | why it is as strict |
|---|---|---|
| `kit`: `TestAnIDIsRememberedUntilItExpires` | It waits 30 s longer before it expects the id to be forgotten. | An id is now kept for `KeepIDs` and the life of one attempt. The test still demands that the id is known at `KeepIDs`, and gone a second after its deadline. `TestARetryAtTheEndOfKeepIDsDoesNotRunThoughItIsHeldUp` fails with the old deadline. |
| `kit`: `TestTheFormatsKeepTheirGoldenBytes` | New golden files, and `Advance` takes the event's origin. | The kit's formats are not released. The same entries are applied, and compared byte for byte. |
| `kit`: `TestAHostWhoseDatabaseFailsStopsAndIsMendedByARestart` | The full disk is a `disk.FS` that refuses writes to files, not a `vfs.FS`. The host need not stop if its start has already set the damaged tables aside. Before the tables are harmed it is started once more, and empty tables are passed over, since a stop no longer waits for a flush. It is now also restarted after the full disk. | A start now reads the chains, and may meet the wrong bit. The database must still be set aside and kept, and the load must see no error. `TestATableThatFailsWhileTheHostRunsStopsItOnce` holds the other path in every run. |
| `kit/machinetest`, and its `planted_test.go` | The simulated disk is `disk.Sim`, and the planted counter writes through `disk.FS`. | The same eleven mistakes must be caught by the same trials. With the new random draws two of them escaped, which showed that they had been caught by luck. So the suite gained two trials that do not depend on it: a cut just after `Sync`, and cuts at fixed steps of `Restore`. No seed or limit changed. |
| `backend/pebble`: tests that reach into the fuse and the scheduler | Names only, since those moved to `internal/pebbledb`. `HoldsWrites` is the condition that `space_test.go` spelled out. | The same conditions. |
| `test/mutants/pebble-hole-not-noticed.patch` | It names the file that the line has moved to. | The same line and the same check. |
