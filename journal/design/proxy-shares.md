# How a proxy's connections share its requests and its memory

**The problem.** A proxy limited each connection to 1,024 requests, and all together to nothing. 3,000 clients with pipelines of 200 put 600,000 calls into the dispatcher, whose watchdog walks them under the groups' locks. Answers waited for those locks until their calls had expired: [the bug](../bugs/service/proxy-1-collapse-under-pipelines.md).

**The design** is a dynamic threshold, as switches use for shared packet buffers: a connection may take more while it has less than a fixed fraction of what is still free. With k busy connections each converges on the same share, and some is always left. It needs one counter, and no list of waiters: a connection with waiting commands always has one under way, whose answer makes it look again.
It replaces the fixed limit on a connection's requests, and also decides how far a pipeline is read ahead, and how many tagged commands one group may have. The fractions leave a lone connection what it had.
A command that waits has not been sent, and its 4 s have not begun. So waiting never makes an outcome unknown, and a slot's order is kept as before.

**Measured** with three hosts, the proxy and the load on four cores of a busy machine. Each client sends 200 `INCR`s over 10,000 keys, and reads the replies. Each cell is one run, so differences under a fifth mean little. A cell has commands a second, and the proxy's peak in MiB.

| | 300 clients | 3,000 | 9,000 |
|---|---|---|---|
| 0.1.0 | 139,000 | 0; 3,636 | not run |
| shares alone | 141,000; 122 | 88,000; 591 | 50,000; 1,197 |
| and `TuneCollector` | 140,000; 143 | not run | 38,000; 822 |
| and gathered replies (kept) | 142,000; 152 | 78,000; 471 | 63,000; 817 |

With 9,000 clients each has one or two requests, so each reply cost a system call at both ends. Gathering them won back more than the tighter collector had cost.

**What stands in the way.** The rate still falls by half from 300 clients to 9,000. At 3,000 the proxy spends 16 µs on a command, against 9 at 300. Its profile is flat: 12% in the watchdog, 11% in the collector and 9% in writes. The rest looks like cache misses, which was not measured.

**Not built.**

- A queue of connections that take whole turns would keep caches warmer. But a stalled group would hold the turns for 4 s, and everybody else would wait, unless a second rule let them pass.
- A watchdog that looks only at the oldest calls. The Go client's calls end with contexts of their own, in no order. With the calls bounded, it would gain a tenth at most.
- A window that follows the hosts' latency. A fleet that does under 4,000 commands a second must refuse the excess itself, or requests time out.
