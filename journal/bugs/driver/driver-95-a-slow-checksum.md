# driver-95: a commit was refused for a replica that was still working on its checksum

**Found by** the developer of driver-58, on busy cores.

**How it showed.** A voter gave no checksum within the patience, and the commit was refused.

**The cause.** A replica that said that it was still at work got no more time than one that was silent.

**The fix.** The commit waits ten times the patience for it, as for one that is busy with a snapshot, and says so. A pause now ends a comparison that is under way, so the longer wait cannot hold up a rollback.

**The tests.** `fleet/slow_checksum_test.go`. The overload itself was not run again on real processes.

**The cost.** A replica that hangs while it hashes is found after five minutes, and not after 30 s.
