# service-118: the end of a long pipeline of Node ran behind a failure, or twice

**Found by** an independent test of stock clients, on real processes.

**How it showed.** Of 500,000 `INCR`s behind a failed command of their slot, some 200,000 ran. Of a resend of 700,000, some 40,000 counted twice.

**The cause.** Node writes more slowly than a door refuses. The gaps added up to the second that opens a slot of a shared connection.

**The fix** (`kv/internal/front/closure.go`). After some 500 refusals, or 125 KiB of them, in 25 ms the replies are kept back for 250 ms. That silences callers who wait for them, and not a pipeline. No pause counts while 4,096 replies wait so.
In a first version 100 refusals began the sum again, and the replies waited for a second of silence. An independent attack showed that a batch of 250 twice a second then kept its slot closed for 11 s, and held up all other callers for as long.
Each dense tick prolongs the 250 ms. To prolong them only for a full backlog was built and undone: on busy cores, 435,633 of the 700,000 then counted twice.
To begin again at every refusal was not built: one caller in a loop would keep all the others out for 10 s.

The same test saw a slot open within a burst of ten commands, whose tail then ran behind its refused head. A slot now opens only in a gap of 4 ms. If none comes, the replies are kept back for a tick to make one.

**The tests.** `kv/long_stream_test.go`.

**The cost.** All callers of such a connection wait for 250 ms. One that sends over 20,000 commands or 5 MB a second to a closed slot without waiting is refused for 10 s.
On busy cores, a reset cost a server of 3,000 requests a second 1.1 to 3.8 s of errors, and had replies wait up to 1.4 s. Before, that was 1.0 to 1.2 s, and 0.25 s.

**What is left.** A pipeline that takes longer than that, or is thinner, still opens its slot. That is the expected failure of [service-113](service-113-successors-of-ioredis.md).
