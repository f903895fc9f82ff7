# The mark: telling an old disk from a crashed one

A restored copy of a store is internally consistent, so only something outside it can say that it is old. The mark, on tmpfs, is
written before every acknowledgement. These choices were made on paper, and then held to tests; none was a matter of speed.

**A crash during a start.** A start takes a new boot id, and must write it to two places. Whichever comes first, a crash between
them looks like a mismatch, and would make every replica stale. `STORE` is written first, and also names the boot of the mark that
it matched. An old copy cannot use that: it names only earlier boots, and the mark never goes back to one.
`TestACrashDuringAStartDoesNotChangeTheVerdict` crashes at every step of a start, and at every step of the next.

**One counter or two.** The first idea was one sync number for both batches and writes of `STORE`, with the disk at the larger of
its two. But then an old `STORE` beside new backends passes, and it may name the wrong authority or a lower floor. So the mark has
the authority's sync number and the record's generation, and the disk must reach both.

**Offline rollback.** If it were an ordinary start, an operator who ran it without seeing the host's runtime folder would change
the boot id, and the host would come back stale. So it keeps the boot id. That opens a hole: it advances the generation, which
could carry an old copy past a pin that it had missed. So a pin takes a sync number as well, even with no update beside it.

**A wrong guess.** A clean stop records that the mirror holds everything, so that the next start can call any difference a
mismatch. I cleared that flag in the start's write of `STORE`, which comes after the standings are lowered. The simulator (seed
3274) crashed between the two, and got a false mismatch. My tests had crashed starts, but never with a reboot and a mirror at once.
The flag now counts only while the authority is at the record's sync number (95a60e2).

**A wrong guess.** The mark's name includes the store's path, so that test clusters on one machine do not collide. That let a store
which ran at a second path, and then again at the first, be vouched for by the first path's mark. Renaming the mark would have hidden
it from the pinned old release, so a start now removes the mark that its host last left elsewhere. The old copy is then unproven.
That rule is gone: see [missing-volumes.md](missing-volumes.md).
