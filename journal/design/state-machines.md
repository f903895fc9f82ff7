# The state machine's interface

Figures are from one 32-core machine with a load average of 55 to 90, on six of its cores. Compare them only within a row or a table.

## The problem
A trial of the library by a new user found that one command an `Apply` held bbolt to about 1,400 writes a second, that `Apply` and `Query` could
fail only by ending the process, and that a query of 2 s held a write for 1.9 s.

## Batches
`Apply(batch []*Command) error`, with the result set on each command. A slice of values would be a little cheaper, but `for _, c := range batch { c.Result = ... }`
would then compile, and lose every result.

The session table used to run each command itself. It now decides on all of a batch first, and is given the results afterwards. That is sound because no decision ever
depended on a result. A retry that is in the same batch as its first attempt cuts the batch in two.

We expected batching to be free for a machine in memory. It was not: the first read of each entry misses the cache, and that now stood alone. The peak itself
varied by a factor of two between runs, so we compared the apply job's share of the CPU profile (`bench -plan afloat/32/peak -profile`), three runs each:

| | share of CPU, % |
|---|---|
| one command a call | 8.7, 8.4, 7.3 |
| batches | 10.3, 12.4, 10.5 |
| **batches, after a loop that reads each entry's first byte** | 8.6, 7.7, 11.2 |

## Failures
The obvious way to reopen a replica is to restart all of it, Raft node included. We keep the node, and replace only the machine. The log is not in doubt, so the replica can go on
voting, and a group of three with one host down and one broken machine still commits. It uses the fitness that damaged stores already had, so leadership moves with no new rule.

The price of recovering from panics is that the simulator's own failures, which are panics, could be swallowed inside a state machine. It now records the first before it panics.

## Changes through a follower
The leader could have run the whole change, and replied at the end. Then a promotion that waits for a dead learner would outlive its caller, and happen hours later. So the follower
asks for one step at a time, and the leader keeps nothing (`internal/replica/relay.go`).

## Founding at the highest level is not the default
It is what a new cluster wants. But a group founded in the middle of a rollout would then pin its hosts' stores, and silently end the way back. So it takes `CreateAt`.
