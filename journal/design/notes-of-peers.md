# The peers keep how far each store has come

**The problem.** After a reboot nothing on a machine says that its disk is old. The groups' logs say so only where a `Rejoin` was committed since, which needs a voter to spare, and they tell a moved store by its folder.
So an original beneath a volume kept its acceptance, a vouching was believed, and `TrustDisk` believed anything, although a host that knew better was up and connected.
On three real hosts of 93481c62, a vouching for such a disk turned 50 acknowledged writes into 10, and status was healthy.

## What is counted

| option | why not |
|---|---|
| A count of starts and switches, as first proposed | An old disk passes it by starting often, and two copies reach the same count (`BARE_COUNT` in `runs.pml`, refuted in 3,136 states). |
| A random name for each start, and a list of a disk's past names | A snapshot of a *running* host has the same list as the host. That is the commonest old disk (`STARTS_ONLY`, 4,245 states). |
| Those names, and where each run has ended. **Chosen.** | It is the mark, kept by the peers. |

The end of a run is compared by its generation first. Demanding the sync number too would call a sound store old after a stale take-up and a reboot (`BOTH_COUNTERS`), and 93481c62 can do that take-up without a trace in the history.
The price is that an offline command can hide the missing end of a copy's last run.

## Decisions

- **A host never waits for its run to be noted.** The reader waits instead, before it heeds that run's messages. So a host that has counted on a run has noted it, and a blackout adds one shared write on each host and no round trip.
  The roll call of all hosts [had kept 120 from healing](../bugs/core/core-10-old-disks-of-a-smaller-group.md), so only a vouching, an acceptance, a sole voter and a trusted disk ask hosts that they do not talk to anyway.
- **Notes never raise a standing.** They lag, and the peer's own disk may be old. An old peer only knows less.
- **A run tells nothing until it has a proven replica.** Otherwise a snapshot that is booted by mistake, and meets one ignorant peer, would make the real disk stale, which may have the last copy of a write.
- **Only a peer that was dialled is believed.** In a drill on copies of all disks, the copies note each other. One that then called the real hosts would make every one of them stale.
- **No restart.** Stopping the host and leaving the rest to its next start would be far less code. But a library's host has no supervisor, and a restored disk has always healed with no command.
  The replicas take new boots, since a leader takes a boot's standing never to fall.
- **Late news spares a replica that has caught up.** Two old disks may have been vouched for, and have served for a week, when the third host returns. To make both stale would bring nothing back, and would stop the group beside a third replica that looks better than theirs.
- **`accept --old`.** A flat refusal has dead ends: a recovery needs accepted stores, and two hosts can each wait for the other's acceptance. Refusing only until the store has caught up protects for about a second.
  So the refusal lasts, and the operator must say that the newer disk is gone.
- **The question of a vouching leaves no connection behind.** At first it did, and `TestAMoveTakesItsLearnersBackFromAHostThatFills` failed: a host that nobody could dial seemed reachable for five minutes.
- **No rule was deleted.** `raft/folder.go` covers much of the same, but it is all that a host has among peers of 93481c62, and a log can carry its record to a host that never met the copy.

## What is left

*Every host that has heard the newer disk is out of reach.* Take voters A, B and C. C stops. In one run B's disk is copied, A and B commit a write, A dies, B is put back, and C returns.
In the other there is no write, and B only reboots. B and C have the same bytes and get the same messages in both. A vouching and `TrustDisk` exist to serve in the second, so they serve in the first.
The same holds for an original that still has its mark, where the second run is a mere restart, and for a sole voter whose other hosts are down. Only a record outside those hosts differs, which is what an anchor is.

- Status may still suggest a vouching if the only host that knows shares no group with the old disk. The vouching then asks that host, and is refused.
- A store that its own mark shows to be old takes a new id before it meets a peer, so `host accept` takes it without `--old`, as it does a salvaged one.
- A copy that is proven from its start, by its mark or by `TrustDisk`, tells its run to an ignorant peer. That peer later makes the newer disk stale too. Its data stay, but it may take a recovery to use them.
- A copy that ignorant peers have given a `Rejoin` before the news comes keeps its accepted seats in those groups. Its store loses the acceptance.
- After 4,096 starts a history forgets. An old disk then passes if it has also synced more batches than the note says.

**A second reading,** by a model that wrote none of this, could not refute the argument for a vouching, `TrustDisk`, an original with its mark, or a sole voter.
It does not cover an election among unproven voters while a known host is silent or slow. Nothing forces that election: it could wait for more answers, or for a vouching.
Waiting for *every* host [was tried](../bugs/core/core-10-old-disks-of-a-smaller-group.md). The reader proposed two cheaper rules: to wait until each first question has ended, and for a majority of the known hosts. Each narrows the loss, and neither closes it.

## What the change uncovered

`TestAFoundingOutlastsAHostThatDiesOrIsWipedAtAnyPoint` failed 6 times in 40 runs, and never in 40 before. A wiped host had been given replicas ahead of its copy of the directory, and a repeated `init` took those for an earlier cluster's leftovers.
`init` now looks again while an unaccepted store has a replica with a leader.
