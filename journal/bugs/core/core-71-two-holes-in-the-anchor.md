# An anchor could share a volume with the data, and status called a way back open that it barred (core-71)

**Who found it.** An independent test of [the anchor](../../design/anchor.md), on real processes.

**A backend beside the anchor.** The anchor was compared only with the store's own folder. `storage migrate --into` could put the authority on the anchor's volume, and one restore of that put both back. Two hosts then answered 1 where 2 was acknowledged, which they did not without an anchor.
The migration is now refused, on real hosts too, and so is a start whose authority or mirror is there (`TestNoBackendIsOnTheFileSystemOfTheAnchor`).

**The way back.** After a rollout from 93481c62 that added `--anchor-dir`, status said that the way back was open. `rollout back` then stopped a host, which the old build refused to start.
Reports did not say which hosts have an anchor. Now they do: status calls that way blocked and names the step, and the driver leaves such a host running (`TestAnAnchoredHostIsNotTakenBackToABuildWithoutAnchors`).
A first version passed its test and failed the finder's script: a recorded start is `v2/93481c6`, which `takesNoAnnouncement` did not recognise. That had hidden its warning about moved hosts too.

**The cost.** One more field in a host's report.

**What is left.** Only a start of this build gives an anchor up. A host on which that cannot start goes back to 93481c62 only on an empty folder.
