# Which cluster an empty host joins

An empty host took the cluster id of any peer that connected to it, for good, and nothing recorded how it had come by that id. Two tests showed the harm.

- `TestInitDoesNotFoundAgainUnderAnIDThatItsHostsLearnedFromAPeer`. The three hosts of the cluster file rebooted without their volumes, and a host that had joined
  later connected to them. `afloat init` took their id for that of an interrupted init, and founded empty groups under it. A counter of 1 read 0. Claims are kept
  by cluster id, so the real volumes then came back stale.
- `TestAWipedHostThatMeetsAnEarlierClustersHostFirstStillRejoinsItsOwn`. A host on an earlier cluster's disk asked a wiped host for its vote, and so made it
  a member of that cluster. The wiped host was never refilled.

## Options

| option | why not |
|---|---|
| A host without replicas may change its id. | It would go to and fro between two clusters, and a message of one could make a replica under the id of the other. |
| Keep an id that a peer gave in memory only, until the first replica. | The host still needs a restart, and `init` still cannot tell where the id came from. |
| `init` never goes on under an id that it finds. | Every init that is cut off would need all folders emptied. |

None was built, since they differ in what they allow and not in what they cost.

## The choice

- A handshake says whether its sender is idle: it leads no group, and is founding none. An empty host joins no idle peer, which has nothing to give it. It only
  remembers the meeting, and both `Host.Init` and `afloat init` refuse after one. An earlier cluster that still has a quorum can still win an empty host.
- `afloat init` draws the id, and proposes it to every host before any takes it. It goes on under an id only if some host remembers the proposal, or holds a replica of
  the directory. If every host restarts between those two moments, it refuses, and the folders, which hold nothing, must be emptied.

## A wrong guess

The id first travelled in the order to found. Hosts refuse an order with a field that they do not know, so the new program could not found a cluster of the baseline release.
