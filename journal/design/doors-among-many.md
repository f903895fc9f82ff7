Decision: a door makes a route when a group is first used, asks that group's host about all of its groups, and fetches the topology only when a digest differs. The lists that grow with the fleet are read with a faster decoder.
Code: kv/bulk.go, routing.go and follow_topology.go, fleet/jsonfile. The program is bench/wide, and [the figures](../results/wide.md) are apart.

# A door among hundreds

## The problem

bench/wide got a step in which a client writes eight keys at every door. Among 50 hosts each door then dialled 56 connections. **Among 600 the step failed:** a write got `no leader with a quorum answered in time`.
After its first command each door read from every group, 500 a second, and so dialled every host. That is 300,000 reads a second and 360,000 connections.

Reading the client showed three slower leaks. Every door checked the list of hosts with the leader of the first group, every 5 s. Each doubt fetched the whole topology from the next host in turn, and kept that connection. And `CLUSTER REACH` pinged eight hosts at random.

## The first write to a group

It needs an index for its request id, and should go to the leader.

| option | verdict |
|---|---|
| Read from every group ahead of need | What failed. |
| Read when the group is first used | It costs each door's first write to each group one more round trip. With 4,000 groups that is most writes for minutes. It is what remains against a host of 4e5f285d. |
| Send `After` 0, and take `TOOOLD` if it comes | It is safe, and costs nothing as a rule. But in a group that has ever forgotten a client, a first write whose host fails would end as unknown. |
| Have the directory's hosts gather all leaders and indexes | They would poll the fleet for ever, and send 4,000 entries to a door that uses ten. |
| **Ask a host about all of its groups when one is first used** | Chosen. One question covers a cell, on a connection that is needed anyway, and no write waits for it. Any index is safe as an `After`, so the replica answers from its status, with no quorum. |

A door that serves keys of every group still ends up connected to every leader's host. That is in the traffic, and only a relay in between could change it, at the price of a hop.

## Following the topology

A digest of the hosts, members and moves takes about 0.1 ms at 600 hosts, by estimate, where a fetch takes several ms at each end. It is asked of a host to which the client is connected.
Those may all be out of date, so one chance in n+1 goes to any other host. After d doubts that has made about the root of 2d connections. The Go client shares this. It does not ask for leaders, since it trusts an index for only a second.

## What a start paid for

A profile of 600 hosts that start, are founded and restart:

| share of all CPU | before | after | change |
|---|---|---|---|
| reading the cluster file, five times for each start | 22% | 7% | Plain JSON is decoded in one strict pass. Only a file with comments, or a mistake, gets the tree that finds lines. |
| the supervisor looking for its door's socket | 7.7% | 1.0% | Each poll read the kernel's list of all Unix sockets. Now every 250th does. This one grows with the machine, not the fleet. |
| a door taking its first topology | 6.3% | 2.0% | Routes are made on need, and the text is scanned once, not three times. |
| parsing the directory | 3.7% | 3.6% | The decoder is twice as fast, and the second profile has a rollout's restarts too. |

The two profiles are not of the same steps, so they show what is left, and not each change's gain alone.

Decoding a directory of 600 hosts and 4,000 groups took 12.6 ms with `encoding/json`, 5.3 with `go-json-experiment/json` and 2.0 with `segmentio/encoding`, on a busy machine.
We took the second: it is the standard library's next version, and it refuses repeated keys, which the cluster file needs. A binary form was not built, since 4e5f285d must read the saved copy after a rollback.

**Wrong guess.** We expected the directory to lead the profile, as the list that is longest. It was the cluster file, whose reader had become careful since [the last measurement](wide-fleets.md).

## The dials that were left

A door's first use still dialled 35 connections among 600 hosts, and 12 among 50. That is not the fleet's size. 80 hosts on four cores are as crowded as 600 on 32, and dialled 33 and 36.
A host that had never answered counted as silent, so after 62 ms the door sent scouts to the group's other members, and dialled each. Across regions that would happen at every first use, since connecting takes several round trips.
Such a host now gets the whole patience of 250 ms. The price is that a client which first meets a machine without power takes that long to pass it over.

| dials a host in the step `use`, on a busy machine | before | after |
|---|---|---|
| 20 hosts on one core | 17.7, 16.5 | 11.3, 11.3 |
| 80 hosts on four, at the lowest priority | 33.0, 36.0 | 27.6 |

In the second row answers probably took over 250 ms, and then a scout is right. 600 hosts were not run again, for want of memory, and nothing was done about `init`.
