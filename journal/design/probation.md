# Probation: showing that a new build computes the same state

**Decision.** A host on a new build votes and applies, but answers nothing until its replicas have matched the old build's. A replica that differs voids its snapshot, which any other build repairs from a peer.
**It holds.**
**Code.** `internal/replica/{probation,remote_read,diverged,checksum}.go`, `internal/machine/{results,void}.go`, `fleet/{probation,rollout_probation,comparison,reference,refill,patrol,regression}.go`, `replay/`.

## The problem

A ledger with a planted fee of one cent was rolled out and committed. Checksums differed in all 64 groups, status said healthy, and 3,312 cents were gone. Going back did not mend the state.
The hard constraint was that the first rollout to need this starts from f88932a2. That build can hash its snapshot at a marker, for an operator, and nothing more. Its directory replicas drop any field that they do not know.

## Choices

**Who puts a host on probation.** An order from the driver would come after the first answers. A field in the directory would be dropped by old replicas. So the host derives it: a rollout is going forward, and this is not the build on which it began.
A driver of f88932a2 records no builds, which happily means that it causes no probation that it could not end.
*Wrong guess:* that a probation could begin while going back too. Where the old file had been replaced, every host came back on probation, and the last drain found no successor. An existing test showed it. Going back, a probation now only goes on.

**How it stays out of leadership.** Reusing the fitness `Stalled` needs no new number, but a leader on probation could then not tell a trusted follower on a slow disk from another on probation. `Damaged` makes old leaders call it unhealthy.
The new number 6 is above all that f88932a2 knows. That build compares fitness as a number, so it never picks such a successor, and still counts it as healthy. A full disk is reported in its place, since flow control reads that.

**Reads.** Passing them on needs a message that f88932a2 lacks. A `MsgChange` of an unknown sort would have been refused politely by old leaders, but is something that they cannot read. So the reader is told to try another host there.
A query's error cannot travel with its identity. The replica therefore runs a failed query itself too, and gives its own error if the text is the same.

**Undoing.** Three options:

| option | why not |
|---|---|
| The faulty build installs a peer's snapshot, then freezes until it is restarted. | It trusts the faulty `Restore`, needs a durable freeze, and does nothing for a supervisor's fallback. |
| Delete the replica, and let the leader invite it again. | It loses its vote and its seat. With three of five diverged, that must go one at a time, under a rule of safety. |
| **Replace the snapshot with a thin one that no files can satisfy.** | Chosen. f88932a2 already takes that for damage, goes on voting, and repairs it from a peer. |

So `rollout back` has no refill of its own, and a fallback, a restart by hand and a rollout to a fix get the same. It worked on real processes of f88932a2 at the first try.
A hard link in place of the copy in `set-aside/` would save one group's worth of writing at a time, but no room: the refill needs the same bytes again either way. So copies stop at an eighth of the free room. A wrong state can be recomputed.

A build that crashes before it is compared leaves snapshots that nobody has voided. The note of its unfinished probation tells the next build, which withholds its answers and compares for itself (`fleet/inherited_state.go`).

**Results.** A digest that restarts at each marker loses an interval whenever a replica misses one, and says nothing of what a restarted replica has replayed. A sum of hashes lets any two replicas compare any range for which both have marks.
Marks are thinned by the trailing zeros of their index, so replicas keep the same ones without agreeing on anything. It costs 12 ns a command (`BenchmarkResultTrail`).

**False alarms.** A Go map of two keys iterates in the other order one time in eight. Among five replicas, one given replica is then the lone dissenter in 7% of checksums, and some replica in 37%. One checksum and a majority would have quarantined sound replicas all day.
A wrong state stays wrong, so the same split must show in more than three of four of twelve repeats. Results cannot be asked for again, so they count only between builds.
What remains is a snapshot that depends on a replica's history in a stable way, such as the type numbers of `encoding/gob`. If some other group of the kind is scattered, that is taken as the explanation. Otherwise it looks exactly like a wrong state, and needs `Kind.Checksum`.

**When.** Comparing during the migration would overlap the two, but the mirror's snapshots make replicas miss markers, and less traffic has been seen by then. It runs after the migration, outside the `--limit` slot, so a wave grows by one comparison however many hosts it has.

**Who may quarantine.** A host's certificate cannot change the fleet, and should not be able to stop a peer. So a leader that finds a difference only asks the dissenter to compare for itself.

## What the first measurements found

- With 4,000 mostly idle groups on five hosts, one host's comparison took 96 s. The followers of an idle group heard of the marker's commit only with the next heartbeat, and four groups were compared at a time.
  A follower that waits for a checksum now asks for the commit index, and sixteen small groups go at once. Together those made it 1 to 4 s. They were not measured apart.
- One run had a p99 of 171 ms and a longest pause of 190 ms while hashing. That fits the 200 ms for which a marker waits for a snapshot to be given up, which on a leader holds up answers; it was not traced.
  A leader now lets its own snapshot end before it appends a marker.

On a quiet machine ([the figures](../../docs/results/README.md#comparing-replicas)), a rollout of five hosts with 300 MB took 5 s longer at the median, though the ranges overlap. Hashing accounts for about 2 s of that. The rest was not traced:
it may be noise, the canary's 2 s, or waits for the next wave's snapshots. At 0.12 s for 100 MB, 5 GB would add about 6 s to each of six waves; that was not run.
The p99 doubles while all five replicas hash at once, and nothing paces a single hash beyond the yield of all background work. Slowing it would trade the rollout's length for its p99, and was not tried.

## What a second reader found

- A host that had fallen back gave up comparing after 30 s without its peers, and then served the faulty build's state. It now withholds its answers until every group has been compared.
- With one old replica left, going back put a wrong state under the old build's name, and the majority then set aside the only right replica. A build's name does not say who computed a state.
  Hosts now say whether they have come back from another build, such hosts outvote none that has not, and going back stops at a dispute.
- A kind whose snapshot differs after a restore, which f88932a2 allows, lost a replica at each plain restart. Outside rollouts, a replica is now set aside only if its kind promises equal bytes.
- A leader that was being removed waited for ever to hand over to a voter on probation.
