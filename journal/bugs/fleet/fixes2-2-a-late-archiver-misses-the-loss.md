# fixes2-2: an archiver that was back 8 s late missed that the fleet had gone back (open)

**Who found it.** [The tester of the fixes](../../testing/testers-of-0.1.0/fixes2.md).

**How it shows.** All disks are put back while the archiver is down. Clients write 3 MB and delete a key. The archiver then gives no alarm, and its newest cut lacks a write that it had.

**The cause.** A restarted host keeps no log for the archive until an archiver has called. So the archived place is compacted, and the archiver sees an ordinary gap.

**No fix was tried,** for lack of time. These were only weighed:

| option | what stands in the way |
|---|---|
| A host that was archived keeps its log for five minutes after a start | No host stores that it was archived, so this needs a new durable mark. It only moves the limit to five minutes. |
| Every host does so | Fleets without an archive would keep deleted data, and more log, after each start. |
| Keep the index at which each recent term began | It covers any delay, but needs a stored field and a change to the archive's protocol. |

**The test.** The script `fixes2/2`, which is expected to fail.
