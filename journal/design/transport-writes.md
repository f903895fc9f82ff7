# Who writes to the socket

**Problem.** `Send` must never block. The usual answer is a writer goroutine for each connection, which costs a hand-over for
every send. In a wide fleet most sends are of one message, so that cost is not shared.

**Options.** Both are in the code, since the second needs the first to fall back on; `limits.directBytes = 0` selects the first.

1. *Writer.* `Send` queues, and starts a writer if none is running.
2. *Direct.* If nobody is writing, `Send` encodes and tries one non-blocking `write` itself. Whatever the kernel will not take
   goes to a writer, as do chunks and batches over 256 KiB. The non-blocking socket lies under TLS, so this works there too.

**Measured.** `go test ./internal/transport -run - -bench RoundTrip -benchtime 300ms -cpu 1,8`, seven times; medians, with the range.
Appends of 128 bytes and their replies over loopback; CPU is in ns a message, for both hosts together. A 32-core Xeon VM, Linux 6.18,
Go 1.26, shared with other work.

| shards x batch | cores | direct, v2 | writer, v2 | direct, v1 | direct, v2, TLS |
|---|---|---|---|---|---|
| 1 x 1 | 1 | 4,311 (4,069-4,813) | 4,910 (4,656-6,792) | 4,495 | 5,330 |
| 4 x 8 | 1 | 669 (556-945) | 892 (625-1,033) | 642 | 901 |
| 4 x 256 | 1 | 211 (171-275) | 237 (190-288) | 201 | 368 |
| 1 x 1 | 8 | 7,978 (7,472-10,580) | 9,326 (7,273-10,200) | 8,294 | 9,370 |
| 4 x 8 | 8 | 1,681 (1,480-2,451) | 1,563 (1,299-2,206) | 1,960 | 1,754 |
| 4 x 256 | 8 | 558 (498-761) | 558 (523-682) | 878 | 783 |

A single round trip on one core took 9.1 µs direct and 9.9 µs with a writer. The large batches moved 4.8 million messages a second on
that one core.

**Chosen: direct.** It is 11 to 25% cheaper on one core, which is the wide fleet's machine. The ranges overlap, and on eight cores
there is no difference that these runs can show: in a first, single run the writer won the 1 x 1 case there by a third. The
gain is smaller than expected, probably because a goroutine that is started just before its parent blocks runs next on the same
thread. The price is that the caller spends the system call's time itself.

A writer lives only while it has work, and queues and write buffers are pooled, so an open connection costs one goroutine and a
4 KiB read buffer. `BenchmarkQuietPeers` weighs one end at 17.6 kB, stack included: about 4 MB for two lanes to 120 peers.
