# Lanes, silence, and the hint that a peer is gone

**A connection for each lane.** Priorities inside one TCP stream cannot pass bytes that are already in the kernel, nor a receiver
that is applying back-pressure to appends. Separate connections can. They carry both directions, which halves the sockets and
lets a reply carry TCP's acknowledgement. If both ends dial at once both connections stay, each end sending on the one it had
first: choosing between them would lose or reorder what was in flight. These were argued, not measured.

**Queues hold messages, not bytes.** A peer may come back as the old release, so both the dialect and the check of levels wait until
the connection is known. It also leaves an entry's bytes shared between followers until they are written. Each queue is bounded by
itself; there is no bound over all peers together, beyond Raft's own flow control.

**Silence.** `TCP_USER_TIMEOUT` would need no extra frames, but it is Linux's alone and cannot see through a proxy. Instead each end
sends an empty frame twice a second when it has nothing else, even while its own delivery is blocked, and 2 s of silence closes the
connection. Time is counted in the ticks of one watchdog, so a host that was paused does not drop all its peers on waking. When a connection
turns into a black hole on a network that is already well again, messages flow after 2.25 s (`-bench Heal -benchtime 3x`).

**The hint.** A killed process closes all its connections, but they are read by different goroutines, and a heartbeat delivered after
the hint would revive the dead leader for a whole election timeout. So only the last reader to finish gives the hint, and a refused
dial gives none while a reader is left. From `kill -9` to the hint took 0.46 ms at the median and 1.07 ms at worst
(`-bench Down -benchtime 100x`; a small process, on a 32-core Xeon VM with Linux 6.18). A large process may take longer to die. The hint can
be wrong, as when a peer cuts us off for our own silence, and then costs a pre-vote.

**A mistake.** A peer has a configured address and the one that it advertises. The first version alternated between them by the count of
failed dials, and reset that count whenever the peer called: so a stale address was tried first again just when the peer had proved to
be elsewhere. `TestARefusedDialIsAHintAndBacksOffUntilThePeerCalls` caught it. Now the address that failed last is avoided.

**Strangers.** A limit on unfinished handshakes that refuses newcomers would let a few idle sockets shut a host off. The oldest is closed instead.

**Can the tests fail?** Five faults were planted by hand, one at a time: no check of levels; a hint from the first reader; a hint from a
refused dial with a reader left; blocked delivery counted as silence; no match of certificate to host id. The first three failed
their test at once, and the last two left it waiting until it was timed out.
