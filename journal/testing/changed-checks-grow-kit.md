# Checks that `kit` changed

| check | change | why it is as strict |
|---|---|---|
| `kit`: `TestAnIDIsRememberedUntilItExpires` | It waits 30 s longer before it expects the id to be forgotten. | An id is now kept for `KeepIDs` and the life of one attempt. The test still demands that the id is known at `KeepIDs`, and gone a second after its deadline. `TestARetryAtTheEndOfKeepIDsDoesNotRunThoughItIsHeldUp` fails with the old deadline. |
| `kit`: `TestTheFormatsKeepTheirGoldenBytes` | New golden files, and `Advance` takes the event's origin. | The kit's formats are not released. The same entries are applied, and compared byte for byte. |
