# Acknowledging on the authority alone

*Since then the mirror is given each batch before the acknowledgement, and the way back is synced for it: see [dual-writing](dual-writing.md) and [storage-13](../bugs/storage/storage-13-back-after-a-power-loss.md).*

**Problem.** While a host has two backends, a write could wait for one of them or for both.

**Both** would keep the mirror complete at every moment, so either could be taken up as it is. But each batch would take two syncs, the slower backend would set the
latency, and a mirror that is full, failing or still being copied would stop the host or need a second mode. Dual-writing lasts for the whole of a rollout, and the p99 of
touched groups is what a rollout is judged by.

**The authority alone** was chosen, on paper; the other was never built. The writer only notes each change in memory ([mirror.md](mirror.md)). The mirror takes many writes in one batch and
syncs about once a second, so it adds few of the small syncs that a write would queue behind. No fault of the mirror can reach a client.

**Price.** After a crash under load the mirror may lack a saved write or a vote. At first that meant that it was no fallback at all. Raft already has the answer, since a
majority holds every saved write: the mirror can be taken up as a stale replica, which counts for nothing until it has caught up ([way-back.md](way-back.md)).
What remains is that one host of a group at a time can go back that way, and a group's only voter cannot.
