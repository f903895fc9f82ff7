# The old program cannot read writes that a detached mirror lacks

**What happens.** After the switch, the flat files are written as a mirror. If that fails, hangs, finds no room or is paused, it is detached, and the host goes on with Pebble alone. The old program then refuses to go back, and changes nothing.

**The risk.** None while the new program runs, since it brings the mirror up to date. If it does not, a minority of hosts can go back stale, and catch up. If most of a group's hosts are in that state, the way back is closed until some program
can read Pebble, against promise 10. Nothing is deleted, and promise 22 holds.

**The argument.** Those writes exist only in a format that the old program does not know. To have them in its format, each write must wait for the mirror, and a mirror that hangs would then stop its host, against promise 33.

**What was tried against it,** by someone who had not written it.
- *A side log, in the old format, of what the mirror has missed.* That is a second mirror, which can fill the disk or fail in the same way.
- *Teaching the old program to read Pebble.* It is the release from before Pebble, and the way back is for the case that this very code is at fault.
- *Saving a write only once a majority has it in both formats.* That keeps the way back open beside one bad mirror. But a fault that strikes all mirrors, such as a lack of room, would stop the group. It is the same choice, made for a group.

Load alone [no longer detaches it](../bugs/storage/storage-54-load-cost-the-way-back.md).

**Verdict.** It cannot be mended without giving up promise 33. Status says when a mirror is detached. `TestTheOldProgramGoesBackWithAWriteThatADetachedMirrorLacks` shows it, and is expected to fail.
