# storage-57: notes of a dropped mirror, and a unit that forbade another disk

**Notes.** The rig's stage `restored-memory` deleted the runtime folder of a committed host, and missed two `.batch` files afterwards (seed 1102). They described a mirror that was gone, and should not have been there.
They are now removed with it (`TestADroppedMirrorLeavesNoNotesInTheRuntimeFolder`).

**The unit.** A review found that `ProtectSystem=strict` made `storage migrate --into` fail. The unit now allows `/mnt` and `/srv`, and the manual says what to add for another place. That was not run under systemd.
