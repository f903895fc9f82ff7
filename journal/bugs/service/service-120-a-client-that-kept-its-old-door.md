# service-120: a client that kept failing kept its old door, and its old password

**Found by** an independent test of stock clients, on real processes.

**How it showed.** An ioredis that got two errors a second still wrote 75 s after its door's password had changed. After a change of the hosts' password, a busy one was refused for good, since those refusals were errors too.

**The cause.** A connection was not handed over while one of its slots was about to open.

**The fix.** After two seconds it is, with its closed slots. And an old process whose settings no longer hold stops also without TLS, 13 s after the handover, whatever keeps its connections from moving.

**The test.** `TestAConnectionThatKeepsFailingIsHandedOverWithItsClosedSlots`. The stop after 13 s has none.
