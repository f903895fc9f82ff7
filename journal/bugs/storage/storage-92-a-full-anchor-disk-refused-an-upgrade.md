# storage-92: a full anchor disk refused the first start after an upgrade

**Who found it.** An independent test of the fixes to storage, on real processes.

**How it showed.** A host of f6815574 ran with its anchor's disk full. The next build refused to start there: "name the accepted store beside the anchor: no space left on device".

**The cause.** That build makes one more file beside the anchor, and its start failed without it.

**The fix.** A start that keeps the anchor where it was warns, and goes on. The host is then protected as it was before the upgrade, and the next start tries again. To begin an anchor, or to accept a store, still needs the file.

**The test.** `TestAFullAnchorDiskDoesNotHinderTheFirstStartAfterAnUpgrade`. The finder's script passes.
