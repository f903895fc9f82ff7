# storage-4: a stale take-up destroyed sound entries

**How it showed.** The power fails just after a switch, and Pebble does not open. The error advises `--allow-stale`, which cut all 50 of 50 entries from the flat files. Only the unreadable Pebble was kept.

**The cause.** The take-up keeps what `VERIFIED` covers, and counted on the kept authority for the rest. That may be the damaged copy.

**The fix.** What is cut is first written to one synced file in `set-aside/` (`internal/store/cut.go`). The entries are still cut, since one that the mirror stored wrongly would pass for its leader's.
On a full disk the file may use the entries' share of the reserve. If that is too little, the take-up goes on only if the authority, read from the device, has those groups whole. Otherwise it is refused before it changes anything.

**The test.** `cut_by_take_up_test.go`. Without the fix: "the take-up has left 0". With it the entries are in the file, after a crash at any step too, and on a full disk.

**The cost.** The cut entries are read twice and written once (not measured), and the file stays until an operator deletes it. It is in the form of a damaged replica's remains, so it cannot be imported.
The old program's stale take-up needed no free space. It is now refused on a full disk if more than 24 MiB are unverified, until room is made.

**Attack.** It held with no free inode (`TestAStaleTakeUpSetsItsCutsAsideWithNoFreeInode`). By reading, `authorityHolds` misses only an old authority that an ordinary rollback would miss too: one that is a single batch behind, or whose mirror carries no sync number.
