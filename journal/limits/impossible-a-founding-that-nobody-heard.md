# A second `Create`, where no disk that remains has heard of the first

**What happens.** Every disk that held a group is lost, and so is every disk that had [a note of its founding](../design/enlisting.md). Some store from `Init` remains, but was down during a first call that said `NeverServed`, or was unknown to the first caller.
A second `Create` then founds an empty group, and returns nil. The writes went with the disks. The fault is that the call does not say so. A fleet is not affected, since its directory has every group.

**What was mended.** A call with `NeverServed` used to tell nobody. It now tells every host that it knows, and waits for none (`TestAFoundingThatSaysNeverServedLeavesNotesWithTheHostsThatAreUp`). One such host that keeps its disk is enough, since a plain `Create` waits for every host.

**Two runs.** Host 4 has its store from `Init`, and is down. In one run hosts 1 to 3 found group 1 with `NeverServed`, and take a write. In the other they do nothing. Then they are given new disks, host 4 starts, and `Create` is called for group 1.
No message has passed from a holder of the group to a disk that remains, so every disk and memory is the same in both runs. In the second run the call is the group's first. For a host that the first caller did not know, read "unknown" for "down".

| rule | why not |
|---|---|
| `NeverServed` waits for a note on a store from `Init`. | The documents of 4e5f285d offer it for just the case that such a host is down. And that store can be lost too, while another remains. |
| Refuse unless a founder has its store from `Init`. | Hosts that joined later could never found a group without `NeverServed`, so a grown cluster would always say it, and have no protection. And the second call may name host 4 as a founder. |
| Refuse once any known host has a new disk. | The same, for good, after the first disk that is replaced. And host 4 need never have heard of hosts 1 to 3, which can enter by `Join`. It then sees just what it sees at a new cluster's first `Create`, which must succeed. |
| Holders go on telling every host that they ever meet. | That shortens the time, for a file for each group on each host, and a message for each at every start. The two runs stay alike. An application gets the same by calling `Create` at every start. |

**The default is safe.** Without `NeverServed`, and with every host in `Config.Peers`, each host has the note before the group takes a write.

`TestASecondCreateIsRefusedThoughNoHostThatRemainsHasHeardOfTheFirst` is expected to fail.
