# A follower that was put back with its memory never caught up (core-6)

**How it showed.** A virtual machine was reverted, so its replica had the same boot and lacked entries that it had acknowledged. It stayed behind, and proven, for as long as its leader led.

**The cause.** The leader took every rejection at or below what a boot had acknowledged to be late.

**The fix.** If such a rejection answers the current probe, the leader forgets what that boot has acknowledged, and probes on. That is always safe, since it only makes the peer count for less.
Nothing can keep such a replica from voting before it has met a leader that knows better, and in an idle group whose connection survives, the leader finds out only at the next write.

**The tests.** Without the fix, `TestAFollowerThatIsPutBackWithItsMemoryCatchesUp` and its sibling with unbroken connections find the write still missing. With it they pass.

**The cost.** A rejection that really is late costs one more probe. Not measured. No format changes.

**Attack.** We read what else depends on a peer's `match`. Compaction keeps no more than it would for a new peer, and the commit index never goes back. The random test of [core-1](core-1-two-old-disks.md) repeats late rejections, and every replica caught up.
