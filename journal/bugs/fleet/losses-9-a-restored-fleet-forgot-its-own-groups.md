# losses-9: a fleet that was restored from its hosts' backups forgot a missing group

**Who found it.** The list of known bugs, from what an earlier fix had left.

**How it showed.** One of the application's own groups was only on a host whose backup was lost. The fleet was restored from the others' backups, and its next backup was called whole.

**The cause.** Only announcements name such groups, and no backup had those.

**The fix.** Each host keeps the announced groups of all hosts in a note, which travels in its backup and its export. A start announces them again, with the lowest stamp, for each host that has said nothing.

**What is left.** A host that holds other such groups, and whose own backup has no note, may announce those before it hears of the missing one. Backups of 0.1.0 have no note.

**The cost.** Where the application has such groups, one more small file is written when they change. 0.1.0 imports the note as a tombstone.

**The test.** `TestAFleetThatIsRestoredFromItsHostsBackupsStillMissesAnUnlistedGroup`.
