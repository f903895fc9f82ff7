# Gossip of moves: send only what a peer has not had

**The problem.** At each move that it heard of, a host sent its whole list to four random hosts, and got theirs. It then did so with one host every second, for ever. So a `grow` cost hosts times moves squared.

| option | outcome |
|---|---|
| A digest, and the whole list if it differs | Mends the cost at rest only. During a `grow` the lists always differ. Not built. |
| A digest for each range of slots | At a hundred moves a second, nearly all ranges differ. Not built. |
| Random peers, replaced now and then | Each new pair begins with whole lists. Not built. |
| Put the moves in the fleet directory | [Refused before](moving-slots.md), and it would need a new level. |
| **A log of what a host has learned, and a position in it for each of four fixed peers** | Built. A move crosses each pair about twice. |

A log has a random name, so a restart or a forgotten move shows as another name, and the pair begins again with whole lists. The one who answers keeps nothing about its callers.
Each call goes both ways, so a host is cut off only if its four peers and all who chose it are down. That costs its clients a redirection, as any lag does.
A peer is never replaced for being silent. After a partition, each side would then keep to itself.

The endpoint is that of 0.1.0, with a query that such a host ignores. It answers with its whole list, and is sent one every four seconds. It still floods while it runs, but gets short answers.

**Measured** on three cores each, with no client. `grow` doubled the groups, which were added beforehand. The counts cover it and the next 8 s. Bytes are all of loopback's.

| hosts | moves | MiB before | after | CPU s before | after | s before | after | KiB/s afterwards, before | after |
|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| 20 | 500 | 1,213 | 18 | 69 | 16 | 23 | 6 | 1,472 | 275 |
| 20 | 1,000 | 4,771 | 36 | 224 | 31 | 76 | 12 | 2,699 | 277 |
| 40 | 500 | 2,478 | 30 | 139 | 26 | 46 | 7 | 2,918 | 558 |

**What is left.** Each piece of news copies the list once, which is 400 kB at most. A client that has been refused still fetches the whole topology, at most once in a millisecond for each group.
