Decision: every host keeps the whole directory, but is sent only changes, fetches each copy once, and places no groups. Commands give a link 8 s to wake, once.
It holds for traffic at 400 hosts, and for the CPU of a rollout. The CPU of a start misses the aim, which was 1.5 times that of 50 hosts.
Code: fleet/changes.go, edition.go, fetch.go, digest.go, cache.go, marks.go and links.go; the program is bench/wide, and [the figures](../results/wide.md) are in docs.

# Wide fleets

## The problem

A review of f88932a2 ran up to 400 hosts as processes, and found costs for each host that grew with the fleet.

1. Every start placed all groups twice: 0.9 s of CPU at 400 hosts.
2. Every start fetched and parsed 13 whole copies of the directory, to learn whether the host was retired or given up.
3. A bootstrap made a version for nearly every host, and hosts fetched them. 400 hosts were not founded in 90 s, and had moved 6.8 GB.
4. Any change sent the whole directory to every host.
5. `CLUSTER SLOTS` made the directory's hosts fetch every host's report.
6. `status` gave a host 1 s, and beyond 256 machines a link that has been silent can take seconds to wake.

## First: the outline, the digest and the quiet bootstrap

**The outline.** A host goes by the cluster file's hosts. Groups are placed by `init`, or once for a caller that asks an unfounded host for its draft.
Serving only the outline was rejected: a first host with only join addresses founds the cluster from another's draft. Placement also skips cells that cannot win, which took 1,000 hosts from 986 to 24 ms with the same layout.

**The digest.** Hosts name their copies by a digest. A version alone cannot name one, since the record of recoveries grows with no new version.

**The quiet bootstrap.** Versions that differ only in marks of founded groups share a digest, and a poll that names it goes on waiting.
Holding every version back for 10 s was rejected, since it would have delayed a retirement.

Each column adds one change. These are two runs of 100 hosts, on three busy cores.

| | before | outline | digest | quiet bootstrap |
|---|---|---|---|---|
| one host restarts, CPU ms | 64 to 93 | 40 to 69 | 25 to 38 | 19 to 31 |
| its traffic, MB | 0.74 | 0.74 | 0.03 | 0.03 |
| `init`, MB | 146, 162 | 168, 143 | 81, 82 | 17, 20 |

## Then: changes

A caller names its version. The sender knows at which version it saw each host and group change, and sends those entries, the small fields whole, and its digest.
The caller builds the copy and checks the digest, or else fetches a whole one. All rules of belief go on seeing whole copies, so none changed. One moved group costs the same bytes with 10 hosts as with 1,000.

These were weighed, and not built:

- **A chain of differences between digests.** A host skips versions, each host skips others, and callers ask the directory's hosts in turn. The sender would often not know the caller's copy.
- **The log's commands.** Every host would run the state machine, and the record of recoveries grows outside the log.
- **Hashed pages.** They need no history, but a second round trip, and a list of hashes that grows.
- **A relay in each cell.** It adds a hop of hearsay. With small answers, and at most 500 requests a second from all hosts, five senders are enough.
- **A host keeps only its own part.** Only this makes a start constant. But `Agent.Directory` gives the whole to applications, any host tells clients where every group is, and a lost directory is recovered from hosts' copies.

**One copy, not 13.** A starting host asks all for their digests, and fetches each unknown copy from the first that names it. The copy is credited to the others only if it has that digest.
A first namer that then stalls costs the start a second timeout. Whole copies are compressed, 211 to 28 kB at 400 hosts, also for hosts of f88932a2.

**Saving.** A save writes the whole directory. So a version that only moves other hosts' groups is saved within 20 s. A second file of changes was rejected: f88932a2 would not read it after a rollback.

**Marks** are gathered for 50 ms by the directory's host that receives them. Batching in the state machine was rejected, since replicas of f88932a2 must count the same versions.

**The driver** already shared its reports in rounds. Its claim was still quadratic: it lists the wave, each step of each host caused a beat, and each order read it back.
Beats are now paced by the size of the wave, and hosts read the claim without its progress.

Admin kB for each host, from single runs on a busy machine. The changes were not measured one by one; the last column names those that bear on each step.

| | before, 50 hosts | before, 200 | after, 50 | after, 400 | |
|---|---|---|---|---|---|
| `init` | 127 | 356 | 63 | 77 | changes, compression, marks |
| `status` | 5.5 | 5.6 | 4.0 | 4.0 | one copy, compression |
| forward | 316 | 409 | 256 | 145 | changes, the claim |
| `repair` | 133 | 281 | 75 | 41 | changes |
| commit | 85 | 236 | 32 | 30 | changes |

The later figures in docs are higher for a rollout. They are of a later tree, on a machine where the driver is not short of CPU; the cause was not looked for.

## Links that wake slowly

A longer timeout would make every frozen process cost it. So a host's second counts from the moment that it is connected, and connecting may take 8 s.
A machine without power looks like a sleeping link, so each client pays that once for it, and then gives it only the second. `status` with such a machine takes 8 s where it took 1.
A starting host gives no such time, since a dead bystander would hold up every start. This was tested with a dialler that sleeps, and not on such a network.

## Who still asks everybody

The doors had already ended the fifth problem, so `Client.Leaders` and its endpoint were only deleted. Reading the door found more:

- With certificates and no password, a door tried every host at its start. It now tries 64.
- Its first command made it read from every group at once. It now reads from 500 a second. Without those reads, each group's first write would pay for one.
- It asked a host at random for its first topology, for 250 ms, which a sleeping link never meets. Every other try now goes to its own host.
- A client in doubt fetched the whole topology twice a second. The gap is now at least 1 ms for each group.

`CLUSTER INFO` at a door, the console's overview and `safe-to-stop` still ask every group or host, since that is their question. The first two share their answers, and are held to 500 reads and 300 reports a second.

## Wrong guesses, and what is left

- We expected a start to be flat once its traffic was. A profile of starting, founding and restarting 400 hosts shows no one cause: the cluster file is 2.4% of all CPU, the directory 2%, the topology 3.7% and collecting garbage 4%.
  Much of the rest is idling for longer on a full machine. Before `init`, a door also keeps reconnecting to its host, and a host then idles at 34 ms a second, not 20.
- Following a change still copies, hashes and validates the whole directory: 0.2 ms at 50 hosts, 1.2 at 400 and 36 at 10,000.
- The topology that doors and Go clients fetch is whole and uncompressed, and the cluster file is parsed by the supervisor, the door and the host.
- Hosts of f88932a2 send whole copies, and are sent them. Once the directory's hosts run this build, such a host answers `CLUSTER SLOTS` by polling the fleet itself, unless a door stands before it.
