# When the client sends a write again

**Problem.** The client sent a write to another member after 250 ms without an answer, then after 500 and 1,000 ms; or after eight times
as long, if the group was serving other calls. A timer cannot tell a dead host from a slow one. Every copy is logged, though it is applied once,
and a preload that saturated a fleet had stored five times its values. We also suspected the timer of the pauses of up to 3.1 s on
[sixty machines](../runs/scale-3-sixty-machines.md).

**Options.** A shorter timer makes overload worse. Dropping copies in the server catches only those that come to the same host, and these go to another.
Dropping them at the leader needs an index of its unapplied entries, and still carries each value over the network twice. None of these was built.

**Chosen: ask with a read.** A member holds a read until its group has a leader. So when a group has served nothing for 250 ms, the client sends its other
members a `GET`, one every 62 ms until one answers. The answer comes as the election ends and names the winner, and 10 ms later the waiting writes go there.
If it names the host that has them, and the client still hears that host, they stay. A slow group costs at most four reads a second for each client, and no write.

**Measured** with `afloat local up --hosts 10 --groups 64` and `afloat bench`, the hosts the same and the two clients in turn, on a 32-core VM
at a load average of 20 to 125 from other work.

Overload: all on one core, `--preload --keys 6000 --sizes 32KiB`. Five copies of the values are 983 MB.

| two runs each | synced, in MB | outcome |
|---|---|---|
| timer | 3,490, 3,683 | both failed: a write had no answer in 30 s |
| reads | 1,168, 1,520 | both finished, in 15 and 21 s with the cluster's start and stop |

Faults: on 12 cores, at 5,000 requests a second. The longest pause, in ms:

| | timer | reads |
|---|---|---|
| `kill -9` a host | 68 | 57 |
| `kill -STOP` a host | 1,054 | 1,030 |
| two at once | 1,034 | 1,030 |
| two, 0.8 s apart | 1,013, 1,011, 1,052 | 1,047, 1,053, 1,021 |
| the same, at 500 a second | 966, 1,042, 1,007 | 996, 1,051, 1,034 |

**A wrong guess.** I expected shorter pauses, and there is no difference. The old second attempt already waited at a follower, which passed it on as soon
as there was a leader. What is left is the election timeout. The old waits of 2 to 8 s are gone from the code, but I could not provoke them, so the 3.1 s is not explained.
After `kill -9` there was no wait to remove: a closed connection is retried at once, and was before. The 175 to 192 ms at 70% of peak were not measured again.

**What remains.** A write is still logged twice if a host gives it up after its 5 s and the client retries, or if a follower that passed it on
hears nothing for an election timeout. These are the likely cause of the bytes above 983 MB; entries were not counted. After an outage of every member,
the client is as late as TCP's own retransmission.

## Large writes to a busy host

Sixteen clients filled [480 hosts](../testing/full-size.md) with 64 KiB values, each with 256 in flight. One cell was on slow machines, so the writes gathered there, and it refused many as overloaded.
A refused write was sent again within 50 ms, whatever its size, and a host has to read a write before it can refuse it. One client had sent one host 1.5 GB, where its share was under 25 MB. That host no longer answered `status` in time.

The wait after such a refusal is now multiplied by the write's size in units of 2 KiB, up to 2 s. Writes under 4 KiB wait as they did.

| client, on those machines, one after another | what each host stored, MB/s |
|---|---|
| as it was, 256 in flight | about 10 at first, and then 1 |
| as it was, 42 in flight | about 6; about half of what it sent was sent again |
| 32 times the wait, 64 in flight | 23 at first, 11 over a whole pass, and 20 over the next; 1 to 5% was sent again |

The last row is of a program patched for that fill, with the factor that the rule gives for 64 KiB. It also waited longer from the ninth failure of any kind. The rule as it stands has run only in tests, and not with 256 in flight on such a cell.
