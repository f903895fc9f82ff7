# fleet-archive-17: a host's backup did not record that its replicas differed

**Found by** the audit of known bugs.

**How it showed.** An imported store looked sound, and a recovery took it without a word.

**The cause.** Notes are not part of a backup.

**The fix.** That one note travels in an extra tombstone, which earlier builds import without harm.

**The cost.** None.

**The test.** `TestAStoreThatIsImportedFromABackupKnowsThatItsReplicasDiffered`.
