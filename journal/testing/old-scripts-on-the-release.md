# The scripts of old bugs, run on the release

**Problem.** The hunt for bugs in 93481c62 left 44 scripts, each of which shows one bug on real processes. They are not in the repository. We ran them on the programs of 0.1.0, on a fully loaded machine, to see whether any bug had returned.
They write with clients that are not wrapped, so they ran with `AFLOAT_UNMARKED_WRITES=allow`.

**Result.** 36 passed, seven showed their bug, and one could not set up. None showed a lost write, or a wrong answer under the default settings. One may show a regression in availability.

| script | verdict | how it was checked |
|---|---|---|
| go-redis times out and resends a pipeline, so an `INCR` counts four times. A second script does so after a proxy's reload. | Deliberate: [marked writes](../design/marked-writes.md) replaced the guard against resends, and `allow` is documented to count a resent write twice. | By default the first script's key is never written, and the second's write gets `UNSAFE`. |
| A pipeline runs on behind a failed command of its slot. A second script does so behind `FLUSHDB`. | Deliberate: `allow` runs writes as Redis would. | By default the writes are refused. With redis-py wrapped, and the default settings, both scripts pass. |
| A new cluster client of ioredis serves no key while one group has no quorum. | Deliberate: `CLUSTER INFO` tells the truth, and the wrapper turns the ready check off. The manual did not say so, and the known issues now do. | With the client wrapped, the script passes. |
| With one host down, a reboot of another stops writes. | [A known issue](../limits/impossible-reboot-with-none-to-spare.md). | Not run again. |
| `rollout commit` raises a level without asking. It could not set up. | The script no longer fits. It starts hosts of the interim build f88932a2 under today's supervisor, and they fail to bind the client port. | From 0.0.6 instead, it passes: the commit is refused, and no level rises. |
| Writes are refused as overload when the round trip jumps to 400 ms just as 5,000 writers begin. | Real. It is what [check-8](../bugs/check/check-8-latency-is-not-overload.md) left, and had no row in the known issues. It has one now. | See below. |

## More refusals than 0.0.6 after a jump in the round trip

We ran that last script on both versions in turn, on four cores of the loaded machine. Its writers send their next write as soon as one is refused.

| in about 9 s | 0.0.6, three runs | 0.1.0, three runs |
|---|---|---|
| refused with `TRYAGAIN` | 1,106; 877; 338 | 22,612; 14,528; 7,351 |
| done | 37,607; 36,426; 27,948 | 36,457; 29,204; 39,618 |
| writes of any client with an unknown outcome | 1; 1; 163 | 0; 0; 0 |

An earlier run of 0.1.0 had 64,889 refusals. Without the delay, one run had none.
So 0.1.0 does about as many writes, and refuses about twenty times as many. The cause was not traced, and nothing was measured on a quiet machine.
One guess is that a flow now stays overloaded until it has refused nothing for an election timeout, where that state used to end with an empty queue.

That guess was later tried in simulated time, with 5,000 writers and a jump to 400 ms, and is wrong. The jump alone had nothing refused, with one group or sixteen, at the leader or through a follower.
Refusals came only if the network also stalled for a second or two, as TCP does after such a jump. They then fell within one second: the window takes three round trips to open, and by then the first writes have too little time left.
Not counting the stall as queueing changed no figure, so that rule was not kept.

## The sixteen scripts of bugs that were known before that hunt

Thirteen pass. Two show a resend that counts twice and a command that runs behind a failed one, both under `allow`; with the default settings neither script gets a write through, so they cannot set up.
The third has four of five hosts wait after a reboot while the fifth stays down, which is [the known issue](../limits/impossible-reboot-with-none-to-spare.md) that anchors avoid.
