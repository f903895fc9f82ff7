Decision: a starting host places no group, hosts name their copies of the directory by digest, and a bootstrap's intermediate versions are held back.
It holds, and is only the beginning of the wide part of issue 52. It was measured on at most 100 hosts.
Code: `Cluster.outline` in fleet/cluster.go, `placeGroup` in fleet/cells.go, fleet/digest.go, `keepFounding` in fleet/founding.go; tests in fleet/wide_test.go.

# Wide fleets

## The problem

A review of f88932a2 ran up to 400 hosts as processes, and found three costs for each host that grew with the fleet.

1. Every start drafted the placement of all groups twice, and a draft tried every cell for every group: 0.9 s of CPU at 400 hosts.
2. Every start fetched and parsed 13 whole copies of the directory, to learn whether the host was retired or given up.
3. A bootstrap makes a version for nearly every host. Hosts fetched those versions, and repeated their commands until their own copies showed them.
   400 hosts were not founded in 90 s, and had moved 6.8 GB.

## The changes

**1. The outline.** A host goes by the cluster file's hosts and the directory's place among them. Groups are placed by `init`, or once for a caller that asks
an unfounded host for its draft. Placement skips a cell whose emptiest host is no emptier than the busiest host of the best choice so far.

- Serving only the outline was rejected. A first host that has only join addresses founds the cluster from another host's draft, and would found one without groups.
- One rule read the draft's groups: `answer.accuses`. A host that has only the outline now holds its answers while it checks news of any group's recovery.

**2. The digest.** `GET /v1/directory` takes `If-None-Match`, and answers 304 with the tag that matched. The caller weighs that as if the copy had been sent, so no rule of belief changed.

- Asking by version was rejected, because the record of recoveries grows with no new version.
- The review's sketch named one copy. A host that checks news names two: its own, and the one that it has just heard. Otherwise every host fetches 13 copies when it first hears of the directory.
- An unfounded host's tag is that of its outline, so hosts that start together place nothing for each other.
- The sketch's compression was left out, and was not measured.

**3. The quiet bootstrap.** A host remembers which groups the directory has marked as founded at its word, and sends no mark twice, unless the directory is recovered or the host restarts.
Versions of an unfinished bootstrap that differ only in those marks share a tag, and a poll that names the tag goes on waiting.

- The sketch held every version of a bootstrap back for 10 s, and would have delayed a retirement or a recovery. With the shared tag, any other change ends the poll at once.
- A host whose groups get leaders at different moments still sends more than one command: 100 hosts made 107 versions.
- The test of held polls first counted copies in an ordinary `init` of 30 hosts. That proved little: 70 against 92, since a bootstrap on the fake clock is over
  before most polls. The present test stalls a bootstrap, and lets one cell go on.

## What each change gains

100 hosts as processes, 667 groups in cells of five, stores in memory, no load, on three cores that tests were using too. Each column adds one change to the column before it, and
0561af7e is their parent. Traffic is that of all admin ports, counted by nftables in a network namespace. There were two runs of each, with three single starts in each run.

| | f88932a2 | 0561af7e | 1. outline | 2. digest | 3. quiet bootstrap |
|---|---|---|---|---|---|
| one host restarts, CPU ms | 61 to 88 | 64 to 93 | 40 to 69 | 25 to 38 | 19 to 31 |
| its traffic, MB | 0.74 | 0.74 | 0.74 | 0.03 | 0.03 |
| all hosts start empty, MB | 31, 30 | 33, 28 | 34, 34 | 1.2, 1.2 | 1.1, 1.1 |
| `init`, MB | 130, 105 | 146, 162 | 168, 143 | 81, 82 | 17, 20 |
| `init`, CPU s of all processes | 19, 10 | 31, 30 | 42, 30 | 24, 30 | 16, 17 |

The last row includes idling for as long as `init` takes, so it follows the machine's load, which was lower in the runs of f88932a2. It shows no gain over f88932a2.
Why 0561af7e costs more than f88932a2 there was not found out.

At 50 hosts, in one run, a restart moved 0.38 MB on f88932a2 and 0.03 MB now, and `init` 23 MB and 6 MB. So a restart's traffic no longer grows from 50 hosts to 100,
while that of `init` for each host still does, from 0.12 to 0.18 MB: each host needs two or three copies.

One draft, in CPU ms, from one run with 6.67 groups a host. The layouts' hashes were the same.

| hosts | 250 | 600 | 1,000 |
|---|---|---|---|
| trying every cell, as f88932a2 does | 52 | 324 | 986 |
| skipping | 6 | 14 | 24 |

## What is left

- Nothing above 100 hosts was run. The issue wants 400 founded, restarted, rolled, repaired and committed, and the case for 10,000 on paper. The measuring script is not in bench/ yet.
- Any change after the bootstrap still sends the whole directory to every host, from five hosts. Send changes since a version, and let one host of each cell relay them.
- A host whose copy is out of date at its start is still sent up to 13 copies. It could ask for tags first, and fetch one copy of each.
- A start still reads the cluster file, and parses, hashes and saves its own copy, all of which are linear in the fleet.
- Each mark still costs each directory host a validation, an encoding and a save of the whole directory, and now a digest. That is quadratic in a bootstrap. Batch the marks.
- Placement still looks at every cell for every group, though cheaply. A heap of cells would end that.
- Hosts of f88932a2 name no copy, so they are sent whole ones, and send them.
- `CLUSTER SLOTS` making the directory's hosts poll the fleet, and links that take seconds to wake, were not looked at.
