# Taking up 259e59f9: the core, the replica and the store

Two lines of work, 4e5f285d and 259e59f9, were merged at ba9a1e0c. This is what was read and tried afterwards. [The changed checks](changed-checks-grow-engine.md) are listed apart.

## Tests that failed

**`TestEveryMixOfReleasesServesWithOneReplicaDown`.** 259e59f9 called a host *copying* for as long as a switch of backends was pending, however little there was to copy. The aim was to keep it out of its leaders' quickest quorum.
But fitness also decides transfers: a leader refuses a requested one to a less fit host, and gives one up if its successor gets worse. The test's hosts migrate without end, so they were nearly always unfit.
The rule is deleted. It had no test, and a drain or a real copy already keeps all followers prompt for a minute. A separate bit on the wire would have kept the gain, which is about one round trip for one batch of a small store, and was not measured.
Over 26 seeds, 25 cases failed before and 2 after. In those two the host really copies just then, and the policy rightly gives the transfer up or hands the leadership on. The test's own seed passes.

**`TestAGroupServesThoughOnlyItsProposerHadTheEntriesThatRot`.** Each side had mended [core-54](../bugs/core/core-54-rot-in-a-founding.md), and the merge kept only the campaign of blank founders. With two founders that needs the proposer's vote, which a shorter log never gets.
`ResignUnreadable` is back beside it. It was dropped in the belief that its proof needs blank founders never to campaign. It needs only that no other leader lies between the two terms. The model of founding does not have this rule; the simulator runs it.

**`TestConnectionsToTwoVanishedSecondMachines…`.** Likewise for [pauses-17](../bugs/pauses/pauses-17-a-connection-to-a-vanished-machine.md). The two fixes do not conflict, so both are in: any silent peer is dialled again after 1.5 timeouts, and a contested one at the first suspicion.

## Seeds

Each fix was applied to the commit at which the seed fails, and the seed then passed.

| seed | fails at | cause |
|---|---|---|
| 463; 417 with `--anchor`; 76016762 | ba9a1e0c; ba9a1e0c; 4e5f285d | [check-13](../bugs/check/check-13-no-vouching-for-silent-hosts.md): the simulated operator did not give the vouching that status asked for. |
| 2998 with `--anchored` | 2db1eb06. It passes at ba9a1e0c only because it is another run | [check-14](../bugs/check/check-14-a-rollback-without-its-anchor.md): nor did it follow a rollback's advice. |
| 101746 | ba9a1e0c | [core-154](../bugs/core/core-154-a-vote-that-was-not-needed.md), which is open, and has its expected failure. |
| 6037 | a later commit | [core-160](../bugs/core/core-160-one-wait-hid-another.md): status hid one wait behind another. |

## Rereading

| place | what was tried against it | result |
|---|---|---|
| Echoes and roll calls | An old host's answer to an echo has the echo's number. A roll call takes only its boot's rounds that were asked, and a recovery only its random number, so that takes a collision in 64 bits. One boot in 4,096 numbers its roll calls like echoes; such an answer reaches the policy with no cost, and still goes on to the roll call. An echo's reply has a cost in its term, and never reaches `Step`. | sound |
| `replica.remove` | A dissolution resets the group's count of boots. No replica can use one again: an invitation is answered with the dissolution, and a founding with "exists". | sound |
| `replica.beat` | Each call of 4e5f285d's tick was looked for. A replica that stops leaves its sleep and is never dormant. `cutQueriesShort` is now reached through `paceReads`. | sound |
| Whom a damaged replica asks | The sources of a refill limited only the questions. An offer or a snapshot that was already on its way from another peer refilled the replica, perhaps with the wrong state, and two waiting calls took turns at naming the sources. | **mended**: `TestARefillTakesNothingFromAPeerThatIsNoLongerASource` |
| The same, beside a forced recovery | A recovery that was probing went on after the state was set aside, if the void snapshot had to wait for room. In the other order, the void snapshot would have stored a tentative commit index. | **mended**: `TestNoGroupIsRecoveredFromAStateThatIsSetAsideDuringTheProbes` shows the first order. The second has a guard and no test. |
| The store's start, read-back, witness and deliveries | With the shipped drivers the order is that of 4e5f285d: the mirror's sync, its attestation, the witness, the mark, the anchor. A flag *in step* that a crashed start has left leads to `comparedUpTo`, which then demands the witness. | sound, but see below |
| Pebble's `Apply`, flat's preview | Two cuts of one run in a batch, a cut after an erase, and a compaction into a run, by reading. Each group's updates are one part. Runs need the floor 3. | sound |

**The store's tests did not test what ships.** Their rig gave flat `Previews`, which no shipped driver sets. So all but a few of 4e5f285d's tests of the way back ran against the flag in `STORE`, without notes or read-backs. The rig's default is now the shipped form, and the flag's tests ask for it.
The flag's code stays, unused by the product. It would save one sync of five, and has never met 4e5f285d's program after a power loss. Either try that and turn it on, or delete it.

## Sleeping groups

Five real hosts had 12 groups of three voters, at protocol level 3, with a timeout of 1 s. A proxy on loopback delayed their Raft traffic. The metrics showed the replicas asleep before each fault. A client then wrote to, or read from, each group at once, and checked each read.
The figures are the slowest of the 12, in seconds, from one run on three busy cores.

| | round trip 100 ms | 200 ms |
|---|---|---|
| no fault, write | 0.13 | 0.23 |
| a host is frozen, write; three hosts in turn | 0.59 to 0.68 | 1.06 to 1.43 |
| a host is killed, write | 0.48 | 0.94 |
| three hosts reboot, and the other two have sleeping learners; read, from their start | 3.2 | 4.5 |
| a host returns on an old disk, and a peer shows that; read, 4 s later | 0.27 | 0.56 |

No read was wrong. The old disk's replicas were refilled, and it lost its acceptance. A pause is a suspicion and five to seven round trips, counting the client's write, so it passes the timeout only by distance. No awake fleet was timed beside it.

News that comes while the host already sleeps could not be staged on real processes. `sleep_faults_test.go` in the simulator has that, the roll call, and the bound at three distances. All three passed without a change to the product.

A sleeping follower judges its leader's host by its own timeout, and not by the longer of the two. It also paces the pulses itself, so a peer's slower heartbeats cannot mislead it. That was read, and not run.
