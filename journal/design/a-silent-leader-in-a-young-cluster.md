# A silent leader cost 0.84 s, where the README said 0.23

**How it showed.** With five hosts, two clients saw a frozen leader cost 0.84 to 0.9 s. That is one election, as is promised, but the README gave only 0.15 to 0.23 s.

**The cause.** The [failure detector](failure-detection.md) suspects nobody until it has watched a peer for five seconds, and for up to a minute it allows four times that peer's worst lateness. Meanwhile only the election timeout finds a frozen leader.
Those clients met hosts that had just started.

**The test,** by hand at e14d404, with five local hosts. A leader that was frozen 1.5 s after the start cost a write 0.83, 0.84 and 0.83 s. Eleven seconds after it, that was 0.22, 0.13 and 0.14 s.

**The fix.** The README gives both figures. The engine is as it was.

**Later.** [The detector no longer needs to learn](failure-detection.md#later-no-learning-and-no-limit-on-peers).
