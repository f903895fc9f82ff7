# Joining the two fleets' rules

4e5f285d and the shelf (259e59f9) each built some things that the other had not seen. [What was tried](../testing/take-up-fleet.md) has the evidence.

## A drain ends with the process, unless it is asked to last

The released runbook is `host drain`, `safe-to-stop`, restart. With the shelf's drain the first host stayed drained, and the second could never be spared.

| option | outcome |
|---|---|
| End the drain at a restart that changes the build | No. The same runbook restarts for a change of flags. |
| End it at an orderly stop, and keep it through a crash | No. A script that kills its host would be left blocked, and the rule is hard to state. |
| Delete the lasting drain | It loses the one way to keep a failing machine from leading after its next crash. |
| **`--lasting`** | Chosen. The default is the released one, and the shelf's tests needed only the flag. |

## One record of differences

4e5f285d keeps group ids in a note of each voter, until a checksum finds all equal. The shelf kept a sentence in one host's memory, until its next comparison, even one that a replica had missed.
Backups read only the sentence, and the healer read neither.

The note is now the record, since its format is released and 4e5f285d goes on honouring it after a rollback. The sentence is only wording. I first sketched one map with two rules for clearing, a weak one for the shelf's entries. One rule is easier to trust.
The price is that a kind whose snapshots vary by chance can stay on the record until it declares `SnapshotsVary`, which its commit needs anyway.

A host's own comparison writes only its own record, since no host takes another's word. So if that host dies before anybody acts, the fleet forgets the difference until the next leader's patrol.

A backup used to take the majority's state. In a rollout the majority may run the faulty build, so it now takes the comparison's reference, or fails.

## The healer's epochs

A command refuses if the claim has gained two epochs since its plan, since a pause and a later driver look like that. So does one automatic repair.
A counter of the healers' epochs in the claim would be exact, but replicas of 4e5f285d refuse or drop a new field. The claim that a healer puts back has the former driver's name and time, and every pause or driver changes one of those. That is enough.
It does not cover a healer that has failed, which puts nothing back, and may have cleared a pause. The command is then refused, and can be run again.

## Memory for a repair

4e5f285d's estimate never exceeded snapshot and log together. The shelf's shared out the leader's heap, but needed a field that the released report lacks.
The plan now sums what each host stores from the leaders' reports, and scales by heap over that sum if it is above 1, up to 8. Using the host's average replica as the bound was simpler, but gave small groups beside a large one eight times their size, which would block a repair onto an equal spare.

## Not done: a change of zone

Hosts of 4e5f285d copy only the addresses of an announcement, keep its stamp, and refuse unknown fields. Two copies would then hold different zones under one stamp, for good. It needs a command of the directory at a new level.

## `Budget.AwaitSync`

It is back with its tests, since it was public. The store does not call it: [the batcher](one-place-to-batch.md) spaces a host's syncs.
