# storage-33: the notes of a witness stayed open

**How it showed.** After a backend on another volume was dropped, its host still had two deleted files open there. They would keep that volume from being unmounted until the host stopped.

**The cause.** The notes beside an authority were closed only with the store.

**The fix** (`store/mirror.go`). They are closed with the mirror, when no batch is on its way to that. The next witness opens them again.

**The test.** `TestNoFileStaysOpenOnAVolumeWhoseBackendWasDropped` found two open files without the fix, and none with it.

**The cost.** None.

**Attack.** Someone else read every use of the notes, and ran 190 switches, with drops and verifications between them, beside a writer under the race detector. It held.
