# Checks that were changed, and whether that was right

When a fault test fails, we fix the system. A test that was itself wrong must be replaced by one as strict, and someone who did
not write the change must check that. This is that check, made by someone who wrote none of the code or the changes below.

For each I asked: was the old check wrong, and not the product? Does the new one still fail for everything else that the old one
did? Are seeds, faults, limits and workload the same? "Replayed" means that I built the commit with its old check, and saw
the seed fail as described. Where I could not, it says so, and the verdict rests on the code and the author's trace.

## The simulator

| commit | the change | was the old check wrong? | as strict? |
|---|---|---|---|
| 321a79b | A batch is owed once acknowledged, not once synced. | Yes. Replayed 5310 and 6377. In 5310 a restored disk lacked a vote that was synced and never sent, which no mark can know of. | **No.** It also let a *sound* disk lose a synced batch. **Tightened:** only tampering excuses that. |
| 321a79b | A mirror that cannot be read may be a mismatch. | Yes. Replayed 1447. That is the design, and another test demands it. | Yes. Only EIO is excused, only injection makes one, and the mirror must still verify in the end. |
| 321a79b, abfc8be | Entries may follow one that was never sent or synced. | Yes. Replayed 4523, 8536 and 14035. | **No.** After abfc8be, a sender could cite any term that nobody was seen to win, and was taken for its leader. **Tightened:** it must have stood for that term. |
| 321a79b | The operator vouches by any replica's configuration. | Plausibly: the unproven replica's own may be out of date. **Not replayed:** 7179 passes with the old check at that commit. | **No.** A removed replica's configuration could also call in the operator, and so hide a group that should have healed alone. **Tightened:** only a committed member's counts. |
| 321a79b, 0f39fa7 | Entries in doubt count as synced if the start finds them. | Yes. Replayed 29295. 0f39fa7 mends a panic in the new check, which I met on 5310, 7179 and 29295. | Yes. They count only where index and term are found on the disk. |
| 321a79b, d19e13d | The last probes wait for delayed messages, and for repeats in flight. | Yes. Replayed 21983: a late write filled a queue of 1 KiB, and "overloaded" was the right answer. **Not replayed:** 2510, whose trace ends in the same refusal. | **No.** Since d19e13d every run had a second 40 s to heal, even with no message delayed. **Tightened:** those get one request timeout, 3 s. |
| abfc8be | A host that is restarting has not healed. | Yes. Replayed 651 and 27823. | Yes. It demands more within the same 40 s. |
| f31e21e | Commits are also read from a leader's messages. | Yes: in the trace of 41263 the commit is there, in a message of a leader that was removed in that round. **Not replayed.** | Yes. Those commits get the same checks, and the rest of the change only adds rules. |
| 95fd47f | A second stall never shortens the first. | Yes. Replayed 37902. | Yes. Faults only last longer. |
| 77bdc15 | The test runs 200 seeds, and up to 2,000 until every situation is reached. | It failed no promise; it was a limit on coverage. | More seeds are checked. A situation may now be ten times rarer before the test says so. |

**Seeds.** 321a79b, 0f39fa7 and 95fd47f leave the plans alone. abfc8be, f31e21e and d19e13d each change what a seed draws in the
same commit as a check, so their seeds mean other runs than before. I found no fault taken away: outages still reach 5 s, and latencies
only gained slower values. The smallest queue fell from a quarter of the seeds to a sixth. But mixing the two kinds of change is the likely reason
why some seeds could not be replayed. **Mend a check in a commit of its own.**

With all four tightenings, and two new rules from [the planted bugs](../../test/mutants/README.md), seeds 1 to 20,000 pass; so do the next 20,000, on a
later commit. None of these checks draws a random number.

## Other tests

| commit | the change | verdict |
|---|---|---|
| 99708d5, 8ff3300 | flat's crash test accepts that a failed sync in `Reclaim` is final. | The old test was wrong. 99708d5 also skipped the comparison with the model, and 8ff3300 put that back. Now as strict, with the same seeds and load. |
| b791840 | Torture does not verify a retired host that has no folder. | Right: a retired host is owed nothing, and every folder that exists is verified. Not replayed. |
| f19895a | Torture answers a refused commit with a rollout forward, and tries again. | Needed for its new fault, a host that slips back. Looser than that: it would also forgive a needless refusal. Left, because end-to-end tests commit without a retry. |
| 7e46133 | The check on real machines gives a host a mirror before verifying it. | Right: its own script had dropped the mirror. It would not notice one that vanished unasked. Not replayed. |
| 029e3ce | Two stores on one machine are now of two clusters. | The old test demanded the bug: that a mark vouches for a copy which its host has left. Its steps remain as a second test, with the safe answer. |
| b355562, 58d84ce | The 8 MiB write of `TestAnyHostTakesWritesAndReads` got a minute, and a quieter machine. | A limit was raised after a failure, but in a test with no faults, beside a fix to the product. With the default timeout it passed for me 3 times of 3, alone, under `-race`. |
| 127c9c8 | Tests of the public API follow the leader, which may rightly move when a disk stalls. | Right in its cause, which I did not replay. But the test of a planned restart stopped counting, and would have passed with no handover at all. **Tightened:** there is one, and each new term is a handover's. The level test is as strict, but no longer has an `Upgrade` call wait out its blocker. |
| 07b09b8 | The test that torture catches a trusted old disk went from seed 1 to seed 5. | No reason is given, and it hid nothing: seed 1 still catches it, 2 times of 2, and takes 24 s. |
| 0f427e7 | On real machines, a status that fails no longer passes for healthy. | Only stricter. Runs before it may have counted a silent fleet as healthy. |
| 1250f43, bbf32b2 | Two tests of pacing state new rules. | The product changed on purpose, and they are not fault tests. |

## A second review

By someone else again, who wrote neither the code, nor these changes, nor the review above. All runs are of 3e0bd76 or its parent, on a
shared machine of 32 cores.

| commit | the change | was the old check wrong? | as strict? |
|---|---|---|---|
| 3e0bd76 | The simulator's operator also upgrades hosts for a raise that begins just after the storm. | Yes. Replayed 30857, 610980, 616440 and 688486. In each the first raise began within 6 ms after the faults ended, and a voter on the old release blocked it, as P3 demands. | In seeds, faults and workload, yes, and the level must still activate. **Slightly looser** in that branch: it adds 40 s, where 616440 and 688486 had 3 s, and the operator may also vouch and mend mirrors. That hid nothing here: with the old limit and upgrades alone, all four pass with the same hashes. None of seeds 1 to 10,000 takes the branch. Left. |
| 02d2587 | The four tightenings above, and two rules. | Too loose, as argued above. | Stricter: each edit adds a way to fail or takes away help or time, and none draws a number. The new rules catch `read-by-old-replies` (seed 7) and `standing-stale-counts` (seed 9). |
| 5f00a52 | Three tests that planted bugs got past. | Too weak; I did not run the old ones against the bugs. | Stricter. Every assertion remains. One workload changed, from five writes of a byte to five of 1 MiB, to widen the window for a wrong read. All three bugs are now caught. |
| 3af58d4 | A planned restart counts its handovers. | Too weak: it passed with none. | Stricter. The commit also lets the test of a hung disk retry its first transfer if the leader moves. That is set-up, before the fault. |
| 0f427e7 | A status that fails is not healthy. | Yes. With jq 1.6, `false \| jq -e .healthy` succeeds, and with `pipefail` it fails. | Stricter. The independent check's run 3 passed with it. |
| 049c6b4, db6db29 | `make test` runs the simulator and `e2e` last, without the race detector, and skips the browser. | No: this is for time. | The tests, seeds, faults and limits are the same, but **the run is weaker**. No target now puts those two under the detector (the hosts of `e2e` never were), `e2e` has less competition for the cores, and CI does not run the browser. Both passed for me under `-race`. |
| f0dfaae | `fleet` gets the cores to itself. | **Not shown.** Two tests ran out of their minute beside `e2e`, at a load average of 60 to 140. Starvation is likely, but [the record](make-test.md) has no trace that rules out a stall. | The limits are the same, but the conditions were eased after a failure. I ran both packages together, once, under `-race` on two cores at a load average of about 30 to 60. Both passed, so the failure is neither reproduced nor explained. **Later** it was [reproduced, and looks like starvation](make-test.md#the-long-tests-piece-by-piece). |

## A bug that the sweep found

Seed 5582 failed when I ran the tightened checks, on a rule that I had not touched: a wiped founder that had been removed kept its
replica for ever. a67b18c had just made a state machine with a past drop the message that would have told it. Fixed in b7aed77, with a test.

## A third review

By someone who did not write 42443e9, which tightens 3e0bd76. **The check is now as strict as the original** (f768891): the time limits,
seeds, faults and workload are the same, and the level must still activate. The extra 40 s, the vouching and the mending of mirrors are
gone. The only added help is an upgrade, and only if the run's first raise begins after the cluster has healed. It goes to every host on
the old release, not just the voters that block, as it does for a raise during the storm. Splitting `upgrade` out of `help` keeps its logic:
`afloat sim --seed S` passes with the same hash as at 3e0bd76 for seeds 1 to 200, 30857, 610980, 616440 and 688486 (204 of 204, one run each).

Since 54445af, `make test-full` runs the simulator and `e2e` under `-race`, which the second review found missing. I read that target, and did not run it.

## A fourth review

Of every change to an existing test, check or harness from 45900cb to **8a34a3f**, by someone who wrote none of them. Nothing in
the simulator or in `e2e` changed, and no test's seeds did.

| commit | the change | verdict |
|---|---|---|
| ef7be90 | kv's tests of pipeline order expect `MOVED` or `ERR` for `TRYAGAIN` and `CLUSTERDOWN`. | The product changed on purpose: the old replies made go-redis count twice. Each test still shows that nothing overtakes a failure, and four are new. **Looser:** three no longer showed that a refused command can be sent again. **Tightened** in ac0f24d, on a new connection. |
| ccabbdc | Two client tests answer scouts before they see the second attempt. | As strict: the same patience of 20 ms, and the same assertions. |
| 3a3d174 | The two tests of a claim lost in a recovery are rewritten, for a fence by name. | Right: the first fence broke a mixed fleet. They now try after every command of the recovery. **Looser:** any error passed, where one test had demanded `ErrSuperseded`, and so would never trying. **Tightened** in ac0f24d. The fence needs a driver and a host of this build. |
| 3a3d174 | The harness's supervisor names the release that failed. | As strict. It does what the real one now does, and the limits are the same. |
| 7653943 | `make test` compiles first, and skips vet and debug information. | The same tests, order, limits and detector. Compiling no longer counts against the limit of `examples/ledger`, which followed no failure. The detector no longer waits a second at exit, so it may miss a race in a goroutine that outlives its tests; `make test-full` keeps that for the simulator and `e2e`. CI vets by itself since 354cac1. Left. |
| a941493 | On real machines, the driver gets `--patience 2m` for 30 s, and the script waits 3 s between runs for 1 s. | **Eased**, after a run on 60 machines had halted. It is an operator's setting in a measurement, and no promise is judged by it; the independent check does not use it. But later counts of halts cannot be compared with earlier ones, and do not show that the default is enough. |
| 8a34a3f | The independent check gains large values, pipelines and an aimed power loss. | Stricter. The old clients, ballast and limits are the same, and the new clients cannot shorten a measured pause. `ERR` is accepted only in a pipeline, where it must mean "not applied". |
| 17b2352 | The collector's test expects 15% for 20%. | It follows a constant, and is no fault test. |
| others | The store's case "a declared restore" went with an option that only it set. The rest follow new names and signatures. | As strict. |

At ac0f24d, `make mutants` caught all 45 planted bugs and `e2e` passed, one run each. Seeds 10,001 to 70,000 passed at 3e01660.

**Three bugs** came of reading the product's changes, each shown by a test that failed first. A leader whose state machine hung kept its whole log in
memory, and appends that wait for the budget had no bound across groups (ba17698). Writes waited for a paced catch-up if the other follower answered but could not sync (b11c400).

## The test of pacing

Of 6076057, by someone who did not write it, on two cores and without `-race`. **The test was wrong, and the new one is as strict.**
Compactions go unpaced on purpose while level 0 is being compacted or is deep, and a writer that never rests can keep it so. With 3 ms added to
every read, the old test failed with "nothing was paced" (2 of 2 that finished in 25 s), and the new one passed (4 of 4). The limit and both assertions are the same.

| the product | the new test |
|---|---|
| unchanged | passes 130 of 130; in the 100 that were measured, after 4 to 6 MiB of the 64 allowed |
| paces nothing | fails 2 of 2 |
| paces compactions of level 0 | fails 5 of 5 |
| paces flushes | fails 5 of 5 |

The new wait has no deadline. It ends because nothing is written meanwhile and no fault is injected. A compaction that never ended would
show as the timeout of `go test`, and never as a pass.

I also read 9f3ca1d, where a replaying leader hands over, and found no harm; its test passes 3 of 3. Leadership cannot go round: the successor must be strictly fitter,
and must have applied all that was committed when the handover began. Writes are held only after that. If no voter is fitter, as when all are replaying, the leader stays, as it did before.

## A fifth review

Of every change to an existing test or check from a6566c3 to **131a6ca**, by someone who wrote none of the code, and none of the changes but those marked. Many were made before the
test was first committed, so there I put the stricter form back and ran it. "Planted" means that I put the bug into the product, and saw what failed.

### Bugs that it found

- **A pause of 2.1 election timeouts** (seeds 5102, 6039 and 13076 at e376abf, with no check changed; `make test` stops at 2,000). A follower was pulling a snapshot from a leader whose disk
  had stalled. The next leader offered the same one, and the follower waited for its retry timer before it asked, although no write could commit without it. It now asks at once.
- **A migration stood still for 30 s or more** if a replica was removed while the mirror waited for it to compact (two seeds, with `Create` restored as below). The mirror no longer waits for it.
- **An empty founder asked for votes for ever** (seed 38486 at 1b4ebe3). Its disk was restored from a founding that had lost, and the one that won had been dissolved. It now gives up.
- **A vote split with two of five silent** (seed 10293 at e3dd1d0). A voter stood back only once a term, and a false alarm 13 s earlier had used that up. Hearing its leader now renews it.

Each has a test that failed first. At f39ed24, seeds 1 to 52,000 leave one failure, which is **open**: in seed 22046 the leader's links flap, and its group pauses for 2.08 election
timeouts where P5 allows 2. One entry commits in the middle of the pause and no client hears of it, which probably restarts the followers' patience.

### The simulator

| the change | was the old check wrong? | as strict? |
|---|---|---|
| "Not applied" is held to the write, not to the attempt. | Yes: all attempts must now carry the same bytes, so the log cannot tell them apart. | For all that a client can see: a write whose attempts were all refused must never run. Both planted bugs of this kind are caught. But `ErrLevel` was exempt. **Tightened:** it no longer is. |
| A disk that returns may be proven, if its replicas equal those that last made promises. | Yes: step J demands it. | **No.** It also excused an old backup that lacked a whole group or a floor. **Tightened:** the disk must hold all that it did when it was taken away. With a mark planted that compares only boots, 175 of 3,000 seeds fail, where 171 did. |
| Only current members call `Create` at every start. | Only for a dissolved group whose founders have all lost their tombstones, which is rightly founded anew (3 of 18,000 seeds). | **No.** Removed founders no longer called it. **Restored** for all but that case. |
| Any founder in term 0 may delete itself. | Yes: it must give way to the founding that won. | Nearly. **Tightened:** it must hold no entry. A second incarnation fails another check. |
| Two EIOs may count as damage. | Yes: step K makes a lasting EIO damage. | **No.** Any two in a process's life did. **Tightened:** both must have struck the file that is called damaged. |
| An offline rollback may lose a batch that was synced and not acknowledged. | By reasoning, yes: the mirror is taken up without reading the authority. Not replayed: 18,000 seeds pass without the allowance. | Looser by that one batch, which promised nothing. Every other start still owes it. Left. |
| `ErrTooOld` is accepted once a group has outgrown its drawn session limits, and it ends a pause. | Yes: eviction was never reached before. | Yes. At the default limits it still fails. Only applying an entry yields that error, so the group was moving, and the probes that follow demand success. |
| Floors under the drawn batch and step sizes. | Yes. Without them 2 of 3,000 seeds miss the 40 s, and both heal when given longer: slow, not stuck. | The workload was eased after a failure, but the 40 s stands, and the old runs drew no small sizes at all. Left. |
| No impairment at a budget of 1 KiB; leftover lag is waited out; disasters skip doubtful disks. | Each would be a second fault, which the promise does not cover. Without the first, 1 of 3,000 seeds fails: writes held for three leaderless groups used up the budget, and a healthy group got `ErrBusy`. | These phases are new. Left. |
| The reserve grows with the segment size (seed 3481). | Yes. Without it 1 of 3,000 seeds fails: the least reserve was 2 KiB, and flat grows a file by 4 KiB. | The ratio is now 4 to 1, and in production 64 to 1. |
| A power loss never leaves a disk overfull; healing waits until no host is full; a mirror is taken up stale only in the storm. | Yes. A real disk is never overfull, and a loss after the faults have ended is a fault. | Yes. The same 40 s must now also end the fullness, and a full disk no longer excuses a stop. |
| The operator vouches in groups of under three voters, forgets a mark that blocks a founding, and does not vouch for a doubtful disk. | Step J reversed the first two. | Yes. Marks are forgotten only for a group that has committed nothing. |
| A garbled mirror may end in a mismatch. | The fault is new. | Yes: only on a disk that was garbled, and a switch to it is read back. |

### Other tests

| the change | verdict |
|---|---|
| The test of a hung leader's memory accepts `<` for `!=`. | **It had stopped testing anything.** The leader now hands over, so it measured a follower, and passed with its bug planted. **Restored:** all three hang, the leader must stay, the count is exact, and the bug is caught. |
| The tests of catching up at leisure were replaced. | Step L removed leisure, but two rules that remain lost their tests: one was gone, and the other set by hand what the replica must work out. **Restored** as three tests named `TestPacingEnds...`. With pacing planted that a busy group never ends, only the new test fails in `raft` and `replica`. Appends are no longer held, so their bound needs none. |
| The test of lane order sends a read for a heartbeat; the idle tests keep no rhythm. | Right, since heartbeats may take either lane, but neither new behaviour was tested. **Added:** a heartbeat sent with entries does not wait in a stuck lane (planted, and caught), and the idle tests under a rhythm. |
| `TestAStoreStartsOnADiskThatItsOwnGarbageFills` lets the reserve grow first. | The original made the disk overfull, which none can be. But the new one also **eased** the start. It now runs both ways. |
| A full group's refusal is tested at the leader, no longer through a follower. | **Weaker. Restored:** both. |
| `TestASnapshotThatAQuorumWaitsForGoesFirst` has no time limit, and one other snapshot must be unfinished. | The starved budget is stricter than a limit, but 15 of 16 could come first. **Tightened** to half; I saw none or one in ten runs. |
| The tests of workers, cold handovers and overload wait for conditions, or count commands, where the findings timed them. | Stricter about the cause: what was slow now never ends. The figures of 3 ms and 25 ms are only measured, by benchmarks, and no test holds them. |
| `TestALeaderWhoseStateMachineHangsDoesNotKeepItsWholeLogInMemory` gives its leader a wide window first, and the simulator shrinks the first window to 500 or 1,000 bytes, not 2 or 4 entries. | Windows count bytes now, so a fresh leader would append one of that test's writes and never reach the eviction that it checks. No assertion changed. |
| The test of a stream through a follower needs `AFLOAT_LONG`. | The same load and assertion; it passed 3 of 3. `make test` does not run it. |
| `TestAMarkDoesNotVouchOnce...` writes at the other path; a full disk no longer stops its host, and costs the mirror; the old program may roll back; the keeper's tests are gone. | Reversed by steps J, K and M. The successors demand as much of the new behaviour, and a failed sync keeps the old steps. |
| `TestQueuedWritesShareOneSync...`, `...MayBeOnAnotherMount`, both `rot_test.go`, the root's `damage_test.go`, Pebble's damage and pacing tests, torture's tagged hosts and `watchPauses`. | As strict: they follow new files and names. Pebble's bound on writing fell from 3 to 1.5. `FuzzEncodedBytes` went with its function. |
| The store's tests of a full disk got a reserve of 2 MiB for 1.3. | Raised after they were written, to the power of two that the option now demands. One was reported to fail under load at 99f98c7; it passed 40 of 40 with Pebble's new layout. **Not explained.** |
| `powercut` rests in half of its runs, picks the backend, and waits 2 min for 1 for a start. | The wait now includes a migration, and more cuts come near a switch. Its check and its failing control are the same. Read, not run. |
| fleet's tests of recovery, founding and leftover caches. | As strict or stricter. They name the dead hosts, as step J demands. The operator forgets a mark only in the new case that keeps one. |
| kv's tests of order expect a redirect to another host, and `TRYAGAIN` for `CLUSTERDOWN`. | Reversed by step J. Each still shows that nothing overtakes a failure. The test that dropped a connection went with that behaviour. |
| The stock clients get 15 min; redis-py may reorder a key that it sent to two hosts; go-redis may get EOF over TLS after a restart. | The time only guards against a hang. The allowances are exceptions to step J, which docs/kv.md traces to the clients' source. Neither can hide a duplicate or a loss, since the counters are still checked. Nothing bounds how often they apply. Read, not run. |
| After failures on one busy core, the full-disk tests retry an unknown outcome under its id, read through a leader that has stayed, and wait for "proven and following" after a restart. One first waits for its other follower. | The old ones were wrong: leadership may move, and a full follower is withheld on purpose. The count is still exact. But the disks were also filled again after the restarts, which would hide a host that forgets at its start that it is full, and that was a real bug (ba37f4b). **Restored:** it passes 135 of 135 on one core without that. |
| Pebble's test of a log that cannot be removed keeps no spares; a refill under load keeps no log; the simulator does not check the level of a replica that is being set aside. | The first two only make their faults sure to be reached. The third still checks the index. |
| `make test` no longer runs `raft`, `replica` and the store's sweeps under the race detector. | **The run is weaker**, for time. Two of those sweeps race real goroutines, and only `make test-full` now watches them. |
| **The reviewer's own** (f39ed24): the tests of cold handovers run on simulated disks, and that of a bad sector allows 500 rounds of 20 ms for 15 s. | Both had failed under `-race` on a machine with a stalled disk, which I did not replay. The assertions are the same. A second reader agrees: the old loop allowed up to 750 writes and the new one 500, and what the handover tests judge is connections, not disks. |

## The last changes

Of 621737f, and of every change to a test from 131a6ca to **1e5b97f**, by someone who wrote none of them. I read the code and **ran no test**.
Nothing in the simulator or in torture changed.

| commit | the change | was the old test wrong? | as strict? |
|---|---|---|---|
| 1e5b97f | The full-disk tests retry `ErrBusy` under the same request id, for up to a minute a write. Three had failed with it under `-race`, in a process that stood still for seconds. | **Not shown.** A stall can cause it: a write that is held for three quarters of an election timeout after a slow one is refused. But these tests have one writer, and no trace is recorded that rules out a fault in admission. | **No.** It never checks that there was a stall. A full follower that made its group refuse writes for a while would now pass, as would a full group that first says "busy". The retry also hides a refused write that took effect. The count is still exact. **So the retry was removed again.** Those failures stay unexplained. |
| 1e5b97f | `TestTwoUpgradesInARow` reboots each host that it wipes. | No. Since 42b15ec each of its 18 wipes would wait five election timeouts, so this saves time. | Yes, about upgrades: the same wipes, versions and assertions. The fault differs, since the host now looks new. `TestKillsWipesRestoresAndBlackoutsCostNoAnswer` and others in `thin_test.go` still wipe without a reboot. |
| 621737f, abb5e51 | After each restart, the test of three full disks waits for "proven and following", not "healthy". | Yes. A full follower is sent nothing that its group can do without, and another test demands that. | **No.** The count and the refusal are checked as before, now that abb5e51 has removed the second filling. But nothing shows any more that a host which restarted full ever catches up. **So the test now ends** by waiting until all three are healthy, once the delete has made room. |
| 1e5b97f | `make test` races 24 of the root package's 131 tests, four at a time, and runs them all without the detector. | No. It is for time, and it followed the failures above. | **No: the run is weaker, and its conditions were eased after a failure.** No full-disk test is among the 24. Only `make test-full` races them all, six at a time, with 60 minutes a package where it had 30. CI runs `make test`. No target repeats the run that failed. |
| 42b15ec | A new test of volumes that go missing a moment apart. | It replaces none. | It only adds a check. |

The independent check's own two changes were read by someone else afterwards. Its checker takes `DISKFULL` for a refusal, so that write must leave no trace, and it fails a run in which one full disk causes one:
that is a new answer, held to the rule for the others. Its fix in `kv/conn.go` (131a6ca) only stops a read of no bytes from counting as input.

## Tests that showed less than their names said

Each now fails with its mechanism switched off, by the [planted bug](../../test/mutants) in the last column.

| test | it was | it is | bug |
|---|---|---|---|
| `TestDeletedDataGivesItsRoomBackWithoutAnotherWrite` | satisfied by a size that was measured before the writes | made to see the store grow first | `room-deletes-not-weighed` |
| `TestAPanickingStateMachineStopsOnlyItsReplica` | without a second group | given one on the same goroutine, which serves through panics in `Query` and `Apply` | `failed-machine-stops-its-shard` |
| `TestTwoUpgradesInARow` | one counter as all three versions | three versions, each with a command and a snapshot format that the last lacks; every wipe must end in a restore | `level-snapshot-in-the-builds-format` |
| `TestANewClientWithAnAfterOfZeroIsServed` | only sessions, which never send 0 | raw ids with an After of 0, before and after the group has forgotten anyone; the old test goes on under another name | `sessions-refusal-without-index` |
| the store's test of damage in the new backend | true only of snapshots that are not shared | renamed to say so; two new tests show that damage to a shared one is noticed and repaired | `damage-in-a-snapshot-not-noted` |

## Seats, founding and stamps

Of every change to a test from 65a2d14 to **9c310e4**, and of the review's tests as they were taken in, by someone who wrote none of them.
"Deliberate" means that it follows from a deliberate change of behaviour, and demands as much of the new one.

**Eased, and restored.**

| the change | now |
|---|---|
| After a seed paused for 2.02 timeouts, ordeals kept the session table's real size. | They draw small tables again. That had hidden failures: see [the known ones](../../docs/reference/known-issues.md). I could not replay the seed. |
| The simulator no longer called `Create` again once a founder had left. | It does, unless the group is dissolved. |
| Torture accepted new disks before they had caught up, so nothing showed that they do so by themselves. So did the ledger's upgrade, `TestTwoUpgradesInARow` and `statemachine`'s refill. | They accept afterwards. Torture does so sooner only if status or a command asks. |
| Torture's missing volumes always took a majority, after a run had not reached the limit. | `few-missing-volumes` has the other cases. |
| `wantOneGroup` waited for 30 election timeouts. | Five, as before, with the stricter condition. |
| `TestAStateMachineWithItsOwnDiskIsGivenOnlyTheRest` no longer failed on a `Restore`, and fleet's test of missing volumes took any error. | Each demands its answer again. |
| `TestOnlyALaterInvitationEndsATombstone` gained a heartbeat, which hid a bug. | Its author restored it, with the fix (8647ee2). |
| The model excused healing after any vouching, foundings that overlook another, and `Recover` around a change. The simulator makes no byte copy of a store that was just vouched for, and its operator wipes a store with a lost founding's entry. | These are real failures, which had been made limits. They are judged [below](#six-checks-of-the-model). The simulator is left: without its two excuses, 1 more of 53,000 seeds fails. |

With the first two restored, 53,000 seeds leave four failures, which are listed with the known ones.

**Left as they are.**

| the change | verdict |
|---|---|
| Probes wait for steps that the storm has slowed. A disk that is all stale is not the one that was taken away. Files that no machine opens are not waited for. | As strict: the old checks were wrong. The wait comes after healing, and is bounded by the injected lag. Read, not replayed. |
| A disk that returns is no longer compared with the host's last promises. | Deliberate. Every commit is now held to the stores in the seats. |
| Most storms begin after the founding, and missing volumes are in fewer seeds. | For coverage, not after a failure. Each has a focus of its own. |
| `init` no longer refuses on missing volumes; claims, eras and stopping for strangers have lost their tests; stores are accepted before a change or a recovery; `Snapshot` may be 1. | Deliberate. The successors demand that the first history is unharmed, and the second reported. |
| The root's tests of lineage, founding, copies, failure, interruption, membership, progress and thin snapshots. | Deliberate, or stricter. |
| The tests of a lost proposer and of a first snapshot that cannot be restored show a remedy, where they first demanded that none is needed. | **Weaker than first written.** Both cases are documented limits, and lose nothing that was committed. |
| `TestReplicasAgreeAfterARecoveryThatWasCutOff` judges the first answer, and allows 12 or 13. | As strict: one write's outcome is unknown, and the replicas must agree. Three of three runs gave 12, the case that it is for. |
| `TestRecoverRefusesAnOlderBackupBesideANewerOne` waits for a sync. A stale peer with a newer log makes `Recover` refuse. | Stricter than before. The wait serves only the added assertion, and rests on a documented limit. |
| After a recovery that was given up, a stale read may answer from the first snapshot. | Deliberate. It still must not see the files. |
| The store's rigs, torture and the worn disks pass `AllowStale`. `TestTheOldReleaseGoesBackAloneUnderLoad` is refused first. | As strict: that was the only behaviour before, and the refusal has its own tests. |
| Frozen bytes were regenerated. | Deliberate: the formats changed. I did not derive them again. |
| `TestTheLastCopyOfTheStateIsNotDeleted`, `TestOneStoppedMachineDoesNotStopAHostsBackup`, and the ledger's tests of closing and damage. | Stricter. Damage now mends itself, so another fault stops the machine. |

All the review's tests of wrong answers and lost data are here under their names, and its four scripts are tests in `e2e` and `examples/ledger`.
Going back after a crash with the old program alone is not tested, since it does not work yet.

## Six checks of the model

Six checks of `spec/seats` failed against the rules as built. Someone who wrote neither judged each by what was promised.

| check | promised? | outcome |
|---|---|---|
| A byte copy starts after a vouching, and a write is lost. | **Yes.** Another position is "at most unproven, unless vouched for *since*", and here the vouching came first. It was true when given, and only one voter has copies. | **Still fails.** The schedule stays in one term and one boot of the original, so ending a vouching with either does nothing. |
| Two founders change disks, and two incarnations commit. | **Not as written:** it destroys a majority of the disks and accepts their successors, and P1 covers "any minority". **Yes** for disks that are not accepted: "any number of earlier stores may return, even together". | That version failed too, in two ways, and **is mended**: `ELECTS_UNACCEPTED` and `KEEPS_BOOT` are the old rules. |
| One founder loses its disk while `Create` is repeated, and the founding cannot finish. | **Yes.** A host with an empty disk "still catches up by itself" while a majority stays on accepted stores. | A dead leader's first entry reached one blank replica after it had answered, and the other was deleted. It **is mended** by [two equal rounds](../design/founding.md#a-leader-that-loses-its-disk). |
| `Recover` is exact around a change of members. | **In part.** It "refuses while a majority of voters that may vote answers". That forbids the schedule that was listed. It also *demands* refusals that `exact` calls wrong, so no rule passes both. | The promised part **is mended**, and is the check `strict`, which also found 240 of 20,000 random schedules. It leaves out a membership that is uncommitted, and that the survivor's newer log lacks. I do not take those for the group's voters; hearing a leader still stops such a recovery. |
| A vouching is needed, though no mark was lost. | **Yes**, but **the model was wrong.** Both schedules append a Rejoin on a late reply of a boot that has ended. The engine first probes that boot at the end of its log. | With `probes` the same seeds hold, and a million more. `TestALateReplyOfABootThatHasEndedGetsNoRejoin` ties that to the engine. Safety is still checked without it. |
| A learner's newer log blocks an election. | **Yes.** P5: with one replica down, "writes continue". One host down is enough, and the pause has no end. | **Mended:** such a learner campaigns, and hands over. The check is unchanged. |

**What failed.** Asking that *every* founder is accepted mends both holes in founding with one rule fewer. But a cluster's founding then no longer outlasts a wiped host, and
`TestAFoundingOutlastsAHostThatDiesOrIsWipedAtAnyPoint` rightly failed. The model also lacked the engine's rule that the first "blank" has everyone asked again. It has that now.

**Not tried.** A replica that has said "blank" could refuse entries until it hears of a commit, but a founding that lives would then need a second rule to release it.
A vouching could adopt the newest record that the replica has been told of, in place of a flag. That gives it a position, but candidates would have to send their records.

## Dual-writing and Pebble's own keys

Of every change to a test from 0b93d9b to **089438b**, and of the review's storage tests and scripts as they were taken in, by someone who wrote none of them.
Comparing the functions that each test of the store reaches, before and after, showed most of those that had not changed and yet tested less.

**Eased, and restored.**

| the change | now |
|---|---|
| The limit on Pebble's files after a churn went from 800 to 1,200 KiB, after it failed. | 800. **It hid a bug:** a reused log reported no size, so a sweep left spare logs full. Mended, and 40 runs of 40 pass. |
| Pebble's contract and its tests of harm no longer swept all the time. A short value file, a hole without entries, faults in reading and removing a log, and a power loss while space comes back were gone. | All are back, and pass. The log's faults now come at a start, which alone reads it. |
| `TestABitThatRotsAfterVerificationIsFound` passed even if nobody looked, since the former authority is read after a switch. | It waits for that reading first. |
| The read-back caught `TestADifferenceInTheLastWriteBeforeTheSwitchBlocksIt` and the simulator's garbling before verification could. So did the model's, whose `NO_VERIFY` failed only because it had been given a second bug. | In all three a wrong entry can pass the read-back. `NO_VERIFY` is one bug again, and `switch-without-last-writes` has its old check too. Its first form is `switch-without-copying`. |
| Five more tests of the store no longer reached a stale take-up, a spoiled mirror, the copy or an eviction, since the mirror does not trail and a brief shortage costs nothing. | They detach the mirror, or let the shortage last. All pass. |
| `no-inodes.sh` no longer started a host, or took it back, without inodes. | It tries both, and demands that the host comes back afterwards. Going back without any **still fails**, as [storage.md](../../docs/operating/disks.md) says. |
| `TestMountingTheVolumeThatStatusAsksForStopsNoGroup` recovered groups after a mount that came too soon. | Status no longer asks for that mount, and it takes away a majority of seats, so the first form no longer applies. But undoing it should be enough. **The recovery hid a bug:** without it 3 runs of 3 failed. f1ca3fe mends that, and the test no longer recovers. |

**Weaker, and left.**

| the change | why |
|---|---|
| `switch.pml` is searched for 3 and 4 writes, not 4 and 6. | Six no longer fit in memory. Four hold, and a partial search of six, of over 100 million states, found nothing. |
| `switch-readers-do-not-compare` has lost its simulator check. | The simulator catches it again, but first at seed 11,259. Its own test catches it. |
| `TestDamageThatWasRepairedDoesNotStopTheNextStart` flushes Pebble first. | Follows from entries being Pebble's values. Damage in its log used to be repaired, and now costs the store at the next start: [a limit](../../docs/reference/limits.md#storage). |
| Decay after verification does not block a switch to flat; no switch reads a shared snapshot; Pebble may write three bytes for one. | Deliberate. `Verify`, the scrub and an offline take-up of a small store still read it all. |
| The benchmark ages at 51 MB/s, after full speed filled the disk. | Not a fault test, and harder than its old form, which paused. `crowded` failed with it, until [the system was mended](../design/lasting-shortage.md). |

**As strict, or deliberate.**

| the change | verdict |
|---|---|
| The store's rig accepts a snapshot that was left behind. | Deliberate: the old refusal came at the snapshot's start. It is excused only after a switch and the closing of its backend, and a replica tries again. |
| `TestOnAShortDiskSnapshotsWaitForTheMirror` and the other tests of full disks. | Deliberate. They demand the same order of losses, and the first now states the purpose in place of the mechanism. |
| The other tests that detach the mirror, the holds, the simulator's rollback, the fleet's status, and the other three mutants' checks. | As strict, or stricter. |
| `TestThreeFollowersThatRestartEmptyUnderOneLeaderLeaveAMajorityItsSeats` has the leader hear them one by one. | Deliberate, with the same assertions. Hearing all at once has a test of its own. |
| Pebble's tests of runs, moves, early syncs and leisure, and their three mutants, are gone. | With the code. The test of a damaged value file demands more. |
| `TestAHostOutlivesMoreDataThanItsDiskTakes` | Unchanged. On Pebble it passed 28 runs of 28 on a busy machine, in 28 s at most, which does not prove that it cannot hang. |

The review's three tests of storage and its five scripts are here under their names, and but for `no-inodes.sh` none was weaker. Of the changes to `spec/seats`, I read the lists and the section above, and ran nothing.

## The last replacements

By someone who wrote none of them. The two tightenings of tests here are this reviewer's own. They keep every seed, fault, workload and limit.

| the change | was the old check wrong? | as strict? |
|---|---|---|
| `TestSnapshotsThatRotOnEveryHostUnderLoadCostNoAnswer` accepts that a host has replaced its broken snapshot unread. | Yes. In the failure the restarted host lacked the snapshot at 8,672, and all three hosts ended with one at 13,822, which `onRepair` has a peer take if its own is too old. Reproduced by giving the restarted host the newest snapshot, with the scrub off. | **No.** Any newer snapshot excused any peer. **Tightened:** only one that was too old for the restarted host, whose successor is new enough, and all that the host stores must then be readable. |
| `rig.fill` repeats until the disk's use is stable. | Yes: a reserve that grew between its two calls left the disk over its capacity. Read, not replayed. | Yes. It ends with no byte free, and is unchanged for a store that is not running. |
| `TestAMirrorThatKeepsFindingNoSpaceIsDeleted` waits for the eviction, and then for the folder to go. | Yes. The failure's status shows the old mirror gone and an empty new one: the test's fast clock ran past the state that it polled for. | Stricter in looking at the disk, but it no longer demanded that the store ends idle. **Tightened:** it does, unless the mirror is being made afresh. |
| `TestEntriesThatTheWriterHasCutAndPutBackAreReadFromTheDeviceAgain` lets a pass end first. | Yes. In its first form a pass was due, and did read the new copies before they were lost. A sector lost before that pass is found, and the take-up refused. | Yes. It fails 10 runs of 10 without the fix, and passes 10 of 10 with it. |
| `TestACommitDeletesTheMirrorOfAHostThatHoldsNothing` accepts the host. | Deliberate: a rollout now leaves an unaccepted store alone, which has its own tests. | Yes. The assertions are the same. |
| The model's `probes`. | Yes. Replayed: the Rejoin follows a late reply of an ended boot, and the engine appends none while it probes. Its test fails without that condition. | Yes. The same schedules hold with one vouching, and `KEEPS_RECORDS` and `VOUCHING_LASTS` still fail with it. |
| The model's `strict` for `exact`, around a change of members. | In part. In the schedule that now fails `exact`, both refusals are documented: one survivor hears a newer log, and the other a majority of its voters. | **Weaker, and left.** It does not demand that some survivor may recover, nor count a membership that the survivor lacks. Both are [limits](../../docs/reference/limits.md), and `exact` still runs without changes of members. It is stricter than plain `recover`, and catches `RECOVER_BY_OWN_LOG`. |
| Two founders change to unaccepted disks, not to any. | Yes. Replayed: both disks that hold the commit are destroyed, which P1 does not cover. | Narrower by just that, and wider in that the old disks return. It holds in 17,918,120 states, and both old rules fail it. Only `long.txt` has it. |

## The new vouching, and two rounds of founding

By someone who wrote none of these changes, from 6ea1191 to a02dc67. I ran the founding lines of `spec/checks.txt` and most of those on vouching, but not `long.txt`, and no sweep of the simulator.

| the change | was the old check wrong? | as strict? |
|---|---|---|
| A vouching needs no Rejoin (6ea1191), in raft's tests and in the model. | **No, the old check was right.** That Rejoin fenced the original of a moved store, and without it real hosts lost five acknowledged writes. | Restored in 30769d6, with that schedule as a test. |
| The judge's table loses two rows, and a resting leader and an overtaken reply are tested for the new ticket. | Deliberate: the flag passes nothing now. | Yes. Both tests fail when their rule is removed. |
| `TestALateReplyOfABootThatHasEndedGetsNoRejoin` | Deliberate: two voters get no Rejoin after a vouching. | **No.** It passed without the rule that it names. **Tightened:** a second test, with an unproven boot, fails without it. If the log has not moved on, such a reply does get a Rejoin, and two voters need another vouching. |
| The simulator's operator vouches by status (eeee826). | Deliberate: a vouching that comes before the candidates have spoken may not suit them. | **No**, since it vouched at every poll. Since 18642e4 it vouches twice at most, as the limits allow. That is still one more than before. |
| The simulator allows a vouched proof that is any record of the seat, a quoted one, or one that was just given up. | Deliberate. I did not replay seeds 6378 and 18058. | Weaker for a process that was vouched for, since it does not check *which* record. **Tightened** in raft's tests: six clauses of that choice could be removed unnoticed there, and now none can. |
| The simulator loses two excuses: copies after a vouching, and foundings that have merely lost a disk. | They hid known failures. | Stricter. New draws give seeds other runs. |
| The simulator's slowdowns (748069b). | It only adds. | Yes. Without its option it draws no other numbers. |
| The model of founding has terms, and asks in more rounds to heal. | Yes: it let a lost leader's entry pass any term, so no fence could hold. | Yes. It keeps that while the leader's disk exists, and every `fails` line of `checks.txt` still fails. The engine had no test of the round that does not count, and now has one. |
| The model drops `probes` and `VOUCHES_TWICE`, and a script replaces the walks for `LEARNERS_NEVER_CAMPAIGN`. | Deliberate. | Stricter. The walks no longer show that they would find that one variant. |
| The model's move to a copy got its assumption in three steps, each after a lost entry. | The action is new. | These are limits, and documented: the original and the voters that it would need have seen nothing of the move. The simulator did not then vouch for a copy, so only the model and two scripted tests covered that. |

My own test of status for two voters at first vouched as soon as one group needed it, and 2 runs in about 50 then needed a second vouching. The limits allow that, so it now waits until all three groups need it.

## The last batch, Pebble's lock, and Recover's count

By someone who wrote none of these changes, from a02dc67 to a783480, and the changes to the store and to Pebble before that. I did not replay seed 13166, nor run the scripts or the benchmark.

| the change | was the old check wrong? | as strict? |
|---|---|---|
| The writer's order has the note before the mirror's `Apply`. | Deliberate. | Yes. It is still an exact list. |
| Two known failures of the store became tests. | Their bodies are unchanged. | **No.** The one on a long log now ended before its assertion, so it passed without the rule that only appends reach the mirror first. **Tightened:** it fails without that rule. |
| The known failure of Pebble's lock became a test, and the tests of rewritten value files grew. | It only adds. | Stricter. |
| No Rejoin follows a vouching for a proven replica (8bf66e1). | Yes: the model refutes that Rejoin. | Yes. The count is still exact, and the test of a later copy gained a case with a reboot, which sets the flag. |
| The walks of `NO_RECORD` expect a stale read, not two leaders. | Yes: it named whichever failing schedule was shortest. | Yes. The variant must still fail, and a search of another shows that two leaders are noticed. |
| The simulator demands exactly a ticket that the process has synced. | Yes: a later proof may have a lower index. | Stricter, since any ticket with a lower index used to pass. It newly allows only one that this process has just replaced, or did earlier. |
| The crash test does not count the folder `SPARE`; `no-inodes.sh` and the benchmark demand more. | Deliberate. | Yes, or stricter. |
| Two commits reverted others' tests by accident, and two restored them. | | The restoring commits touch the same files, by the same numbers of lines. |

**`recover exact` with byte copies** failed in 33 of 200,000 schedules. That replacement is my own; the next section has a second reading.
The promise is that `Recover` *refuses* while a majority that may vote answers, and not that it refuses only when they can elect someone. In the shortest schedule, two old stores are a majority by the log of one of them,
though the survivor's own log has replaced both. Every failure comes from that count by an older log: without it, the same seeds hold. A change of members needs that count, and a refusal loses nothing.

So the same seeds now run with `stop`. A survivor with the newest log must be let through once the stores that this log has replaced are stopped, and that excuse exists only after a byte copy.
Every refusal that `exact` demands is still demanded, plain `exact` runs without copies, and `RECOVER_UNJUDGED` and `RECOVER_COUNTS_PROVEN` still fail. The case is now [a limit](../../docs/internals/edge-cases.md#replaced-disks-bootstrap-and-recovery).

## Short pauses and orderly overload

By someone who wrote none of these changes. I did not replay the simulator's seeds, whose runs have changed since.

| the change | was the old check wrong? | as strict? |
|---|---|---|
| `TestFollowersReplaceALeaderThatSpeaksAndCommitsNothing`, "forwards to it are lost", has a second writer. | No. The behaviour changed. | **No, and the product is weaker.** With one writer, as before, no write is done in 30 timeouts, where the leader was replaced within two. The other follower sees no fault, and defends it. |
| Its case of lost acknowledgements loses the whole control lane. | Yes: TCP does not lose one type of message. | **No.** It is now the ordinary case of a deaf leader. |
| `TestAHostThatIsCutOffOnlyFromItsLeader...` demands only that the others go on. | No. It never passed, and is now a limit. | **No.** That host still completes nothing. |
| Seven new tests of overload moved to `known_test.go`. | No. Their bodies are unchanged, and some of their cases fail. | **No:** their passing cases left `make test` too, and four rules lost their only guard. **Tightened:** two tests there guard those. |
| In the rig a lost entry blocks its lane, and the real detector runs. | Deliberate: TCP. | **No test loses only one group's entries any more**, and the engine would not notice that. `TestASlowGroupDoesNotShield...` now passes by the path's verdict. |
| Tests call `Lost` where they ran out a timer, and set the new windows. | Deliberate. | **No.** One no longer covered a write that was taken back, one did not see that its write was held, and one missed the shared window. **Tightened**, all three. |
| The tests of a blocked data lane first let the sender hear the other end. | No. A new rule had broken them. | **No. Restored:** the engine was mended, and a lane that is blocked from the start is found again. |
| A follower is needed after a real wait, a read comes half a timeout sooner, the first seconds of overload are not excused, and known failures became tests. | Deliberate. | Yes, or stricter. |
| `TestARestingLeaderNoticesAnAcceptanceOrAVouching` and the simulator's `CheckIdle` are gone. | The rules that they checked are. | Nothing to check: every message and every beat advances a replica. The first deletion is my own. |
| The simulator's network behaves as TCP does. | Deliberate. | **Weaker for liveness:** packets overtake only in a storm, and every loss is reported. A storm still loses, repeats and delays at the old rates. Silence now gives hints, which is harsher. |
| Goodput is always judged, and the aimed searches are ordinary tests. | It only adds. | Stricter. The full seeds need `AFLOAT_LONG`, and seed 28820 went because it means another run. |
| The operator's second vouching also waits for a pause or a stall to end. | Plausibly: both were spent while the only candidate could not speak. | **A little weaker**, twice eased after a failed seed. It is still two vouchings, but the documents speak only of hosts that stop or start. |
| The copies that shake hands have their originals cut off, and eight more cases do not. | Yes: an original now dials again at once. | Yes. The old cases keep every assertion. |
| A refused pull needs no level, and a request for a vote may quote a record. | Deliberate. | Yes. The first holds only for a message without data. |

**`recover exact stop`, second reading.** I ran 20,000 walks of each line. `stop` holds, as does plain `exact` without copies or without the count by an older log, and both variants still fail.
In the shortest schedule the survivor's log has indeed replaced the two stores that block it. The old check was not wrong, but demanded more than any document promised. The new one is **weaker** in just that way:
after a byte copy, `Recover` may need those hosts stopped. No refusal is given up, the excuse is empty unless a store is stopped, and the error and the limits say what to do. I accept it.

### A second reading of those changes

By someone else again, who wrote none of them, from 200e580 to 33e1ab7.

| the change | was the old check wrong? | as strict? |
|---|---|---|
| "Forwards to it are lost" has a second writer. | **No.** With one writer, the whole ten timeouts pass without a write. The promise assumes writes to each healthy voter, but the engine used to do better. | **No. Restored** as a [known failure](../../docs/reference/known-issues.md). |
| The case of lost acknowledgements loses the whole lane. | Its fault is one that TCP does not produce, but it used to pass. | **No:** a deaf leader is found by another rule. **Restored** in the same known failure. |
| A host that is cut off only from its leader need only disturb no other. | No. The limit is accepted, and the README states it. | **No. Restored** as a known failure, beside the new test. |
| `TestABlockedDataLaneIsFoundWithinAnElectionTimeout` is given the peer's report. | In part: its peer never reported, and a real one does. | **No:** the report takes no time. With a detector at each end, the verdict takes up to 1.3 timeouts if those are 200 ms or less. **Added** as a known failure. |
| The follower whose disk hangs gets one write in each round, not 200 in one. | Yes: a real inbox ends the round at the limit, and the rig has no such bound. | **No**, since a round may hold four. **Tightened** to four, with the same limit. |
| A host with too many peers has 300 ms to suspect one, not 200. | Deliberate: the shorter patience suspected sound peers. | **No. Tightened** to 240 ms, which is what the rule takes. |
| The set-up of the writes that wait for the next round, of the leader that answers no read, and of the drained leader. | Deliberate. | Yes. The assertions are the same. The read comes sooner because that leader is now replaced within a timeout. |
| The simulator's cuts, dials, order and hints follow TCP and the real detector. | Yes for liveness: the transport never loses one message in silence. | For safety yes, since storms keep their rates. It reports a loss at both ends, where a full queue reports it only at the sender, but seeds 1 to 2,000 also pass that way. |
| The slowdowns are ordinary impairments, and the searches ordinary tests. | It only adds. | Yes with `AFLOAT_LONG`, which `make test-full` sets. The search for flapping links covers the deleted seed's fault. |
| The second vouching waits for a pause or a stall to end. | Yes: it was spent while a fault still lasted. **Not replayed:** 10509 and 1003534 pass with the old operator on the commits that I tried. | The count and the time to heal are the same, and no seed from 1 to 30,000 needs the change. The documents now tell the operator the same. |
| The copies that shake hands. | Yes. | Yes. The leader lasts as long in the old cases as it did. Contrary to the test's comment, the seat that I watched gets no Rejoin during the drill, in either form. |
| A refused pull needs no level, and a vote or a founder may quote an unsent Rejoin. | Yes, or deliberate. | Yes. The quote is still excused only for the one process that stood in that term or led it. |

**Two EIOs on an entry that has moved** (seed 4105296 at dc3328d). The observer was wrong. The store [calls it damage](../../docs/operating/disks.md) if an entry gives EIO twice, a second apart, and cannot know which file holds it.
The observer now also excuses an error from a read of one entry, if a read that covered that entry had failed in the same backend and process at least a second before. That seed then passes,
and a store that believes a single EIO on an entry is still caught, by 3 of 1,000 seeds.
A second reader, who did not write it, agrees by reading the code. The old check asked more than the documents do. The new excuse needs the same entry and the second's gap, which the one for files does not, and it ends with the process.

**Three of those 30,000 seeds fail at 33e1ab7** whichever operator runs, and no check was changed for them. In 6077 a deposed leader reports as done the removal of a host that its successor has just added.
In 18406 a blob is never deleted, and in 22369 a group pauses for 2.03 election timeouts.

## Two things that the simulated operator left undone

At 33e1ab7, two seeds failed because the operator did not do what the documents and status ask.

- **5233812.** Two changes of members crossed and left two voters, of which one rebooted, so the group [needs a vouching](../../docs/reference/limits.md#by-design). The operator never vouched for a disk with flipped bits,
  though this one had lost nothing. Once the faults have ended it now does, if nothing else has happened to the disk and every start has found all that was synced. When and how often it may vouch is unchanged.
- **5119194.** A byte copy of a founder had the others give up an attempt whose first entry the original holds, which is [a limit](../../docs/internals/edge-cases.md#replaced-disks-bootstrap-and-recovery). The operator did not count it as an old copy,
  since it had no replica. But it was accepted, and that is all it takes. Such a copy now counts. A founding must still outlast a lost disk, or an empty folder on a second machine, with no store emptied.

Both allow help in a case that had none. No check, limit or draw has changed, and seeds 1 to 3,000 have the same hashes as before.
Seed 5001225 looked alike, but was the engine's fault: nothing reported that the history which won had been dissolved. It passes with the operator as it was.

A second reader, who did not write these, agrees with both by reading the code, and did not replay the seeds.

- The [runbook](../../docs/operating/recovery.md#when-a-group-has-no-quorum) has the operator vouch for any disk that was not restored or copied, so the old operator did too little. A disk that was also wiped, restored, copied or
  rolled back, or that came up short at any start, is still not vouched for. No check of safety is relaxed.
- An accepted byte copy is an old copy in the words that the limit had before, so the clause that was added there only spells it out. The excuse is as coarse as it was: it lasts for the whole run,
  and does not ask whether the copy ran during the founding. So in runs with such a copy, a founding that sticks for another reason may now be helped too.


## Three late changes

Read at 81b92f4 by someone who wrote none of them.

| the change | was the old check wrong? | as strict? |
|---|---|---|
| The observer also sees the batch that a store saves while closing. | Yes. It held the next start to a record that lacked a synced and acknowledged batch. Seed 6183496 fails at ac99da4 and passes there with the change, and the new test fails without it. | Stricter. That batch gets every check, and the next start must find it. The empty write that tells the outcome causes no sync. |
| The calm lasts until the abort of a garbled mirror has taken effect. | Yes. In seed 6188270 the calm ended at the instant of the abort, so the deletion had 3 s, where [the document](../../docs/internals/simulator.md) gives a migration 40 s. It takes 4.9 s, and a served snapshot is held for 5. | As strict as the document, though this one case has longer than it had. The 40 s are not begun again, and a failed mirror that stays is no longer excused. |
| `TestSilencesAddUpUnlessTheyAreShortOrRare` is a known failure, and two tests are new. | **No.** It passed until e0730ac, which gave up finding a data lane that flaps alone. | The old test has the same fault, cases and limits, and its three flapping cases fail. **The new ones do not replace it:** one stalls all lanes, which is easier to find, and the other demands the new behaviour. So the engine does less than it did, and `make test` does not show that. |

## Tests that failed now and then

Each has a file of its own, which says why the test was wrong.

| the change | file |
|---|---|
| `TestAMachineIsClosedThoughItsHostStopsJustAfterItsReplicaIsDeleted` stops as a host does. | [flakes-1](../bugs/flakes/flakes-1-files-deleted-before-the-replica.md) |
| `TestAConnectionThatIsReplacedAtOnceIsReportedAsALoss` reopens both lanes. | [flakes-2](../bugs/flakes/flakes-2-loss-needs-both-lanes.md) |
| The simulator's operator waits for slowed syncs before its last vouching. | [flakes-3](../bugs/flakes/flakes-3-operator-vouched-too-early.md) |
| `TestARecoveryDoesNotPassOverAStoppedReplicaWithANewerLog` has a group that does lack a quorum. | [flakes-4](../bugs/flakes/flakes-4-recovery-test-raced-an-election.md) |
| The meter of the overload tests makes up for a sleep that overran. | [flakes-7](../bugs/flakes/flakes-7-meter-slower-than-it-said.md) |
| `TestAFullLeaderHandsOverAndAFullFollowerStopsNothing` excuses measured stalls, and has an exact twin. | [flakes-9](../bugs/flakes/flakes-9-full-follower-test.md) |
| `TestAPeerWhoseLinkDiesInSilenceIsSuspected` opens both lanes from one end. | [flakes-11](../bugs/flakes/flakes-11-black-hole-missed-a-connection.md) |

A second reader, who wrote none of these, found:

| the change | was the old check wrong? | as strict? |
|---|---|---|
| flakes-1 | Yes. It demanded that files go with no tombstone stored. | Yes. Without the fix both new tests fail. |
| flakes-2 | Yes. A loss is reported only once both lanes are open. | Yes. It still catches the mutant `path-loss-not-reported`. |
| flakes-3 | Yes. The last vouching is meant to follow the storm, and a slowed sync is part of that. The seed fails at ea7e7c7, and passes there with this line alone. | Yes: no more vouchings, the same 40 s, and no check of safety is touched. |
| flakes-4 | Yes. Two of three voters were up, so the other refusal was right. | Yes, by reading: the same refusal and the same count. The vouching at its end only undoes the lost mark. |
| flakes-7 | **Not confirmed.** The old meter did run slow on a busy machine, but nobody has shown that this caused the one failure. | **It was not.** The meter saved up idle time without bound, so half a second's bytes passed in 3 µs. It now makes up only for a sleep that overran, and `TestTheMeterSavesUpNothingWhileItIsHardlyUsed` holds it to that. |
| flakes-9 | Yes. `withholds` and `hasRoomToPull` do on purpose what it forbade. | **It was not:** one stall excused the whole run. Now a stall excuses only what came before it, and 1 MiB at least must follow without one. It and its twin fail if `withholds` is switched off. |
| flakes-11 | Yes. The fault could miss a lane. | Yes, by reading: the fault now covers what it was meant to. |

## Quorums with unproven voters

| the change | was the old check wrong? | as strict? |
|---|---|---|
| `TestAnOldReleaseOnAWipedDiskIsSentNothingOfLevel2` demands that the stale host's backup is called partial (library-1). | Yes. It looked into the host through a backup that lacked acknowledged writes, and demanded that this succeed. | Stricter. The faults, the load and the checks of the log are the same, and the command must also fail and say why. **Second reader:** the old one did demand the bug, and this is stricter. |
| `TestFourSoundVotersServeBesideAHungDiskAfterTwoHaveRebooted` is now `TestTwoRebootedVotersOfFiveWaitForTheFifthOrAVouching`, and `TestALeaderThatCanCommitOnlyAfterAnElectionStepsDown` is `TestTwoRebootedVotersBesideAStalledOneCommitOnlyOnceItGoesOnOrTheyAreVouchedFor`. The latter's mutant went with the rule that it broke. | Yes. They demanded a quorum of four with two unproven, which [loses writes](../bugs/core/core-1-two-old-disks.md). | The same faults and limits. They demand that nothing is committed until the fifth returns or the two are vouched for, and that it is then, for each remedy. A second reader agrees: the old ones demanded the very quorum that loses writes. The new ones keep the faults and the 30 s, and the deleted rule could never apply again. |
| `TestAfterABlackoutFourOfFiveAreNeededUnlessVouchedFor` is `TestAfterABlackoutEveryVoterIsNeededUnlessVouchedFor`. `TestVolumesThatAreMountedAgainFromLastToFirstNeedNoVouching`, and the same script of the seats model, wait at the step where four served. | Yes, for the same reason. | Four must now wait. The steps that follow are unchanged, and still need no vouching. A second reader agrees: only the steps with four voters changed, in the tests and the model's script alike. |
| The simulator's operator vouches when a dead host or a lost disk leaves neither a proven majority nor every voter. Its storms, and both models, allow a minority of unnoticed old disks. `TWO_OLD_DISKS` is `OLD_MAJORITY`, and `ANY_BOOT_COUNTS` needs a third restore, within which the rule holds too. | Yes. It withheld a vouching that the rule now needs, and the limit of one old disk hid the bug. | More faults, and help only where the documents ask for it. A second reader agrees: the operator's condition is exactly the new rule, and still needs a lost disk or a dead host. The seats model puts back a minority only where the voters do not change, so a random test now does both. |
| The mutant `standing-no-pre-vote-clause` is caught by a test of three restores in turn. | No, but two no longer make a quorum. | The test of two stays. A second reader agrees: the new test needs the clause, where the old one no longer does. |
| The mutant `standing-rejoin-not-committed` names the test of tickets, and not `TestAWipedVoterDoesNotCommitForTheLeaderThatItVotedOut`. | No, but the deposed leader of that test now appends no Rejoin at all. | That test is unchanged, and the simulator still catches the mutant too. A second reader agrees: that schedule can no longer give a Rejoin, since the voter that would have to answer is in a later term. |
| Two tests of status expect the hosts in the command that it advises. | No. | Stricter. A second reader agrees: stricter. |
| Scripts of `internal/raft` that need a Rejoin which is never committed let the voters that are cut off answer heartbeats (`onlyButForHeartbeats`). `TestThreeFollowersThatRestartEmptyUnderOneLeaderLeaveAMajorityItsSeats` empties each disk in its turn. | No, but they got that entry from a leader that had no quorum for it, which [was the bug](../bugs/core/core-5-stray-store.md). | Their demands are unchanged. A second reader agrees: each still comes to the uncommitted Rejoin that it is about. Heartbeats carry no entry and no vote, so they help no demand to pass. |
| `TestCopiesOfThreeVolumesThatAnswerTheLeaderDoNotEndTheGroup` demands that no Rejoin is appended, where it demanded three. | Yes: no quorum could commit them. | The rest is unchanged, and a new test has the copies get their Rejoins in turn. A second reader agrees: the new test covers the Rejoins that the old one had. |
| The stage of `kv`'s tests answers the Go client's read of `afloat-index-N` by itself, and names a cluster. | No. The client now asks for both before its first write, and the tests expect the write to come first. | Yes. The answer has no index, so every test sees the same request ids as before, and none was edited. `kv/hold_test.go` plays that read itself. A second reader [agrees](#strangers-and-the-go-clients-stage). |
| The `SetAside` of five test machines (`failure_test.go`, `lineage_test.go`, `thin_test.go`, `stamp_test.go`, `diary_test.go`) and of the simulator does nothing if there are no files (library-2). | They followed the old contract, under which files without a stamp were overwritten and `SetAside` was not called for them. | As strict for any files that hold something or have a stamp. The simulator also fails now if unstamped data is overwritten or deleted. **Second reader:** right, and as strict. The machine of `failure_test.go` no longer shows that an ordinary failure sets nothing aside, but it has no files, and `stamp_test.go` and the simulator show that. |

## The backends' folders, and the power cuts

| the change | was the old check wrong? | as strict? |
|---|---|---|
| The store's test helper `wantFolders` passes over `set-aside/`. | It took every folder for a backend's, and a stale take-up now makes that one (storage-4). | It demands the same backends' folders as before. **Second reader:** it was weaker, since any test could then leave that folder, and no test needs it. The old helper is back. |
| `TestWhatARecoveryReplacesIsSetAside`, `TestARecoveryDoesNotCarryOutADissolveThatWasNeverCommitted` and `e2e`'s `TestAGroupThatLostItsMajorityCanBeRecovered` add a replaced replica's host before they look for the copy. | Yes. They demanded that a replica is set aside on mere news of a recovery, which is how [a rehearsal deleted a live group](../bugs/core/core-3-rehearsed-recovery.md). | The same faults and load. They demand that the replica stops on that same news, that it is not set aside yet, and that it is once its host is added. The first two also demand that it refuses reads and writes meanwhile, and has the recovered state afterwards. **Second reader:** the old ones were wrong, but the new were weaker in one point: a replica that was gone could not serve after a restart. It could now, which [was a bug](../bugs/core/core-3-rehearsed-recovery.md). `TestReplicasThatHaveMetARecoveryAcknowledgeNothingAfterARestart` demands that again. |
| `TestARetiredHostThatReturnsDoesNoHarm` demands that the retired host's first start is refused. | Yes. It demanded that the host starts, and stops only later, and in that time [it served the old history](../bugs/check/check-1-retired-hosts-return.md). | Stricter: the same fault and load, and the same error, before any port is open. `TestRetiredHostsThatServeStopWhenAPeerRefusesThem` and `TestHostsAreAddedReplacedAndRemovedInAMixedFleet` have a host that is told while it runs. **Second reader:** agreed. |
| The set-up of [fleet-1's](../bugs/fleet/fleet-1-retired-a-voter.md) tests fails, where it skipped, if the replacement was not cut off. | Yes. A skip would hide that the tests no longer reach their fault. | Stricter, and the cut does not depend on timing. **Second reader:** agreed. |
| The torture's operator vouches for the sound disks if an aftershock reboots hosts while a wiped one is still stale, and status asks for it. | Yes. It demanded that four unproven voters of five elect a leader. | The same faults and draws. Nobody is vouched for in any other case, and the lost disk never. A second reader agrees: it acts only after reboots beside a stale disk, and when status asks. It vouches for every sound host, so it does not check which ones status names. `e2e` does. |
| The simulator's operator gives the last vouching two election timeouts after no vote has waited for a dial. | Yes: see [the trace](../design/vouching-before-a-dial.md). | Still at most two vouchings, and the same 40 s. A second reader replayed the seed, and agrees that the engine was right. But the wait had no end while a wiped host refused dials, so it is now only for dials that began during the faults, which is stricter. A third reader checked that change (e0a0b93) by reading: it only shortens the wait, which now ends two seconds after the faults at the latest, and no draw or limit has changed. |
| `TestAnyMinorityOfOldEmptyOrCopiedDisksLosesNoWrite` takes 5 seeds, and not 30, unless tests are long (d5dd784). | No: this is for time. | Checked by someone else: **weaker in `make test`**, and the same 2,000 seeds when tests are long. It hides no failure, since all 30 pass. Of five planted bugs, 30 seeds caught two and 5 seeds one. Each has checks of its own. It now takes 30 again. |
| `TestALeaderThatStillReplaysAfterABlackoutIsReplacedSoonAfterTheOthersHaveFinished` and `TestLeadershipDoesNotGoRoundWhileAllReplayAfterABlackout` expect the term to which the first election [leaps](../bugs/library/library-4-same-terms-again.md), and not term 2. | They were right until then. | Yes: the exact term, so still one election, and then one handover. A second reader agrees: the terms are still exact. |

## A second authority

`TestHostsWithBadCertificatesAreRefusedAndGoodOnesNeedNoRestart` made its foreign authority by the very slip that [service-10](../bugs/service/service-10-second-authority.md) now refuses. It makes it before the cluster file names a folder. Its faults and assertions are the same.
A second reader agrees: the foreign certificate is still another authority's, and is put in place at the same step.

## Strangers, and the Go client's stage

Read by someone who wrote none of them.

| the change | was the old check wrong? | as strict? |
|---|---|---|
| `TestUnfinishedHandshakesCannotFillTheMemory`, and one case of `TestStrangersWithoutACertificateCannotCloseTheAdminPort`, are long tests (service-6). | No. They were new, and too slow. | Their bodies are the same. Each quick guard fails when its line of the fix is taken out. |
| `recordedSocket` has a `RemoteAddr`, and the test of layers has `lobby` in its lowest tier. | No. | Yes. No demand has changed, and `lobby` may import nothing of the project. |
| `kv`'s stage names a cluster, and answers the read of the index (app-1, app-2). | No. | Yes. Only keys that begin with `afloat-index-` are answered, and with no index. The tests with real hosts take the whole path. |

## Pipelines

| the change | was the old check wrong? | as strict? |
|---|---|---|
| `TestAFullDiskRefusesAWriteForGoodAndSendsAReadElsewhere` demands that a `DEL` pipelined behind `DISKFULL` in its slot is held back (service-9). | Yes. It demanded that it ran, against the promise "none after a failure". | It still demands that a `DEL` sent after the refusal runs on that connection, and frees room; and now that one for another slot runs. Checked by someone else: the old one contradicted the promise, and the new one keeps both checks of `Frees`. Right, and as strict. |
| `TestATransactionFailsWholeAndRunsNothing` reads its key on a second connection (service-9). | Yes. It demanded that a `GET` ran behind refused commands of its slot, in one pipeline. | The same commands and the same value, and the pipelined `GET` must now be held back. Checked by someone else: right, and as strict. The bodies of the known bugs' tests are unchanged. |
| `TestStockClientsRunLargePipelinesOnceAndInOrder` was given two exemptions after it had failed: keys that ioredis splits, and commands behind node-redis's "Socket closed unexpectedly". | No. Both are wrong answers, which the server cannot mend. | No, says its second reader. They now apply only during the rollout, and `e2e/node_known_test.go` makes the same check without them, and is expected to fail. A third reader checked that change: it only narrows both, the counters are still read back exactly, and the moved test of ioredis has the same faults. Within a rollout the test is still weaker than the promise. |
| `TestOnlyNodeRedisIsToldOfRunningHostsThatLeadNothing` takes go-redis for its other client, where it took ioredis (service-5). | It demanded that ioredis sees no empty range, and the fix shows it one. | The same demands of both clients. `TestIoredisIsShownOneMasterWhichIsNotAboutToStop` demands every byte that ioredis gets. A second reader agrees. |
| `TestStockClientsRunLargePipelinesOnceAndInOrder` has lost its exemption for ioredis, and `TestIoredisKeepsAKeysOrderAfterAHostRestartedWhileItWasIdle` restarts each host, where it restarted the first (service-5). | No. | Both only demand more. A second reader agrees, and saw all three cases fail without the fix. |
| `TestAGoRedisPipelineOverTLSFailsUnsentIfItsPoolHoldsFourClosedConnections` shares its steps with a test that is expected to fail (service-15). | No. | Yes, says a second reader: the same steps, and it still demands an error, and that no command arrived. |
| `TestShutdownAnswersWhatWasReadAndStartsNothingElse` waits until the reader has ended, and not only until it has been told to, before it sends one more command. | Yes. A read whose deadline has passed still gets what arrives before its goroutine runs. The server then rightly runs that command, and waits for an answer that the test never gave. On busy cores it hung about once in 150 runs, at ea7e7c7 too. | The same commands and demands, and the reader must now end while both commands are unanswered. It passed 2,634 times in a row on those cores. **Second reader:** right. A command that is read during a stop may run, so the old demand was a race. The new test no longer sends in the instant between the order and the reader's end, where both outcomes are right. Otherwise it is as strict. |
| In `TestAHostThatWasFrozenDoesNotTakeThatForTheClientsPause` the host freezes itself, as soon as it has answered the three clients (service-4). | Yes. Its first client was silent while the others connected and read. On starved cores that could be a real pause, which rightly opens a slot, and it failed three times in one minute. | The same commands, freeze and replies. With silence measured by the wall clock it fails 3 times of 3. It passed 11 times of 11 on those cores. **Second reader:** right, and as strict. The freeze still falls between two packets, with each reader waiting, and every reply is still demanded. I too saw it fail with the wall clock. |

## Founding a group again

| the change | was the old check wrong? | as strict? |
|---|---|---|
| `TestAFoundingWhoseProposerIsGoneForGoodCanBeRepeatedElsewhere` expects a refusal, and then success with `NeverServed` (core-9). | Yes. What the hosts say in it is what they say in core-9's test, in which a write was acknowledged, so both cannot pass. | The same faults, and the same outcome once the caller has given its word. It also waits until host 2 has its ticket, so that the refusal is certain. **Second reader:** right. One ticket beside two founders with nothing is just what a lost majority leaves. |
| The simulator's application, and the model's last `Create`, set `NeverServed` if the group has truly committed nothing (core-9). | They demanded that a founding ends with nobody's word, in states that cannot be told from a group that has served. | As strict about safety, and stricter by the model's new lines. A founding must still end, but may take that one more call. **Second reader:** right where a disk was lost, but **looser**: both also forgive a refusal after mere crashes, and the model does not delete the proposer's replica last. **Tightened** by `TestCrashesAloneNeverMakeAFoundingNeedTheCallersWord`, which fails without that order. |
| `TestPeersAreAskedOnlyByFewerThanThreeFounders…` is now `TestPeersMustAnswerOnlyFewerThanThreeFounders…` (core-4). | Its name was. | Only the name has changed. **Second reader:** only the name. |
| The model's lines for `KEEPS_BOOT`, and for `KEEPS_ANSWERS` with disks that are not accepted, also have `IGNORES_TICKETS` (core-9). | The new refusal covers for those two variants within these bounds, so they held. | With it switched off they are the searches that they were. The old clauses are still needed for a caller that sets `NeverServed`. **Second reader:** these two are as strict. But the lines that hold now leaned on the new refusal, which a fleet switches off. **Tightened:** the six of `checks.txt` also hold with `NEVER_SERVED`, two there and four in `long.txt`. |
| The mutant `founding-asks-only-founders` is caught by `TestTwoFoundersWaitForASilentPeerHoweverLongItTakes` (core-4). | Its former test gives up after a second, and a silent peer is now waited for longer than that in any case. | The former test is unchanged. The new one waits ten election timeouts. **Second reader:** right. The planted bug is the same, and is caught. |
| `TestNoBlankReplicaIsDeletedWhileAnotherCanTakeALostLeadersEntry` also runs with the proposer as the entry's receiver, and demands that no deletion is ordered while the receiver could take the entry. | It had become too weak. Since core-9 the proposer's replica goes last, which saved the group in its one schedule, so three planted bugs survived it. | Stricter: the old case and its demands are unchanged. The new case catches `founding-fence-stays` and `founding-vote-not-shown`, and the new demand `founding-any-second-round`, which by reading does harm only among more than three founders. Only additions. A second reader [agrees](#a-scout-ahead-of-the-write). |

## Pebble, the ledger and the power cuts

| the change | was the old check wrong? | as strict? |
|---|---|---|
| `TestALogThatCannotBeReadOrRemovedAtAStartLosesNothing` waits for the first call on a log before it closes. | On busy cores its `Close` could come before Pebble's background removal, and it then failed for having met no fault. | It still fails if no fault is met, and the faults and checks are the same. **Second reader:** agreed; the wait only makes the fault certain. |
| `TestASoundBookIsNeverCalledDamaged` runs in a process of its own when `go test` keeps a log for its cache. | Its limit on the size of files also failed a write to that log, and with it the package. | Its body is the same. **Second reader:** agreed; the child's failure fails the parent. |
| `tools/powercut` runs in a mount namespace of its own, and repeats an unmount that is busy for up to 30 s. | It took another namespace's hold on the mount for damage, and failed once on a mount that a killed process had not yet let go. | The faults, the load and the checks are the same. **Second reader:** agreed; an unmount that never succeeds still fails, and the child's status is passed on. |
| `TestReplacingTheTablesOfStatesLosesNothingWhereverThePowerFails` lets go of its own lock before it writes on. | Yes. A background write that was still in its hook waited for that lock, and the test hung, about once in 25 runs on busy cores. | Only the unlocking has moved. **Second reader:** agreed; the same wrecks are examined, and the writes that follow are the same. |
| The tests of Pebble's parity have 3 entries a group for 10, and 4 MiB of memory. | No, only slow. | **Second reader:** as strict. They still demand tables of several pages, harm the first, a middle and the last, and fail if nothing is mended. |
| `FuzzWalk` calls `newestMeta` itself, and the mutant `pebble-failed-copy-stops-it` patches the new condition. | No. The code that they follow was split or rewritten. | **Second reader:** yes. The same bytes pass through the same checks, and the mutant still excuses no failure. |

## The rig of the promises

These are of stages that were new that day. Their author made the changes. A second reader's verdicts follow the table.

| the change | was the old check wrong? | as strict? |
|---|---|---|
| `retired-calls` reads the refusal of a handshake. It had taken any answer with a cluster's name for a welcome. | Yes. At f3e4f02 a refusal had that name, and the host's log shows each knock refused. | Yes. It still fails at ea7e7c7, with seed 22. |
| `stock-pipelines` lets a pipeline of over 64 MiB be refused whole. It had demanded that some of each be done. | Yes. A server may refuse what it cannot hold, and promise 93 forbids only repeats and swaps. | For all other pipelines. Of that one every `INCR` must be refused and the counter be 0; at ea7e7c7 all ended unknown. |
| The background clients of `go-client` stay with their hosts. | Yes. They all followed a redirect to the host that was then frozen, and their own timeout was the pause. | Yes. The bound on pauses stays, and the stage still fails at ea7e7c7. |

The second reader wrote nothing of the rig or of the product, and agrees with all three. Each stage still fails at ea7e7c7 (`journal/testing/rig-runs/ea7e7c7-seed-31.txt` in commit ba9a1e0c), with a new seed.

- `retired-calls` now decides as a dialling host does, by the field of the refusal. If the rig could not read a welcome, its knock with a member's key would leave the stage undecided.
- In `stock-pipelines` only the plan of 96 MB can use the excuse, and only with a counter of 0. The same change added a check, that no sum is above its place in the pipeline. It alone caught two repeats at ea7e7c7.
  The stage has never demanded that a whole pipeline is done, and go-redis now has much of a long one refused. The tables say how much.
- The old pauses of `go-client`, of 4.04 s, were the rig's own timeout. Clients that stay still write through the five hosts that run, so a real pause would show.

No limit, load or fault of the first 21 stages differs from the rig that made the first table: their files and the checker are the same, byte for byte.
What they share has only gained options, such as TLS, which they leave off.
| The simulator gives half of a storm's restores and copies a new folder, and `keepsSeat` says no for a store that was left (storage-1). | It knew no folders. | Checked by someone else: yes. 27 of 62 got a new one, and the rest are as before. `keepsSeat` excuses a recovery only beside a disk that was lost or displaced, so an honest store that was called left would still fail a seed. A storm never moves an honest store, which only scripts do. |
| The simulator's `booted` takes the nearest boot, and not the latest that is near (storage-1). | With 43 random bits, two boots of one folder can lie within 2^32. | Checked by someone else: yes. It still fails for a boot that no process had. |
| The model's `hear` forgets an acceptance when the ticket changes (storage-1). | It followed the old `observe`. | Checked by someone else: yes. It does what `observe` does now, and `ACCEPTANCE_STICKS` refutes the old rule. |
| Six `seat-*` mutants follow the lines that storage-1 changed, and two tests in `internal/raft` pass a boot and a folder. | They no longer applied, or compiled. | Checked by someone else: yes. Each plants the same bug, for the same checks. The tests of core-2, flakes-5 and storage-2 only lost their tags. |
| The simulator's `checkTicket` lets an unproven copy of an accepted store take its original's record as its proof (storage-1). | That step is new. | It must stay unproven, with its seat, and the record must be of its own lineage in another folder. **Second reader:** agreed, though no seed could reach it until a shard knew at its start whether its store is accepted. The simulator now counts it. |
| The model's `SEATS_BEFORE_IT_KNOWS` has a snapshot in place of an acceptance, and the line for a third store is a walk with snapshots (storage-1). | Only a snapshot can hide the copy's record now, so neither would fail without one. | Each still fails. New lines show that the rule holds within the first's bounds, and within the second's without snapshots. **Second reader:** agreed; all seven lines came out as listed, each failure for the original's accepted seat. The walk finds it in 3 of its 20,000 schedules, which are fixed. |

### Two false alarms of the rig

Someone who wrote none of the product made these changes. No limit was changed.

| the change | was the old check wrong? | as strict? |
|---|---|---|
| `replace-again` holds the new host back until it is a learner in every group, and then resets each order to change members. It goes on only if all groups still count on the old host. | Yes. It let the command run in slices of 0.2 ms until a host's copy of the directory had the placement. The copy lags, and a slice lasts longer on busy cores, so three of four groups had once swapped already. The next fault then took two of their three voters, in a span that allows one. | Stricter: the command is cut off at the same step, but now in all four groups, where one had been enough. What follows is unchanged. |
| When a machine boots, the clients that wait on a connection from before its power loss stop waiting. | Yes. No answer could come, and each sat out its 4 s. If that held all of a group's clients, the group seemed to pause though nobody asked it. | Yes. Those attempts end unknown, as they did, and the clients ask again sooner. A pause is still measured from one completed write to the next. |
| A span may name groups whose pauses have no bound. The time at which a stock pipeline is given up also reads its counter. | No. | Only the new stages name any, and only groups that have lost their majority. |

**Second reader:** both old checks were wrong, and all three are as strict. At ea7e7c7 the new `replace-again` still finds the retired host, and 87 lost writes. Only a machine that has lost its power boots, and the waits end before it is plugged in, so no answer is cut off.
No earlier stage names a group. But `faulty-release` also names one that has a single sound replica, if that does not serve; the table then says so.

## The meter and the full follower

Someone who wrote neither the remedies nor their tightenings (b80c9e7 and 11aa979) compared each with its test at ea7e7c7, in one program.

**flakes-7: the old meter was wrong, and the new one is as strict. It stays.** The process was stopped and continued by signals. The rate is that of reads of 16 KiB, over 10 s.
The runs are of `TestLargeWritesThatOverloadTheNetworkLeaveTheGroupUseful`.

| stopped for | the old meter's rate | the new one's | failures with the old | with the new |
|---|---|---|---|---|
| no time | 100% | 100% | | |
| 80 ms in 160 | 67% | 100% | 0 of 4 | 0 of 4 |
| 120 ms in 180 | | | 4 of 4 | 0 of 4 |
| 150 ms in 200 | 36% | 99% | 4 of 4 | 0 of 4 |

At 120 ms the failure was the one that had been seen: one or two of 75 writes timed out. Whether that one run had this cause cannot be known. But the old link was not the one that the test names, and that alone is enough for the failure.
Neither meter was ever more than 20 ms ahead of its rate, for any size from 1 to 900 KiB. The new one may pass what it owes in a burst, and keeps that debt while it is lightly used, but only as much as one sleep overran.
That writes time out on a link which really is that slow is [a known limit](../../docs/reference/limits.md#pauses-and-overload), and not this test's subject.

**flakes-9: the old test was wrong, and the new one is as strict, with its twin.** With the process stopped for 350 ms in every 750, the old one failed in 1 run of 30, and the new one in none.
The failure was the `ErrDiskFull` that had only been inferred: the leader hears no follower with room, and refuses by its rule.

Four bugs were planted: the full follower is always fed, or at every 64th entry, or just once for four entries; and writes are refused though a quorum has room. Each failed both tests in 10 runs of 10.
A fifth, that a full host pulls a snapshot of any size, failed neither. The new test does excuse a fault that comes only before a stall of 150 ms or an election.
`TestAFullFollowerIsSentEntriesOnlyWhileItsGroupNeedsIt` has no such excuse. Stalls that never end fail the test by its time limit.

## A vouching waits for the other voters

Changed with [core-11](../bugs/core/core-11-vouching-outvotes-a-witness.md), by its author. A second reader agrees with both: each needed an election at once on a vouching, beside a silent voter, and each keeps its assertions.
The first now waits out the silence before it asserts, so that only the unsynced standing can be what holds the candidate back.

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `TestACandidateCountsItselfOnlyWithTheStandingThatItHasSynced` | With the clock stopped, it had a candidate win on a vouching before the third voter could answer, which is the bug. | The candidate's clock moves one timeout while its disk is stalled. It must still not pass the pre-vote, and must still win at once on the sync. |
| `TestAnOriginalThatIsCatchingUpDoesNotElectItselfByAnEarlierMembership` | Its setup elected the vouched copy in the same way. | Only the setup differs: the copy's clock moves one timeout, and it must then lead. |

## A handover for a stranded host

Changed with [pauses-3](../bugs/pauses/pauses-3-a-stranded-host.md) and pauses-8, by their author.
**Second reader:** both old tests were wrong, and both are as strict. The first could not hold together with the promise that any replica takes a write; the new one keeps its count of 200, and bounds each write besides. The second always asked for one write only.

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `TestAHostThatIsCutOffOnlyFromItsLeaderDisturbsNoOther` | It demanded that host 1 stays leader, so that host 3 could never be served. | It has the same cut and load, and two more writers. It allows one handover and no other election, and no write through hosts 1 and 2 may fail or take over a twentieth of a timeout, also in 30 more timeouts with transfers back. |
| `TestALeaderWhoseLinkIsSlowDoesNotPauseAWriterOfLargeValuesForGood` | Once mended, it wrote gigabytes to simulated disks, and ran out of memory. | Its writer stops after the first write that is done, which is all that it ever asked for. |

## Stale take-ups are drawn more often

`TestEverySeedKeepsThePromises` demands that some seed reaches "replica that was stale counts again after an undo". That was so rare that none of 10,000 did after an unrelated change.
The simulator now takes a mirror up stale, and undoes that, more often where it may. No check, bound or required situation changed.
**Second reader** (by reading): as strict. Only chances moved, and every earlier choice can still be drawn. A plain kill there, and a stale take-up that is not undone, have become rarer where a host may lose data.
**Second reader:** agreed; only the odds of faults that were allowed before have risen. But each seed is now another run. No untagged test pins one. The two tagged seeds then passed, and so showed nothing. Each of their bugs now has a test that rests on no one seed.

## A pipeline waits for a second, not for a hundred refusals

`TestAPipelineWaitsForAnOverloadedGroupAndIsNeverToldToTryAgain` refused exactly 101 attempts, and that count was [a bug](../bugs/pauses/pauses-4-overload-of-links-that-drop-packets.md). It now refuses all,
and demands the same replies, after a second at the least and 101 attempts at the most.
**Second reader:** the count was the bug, since the documents promise a second. The new test is as strict, and a second one bounds the wait from above.

## A seed that no longer showed its bug

`TestTheSeedWhoseGroupPausesTooLongBesideFlappingCuts` was expected to fail, and passed. [Fixed cuts](../bugs/pauses/pauses-10-cuts-that-change-their-shape.md) with the same bound take its place, and fail.
**Second reader:** right, since a seed that passes shows nothing. The new test has the same bound, and fails each time, at 2.122 timeouts. It also counts writes through the impaired host, which the ordeal does not, so a mend needs a sweep of the ordeal too.

## A scout ahead of the write

Three tests of the Go client now make sure that the write is the first request ([flakes-14](../bugs/flakes/flakes-14-a-scout-ahead-of-the-write.md)).
**Second reader** (by reading): the tests were wrong, and are as strict; three others cover the read before a first write. The last changes to `TestNoBlankReplicaIsDeletedWhileAnotherCanTakeALostLeadersEntry` and
`TestAGroupThatHasGrownIsNotFoundedAgainWhenAllItsFoundersAreLost` only add checks.

## A second `init`

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `TestAClusterWhoseDataIsMeantToBeGoneCanBeFoundedAgain` | It demanded that a plain `init` found anew on hosts whose volumes are all missing, which is [the bug](../limits/impossible-init-again.md). | It demands the refusal, deletes the note as that advises, and then demands all that it did. |
| `TestAStrangerClusterIsRefusedAndReportedAndStopsNothing` | Its setup founded the second cluster in the same way. | Only the setup differs: it deletes the note first. |

**Second reader:** both were wrong, and are as strict. The first gains a demand, and the second keeps all its own. Each passed ten runs of ten on busy cores.

## Files of a group in memory

The simulator no longer fails a run in which a machine in memory is closed as removed while unstamped files lie in its group's place ([core-12](../bugs/core/core-12-files-of-a-group-in-memory.md)). Such a machine has no files to delete.
The check is the same for the kind that has, and both kinds still need a removal or a dissolve. A script replaces `TestTheSeedWhoseHostDeletesTheFilesOfADissolvedGroup`, since a seed is another run after each change to the engine.
**Second reader:** right, and as strict. The files that the clause guards are opened, and so can be deleted, only by the kind on disk.

## Listening after a reboot

The scripts' helper `campaign`, in `internal/raft/world_test.go`, holds an election without moving any clock. It already let each follower's leader expire, and now ends [an unproven replica's listening](../bugs/core/core-13-witnesses.md) too.
Without that every such script would meet a refusal, and those that expect no leader would pass for the wrong reason. No script's steps or assertions changed.
`TestALeaderThatStillReplaysAfterABlackoutIsReplacedSoonAfterTheOthersHaveFinished` counted its times from the start, and so demanded an election within half a timeout of a blackout. It now first lets the 1.3 timeouts pass that the listening adds. Its other times and its assertions are the same.
**Second reader:** the helper is right, and scripts that move the clock still meet the listening. The test was eased to fit the delay. An unproven group cannot both elect in half a timeout and hear a witness, so that much is a recorded cost of the fix.
But the test lost its first times, and has them back: it also runs the same blackout under `TrustDisk`, where nobody listens, with no shift. That case fails if a leader takes the log that it inherited for a sign that all are slow.
**Second reader** of those cases: as strict. They have the first times, and both terms are still exact. A leader that takes its first, empty measure for all being slow fails them, as it fails the shifted ones.

## A ticket that keeps its proof's index

The simulator's `checkTicket` let a replica that [meets a recovery](../bugs/core/core-3-rehearsed-recovery.md) store a ticket with no proof. It now expects one with the index of the former proof, and term 0, since that step has changed.
**Second reader** (by reading): as strict. It still allows exactly one ticket, with the same seat and no vouching, only as unproven, and only in a history that was replaced. The former ticket is now refused.
`keepsSeat` still compares terms, so it takes such a store for one that was left if it has moved. That is as before, and means that only the script guards this fix.

## Damage and restored volumes

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `TestANewerBackendThatAStartCannotCompareMakesTheReplicasStale` | It was not. Three of its cases are mended ([storage-2](../bugs/storage/storage-2-a-newer-mirror-is-kept.md)). | The fourth moved, unchanged, to `TestANewerBackendThatSTOREDoesNotNameMakesTheReplicasStale`, which is expected to fail. |
| `TestANewerMirrorThatAStartCouldNotReadStopsTheStoreOnceItCan` | With the same fault as the case "it is unreadable" above, it needed the start to miss the newer mirror. | The fault now hides the file beside the mirror too, as a volume that is away does. The assertions are the same. |
| `TestARefusalTouchesNothingAndStatesTheRemedy`, "a damaged record" | It demanded a refusal for the one bit that [storage-20](../limits/impossible-damage-while-down.md) mends. | It turns two bits, and demands the same. |
| the check of the planted bug `pebble-sync-does-not-wait` | `TestASyncBesideApplyCoversEveryBatchThatWasAppliedBeforeIt` caught it in only 2 runs of 20 on one core, since each full memtable syncs the log too. That test stays as it is. | `TestEachSyncWaitsForTheLog` caught it in 20 of 20. |
| flat's `testdata/sample.hex` | It was not. Each checkpoint has [a second checksum](../limits/impossible-damage-while-down.md) now. | Only that word and its header's checksum differ, and ea7e7c7 opens such a store. **Second reader:** agreed; in each of the two headers only those eight bytes differ. |
| the store tests' helper `files` | It failed `TestAStartOnADamagedAuthorityDoesNotCloseTheWayBack` once, when Pebble deleted an old file between the listing and the read. | It leaves that file out, as a listing a moment later would. **Second reader:** agreed; a file that a refusal had deleted would still differ from the listing before. |
| `TestABitInALongEntryCostsAtMostThatEntry` | In 3 runs of 100 the rig's small memtables had Pebble flush the entry into a value file, where a turned bit rightly reads as damage. | With memtables of the default size it is always in the log: none of 200 failed. The demands are the same. **Second reader:** agreed; the bit, the sizes and the demands are as they were, and only the log can put one bit right. |

**Second reader** of the first four: agreed. The moved case has the same steps and demand. The second only hides one more file, and the case without that is the mended one. Two bits are the least damage that is still refused,
and the planted bug fails the new check.

## A switch reads the log again

Changed with [storage-9](../bugs/storage/storage-9-a-switch-reads-again.md), by its author. Each old test demanded a switch on old verdicts, which is the bug. Each new one keeps its store and its faults,
and online it writes after every step of the switch, which must be small and leave the mirror attached.

| old test | new test | what it demands |
|---|---|---|
| `TestTheWayBackReadsOnlyWhatIsNew` | `TestTheWayBackReadsEverythingOnceAndCopiesNothing` | Exactly the bytes that are stored are read back. As before, nothing is copied. |
| `TestWhatWasVerifiedSurvivesAPowerLoss` | `TestASwitchAfterAPowerLossReadsAllOfTheMirrorAndLittleOfTheAuthority` | The same count. The verdicts must still survive, which shows in how little of the authority is read. |
| `TestGoingBackAfterARestartReadsOnlyWhatIsNew` | `TestGoingBackAfterARestartReadsEverythingOnce` | The disk gives the whole store, and no more beyond that than the old test allowed. |

The option `RereadBytes`, by which tests and the simulator made a small store act as a large one, is gone, since all sizes now take one path. `FuzzWalk` calls the same walk in two steps.

**Second reader.** Agreed. Each old bound forbade the reading that the promise demands, and each new one is exact or has the old slack. No test lost a path with `RereadBytes`, since only one is left.

## From memory to disk

`TestABuildThatMovesItsStateToDiskCanBeTakenBackBeforeTheCommit` no longer passes if the old build refuses the store. It also has a new group, a store of ea7e7c7, and the commit ([app-4](../bugs/app/app-4-from-memory-to-disk.md)).
**Second reader**: stricter. It has the same builds, writes and kills, and every host must now serve at its first read, where one had 10 s. Its "store of ea7e7c7" is one without the new file, which is all that the presumption looks at.
Its two groups shared one stand-in disk on each host, which the race detector caught now and then. The second reader gave each its own, and changed nothing else.
A third reader agrees: the builds, writes, kills and demands are the same, and one group's files can no longer be set aside by the other.

## Silence is no consent

The first half of `TestPeersMustAnswerOnlyFewerThanThreeFoundersAndNeedNotKnowTheKind` demanded that three founders go on beside a silent peer, which is [core-4](../bugs/core/core-4-founded-again.md).
Under a new name it demands that only with `NeverServed`.
**Second reader**: agreed. The faults and the second half are the same, and `TestCreateDoesNotFoundAgainAGroupWhoseHostsAreAllSilent`, which moved unchanged, demands the opposite without that word.

## Certificates

`TestStatusWarnsOfCertificatesThatAreAboutToExpire` looks only in the notices, since the name of a new field would have satisfied it. `TestRenewalReachesAHostThatWasAddedLater` no longer passes if the renewal leaves that host out and says so.
**Second reader**: both are stricter, with the same certificates and times. Each only lost a way to pass.

## Elections that leap

The ordeal took the rise of a group's term for its number of elections, so one election that [leaps](../bugs/library/library-4-same-terms-again.md) counted as millions (seed 90023831, under `TrustDisk`). After a leap it now counts the terms for which some process has asked for votes. Without one it counts as before, and the bound is still one.
**Second reader:** right. Two elections still count as two, whether or not they leap or are won. Only two that stand for one term count as one, as they did.

## An original that its peer cannot know

`TestStatusAsksForNoVouchingForAnOriginalBeneathItsVolume` once failed on busy cores, with a vouching advised for the directory alone. It stopped hosts 2 and 3 as soon as status was healthy, which does not say that host 1 has the directory's record of the last move.
Without that record nobody within reach can know the original. That cause was read, and not reproduced. The set-up now waits until host 3 is proven in each group and host 1 has its log. The faults and assertions are the same.
**Second reader** (by reading): agreed. A host that lacks the record cannot know of the move, so the old set-up demanded the impossible now and then.

## A vote too early

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `TestAMoveTakesOnlyTheStepThatLeavesAHealthyMajority` | One row demanded that a learner be promoted before the placement is recorded, which is [fleet-9](../bugs/fleet/fleet-9-a-vote-too-early.md). | The same promotion is demanded of the next phase, and of a learner that replaces nobody. Three more rows demand that it is not made earlier, or for one that lags. The stand-in host also answers for its replica. |

**Second reader:** the row was wrong, and the test is as strict. Its order is still demanded, of the same members, and every other row stands.

## The runbook for a missing volume

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `scripts/driver/step-one-stops-a-group.sh` | It passed as soon as the runbook's sentence was reworded, whatever status said. | The faults and the last demand are the same. It no longer reads the runbook: it mounts unless status warns of the host and `safe-to-stop` refuses. |

**Second reader** (by reading): the script was wrong, and is stricter, since both of its early exits are gone. No check reads the runbook's sentence now; it agrees with the script.

## `Accept` without a leader

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| The two stress tests of `whole_api_stress_test.go`, and `afloattest.Cluster.Accept` | They demanded nil of `Accept` while a group may have no leader, which is [fleet-16](../bugs/fleet/fleet-16-accept-while-cut-off.md). | They let only `ErrUnconfirmed` pass, which comes only where nil came before. |

**Second reader** (by reading): they were wrong, and are as strict. `Accept` still waits while a replica hears a leader that lacks the record, and every other error still fails. The two election timeouts that it may now take lie between two faults, and only while a group has no leader there.

## The runbook's offline rollback

Changed with [driver-4](../bugs/driver/driver-4-the-store-names-its-runtime-folder.md), by its author. `scripts/driver/rollback-misses-the-mark.sh` also passed if the refusal merely named `--runtime-dir`, and tried one host.
It keeps its setup and its fault. All three hosts must now be taken up, start on v1 as the runbook says, and have the write.

**Second reader.** Agreed: it is stricter. Since storage-13 the witness would let it pass without `RUNTIME`, so it now deletes that file first.

## Rejoins that a leader takes back

`TestThreeFollowersThatRestartEmptyUnderOneLeaderLeaveAMajorityItsSeats` counted the uncommitted Rejoins in the log of a leader that had lost its quorum, which now [takes them back](../bugs/core/core-5-stray-store.md).
It counts them in the log of the sound follower, which is sent all that the leader appends, and demands that the leader's is no longer. The number, the faults and the other assertions are the same.
**Second reader:** right. The follower is sent every entry and takes none back, so a third Rejoin would show in its log, and the last demand still fails if the volumes have lost their seats.

## A disk that is lost just after reboots

`TestEveryPromiseHoldsUnderTorture` once found no healthy fleet: a disk was lost after a blackout, before the groups had elected anyone. Four unproven voters of five then wait for a vouching, as the documents say, and status named the command.
The torture's operator already gave it when the reboots came second. It now does when they come first too, on the same terms: status must ask, the lost disk must be stale, and that one gets none. No fault, draw or limit changed.
The order was always possible, and [listening after a reboot](../bugs/core/core-13-witnesses.md) has made it likelier.
**Second reader:** the old demand was wrong: four unproven voters of five must not serve by themselves. No fault follows the new step, so its sleep spares the fleet none, and a group that is leaderless for any other reason still fails within the same limit.
The cost is real all the same: the window in which a lost disk makes a vouching necessary is 1.3 timeouts longer.

## The way back after a power loss

Changed with [storage-13](../bugs/storage/storage-13-back-after-a-power-loss.md), by its author.

| check | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `TestTheOldReleaseTakesUpAMirrorAsItIsOnlyIfThatIsProvablyComplete` | Two cases demanded stale replicas after a power loss with the mirror attached, which is the bug. | They demand every write. Three new cases, with a detached mirror or no witness, demand stale replicas. |
| `TestAMirrorThatLacksASavedWriteIsNeverTakenUpAsComplete` | It forbade any take-up after a reboot. | It forbids one without a witness. Each that is made must still hold what was saved. |
| `TestAnAttachedMirrorIsSyncedByBytesAndByTimeAndNotForEachBatch`, now `TestAMirrorWithoutAWitness…` | It forbade the second sync. | It has the same counts, for a way back whose authority is in another folder. |
| `TestVerificationReadsFromTheDevice` | It arranged to lose a sector at the next sync only after the write, which now is synced at once. | It arranges that before the write. |
| The rig's stage `way-back`, and the simulator when it seeks a stale take-up | They got a stale mirror from a power loss alone. | They also delete `WITNESS`. The stage `old-alone`, and the simulator's other rollbacks, leave it. **Second reader, for the rig:** weaker, since those mirrors had every write, so a take-up that counted them, or an undoing that failed, would have lost nothing. The stage now pauses them a second before the fault instead, and leaves the file alone. **Third reader:** as strict, since each such mirror now lacks a second of writes. Neither this form nor that of b84169b catches the planted bug `rollback-not-stale`, so the stage does not guard that rule. |
| The planted bug `dual-mark-omits-the-mirror` | `TestTheOldProgramAloneTakesAKilledFleetBack` no longer catches it, since the witness vouches for those mirrors too. | A test of a store without a witness takes its place, beside the simulator. |

**Second reader.** Agreed with all six. Deleting `WITNESS` leaves the store that a full disk or an earlier build would, and keeps the stale take-up under the same faults.
But four tests that were not changed had become weaker, since a witness now spared them the path that they test. Each removes it, and is otherwise as it was:
`TestABackendThatIsPutBackToBeforeItsStaleTakeUpIsStale` (one case made no stale take-up) and `TestASnapshotThatIsReplacedWhileTheMirrorOpens…` (it replaced none), which now check that too,
`TestASwitchAfterAPowerLossReadsAllOfTheMirrorAndLittleOfTheAuthority`, and two added cases of `TestAHostGoesBackPastDamageInTheAuthorityWithEverything`.
A third reader agreed with those, and with the script of driver-4: each only takes the witness away, or adds a case or a demand.

The `await` of the scripts in `scripts/driver` and `scripts/repair` passed at once if no host answered, since jq 1.6 takes an empty input for success. It now goes on waiting. Its conditions and limits are the same.
**Second reader:** stricter. With no input the old one succeeded and the new one fails; a true, false or missing field gives what it gave.
A third reader agreed, having tried both with jq 1.6. The two waits for health in the set-up of `scripts/links/on-real-links.sh` still have that flaw.

## A silent host beside a group that is lost

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `TestAGroupOfWhichNothingIsLeftKeepsNoHostFromBeingRetired` | It demanded that `host remove` retire a silent host, which [may have the last copy](../bugs/fleet/fleet-1-retired-a-voter.md). | The same faults, refusals and retirements. The silent host is declared dead in place of being removed. The two refusals are asked of the step that a repair takes, since each whole repair first waits ten seconds for an election. |

**Second reader:** the old one was wrong, and the new one is as strict. It fails at the first refusal if stores need not be accepted, and at the second if silent hosts are passed over. Both hosts must still end up retired.

## The record of recoveries in a replica

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `TestAReplicaOfTheDirectoryThatWasOnAnEarlierBuildGetsTheRecordOfRecoveriesBack` | It called the state machine with bare placements, so nothing could have told that of the record. | The same replica applies the commands of a real move, and must then have the very same list. |

**Second reader:** no fix could have passed the old one, and the new one is stricter. It fails if the replica ignores the record in the command.

## A voter that is down goes first

`TestAMoveTakesOnlyTheStepThatLeavesAHealthyMajority` has five more rows ([fleet-9](../bugs/fleet/fleet-9-a-vote-too-early.md)). Its members are now on accepted stores, and host 3 is down for the driver. The earlier rows demand the same.

**Second reader:** stricter. No earlier row has changed its members or its order, and the test fails if the dead voter does not go first.

## Going back past a host that is cut off

`scripts/driver/back-with-a-host-cut-off.sh` gained a demand with [driver-1](../bugs/driver/driver-1-back-past-a-cut.md): that host's peers go back too. A second reader found its faults, limits and first demand unchanged, so it is stricter.
The other tests of fleet-7, -8, -14, driver-1, -2 and -5 only lost their tag, or moved.

`TestGoingBackPastASilentHostRestartsNoneOnReportsThatAreSecondsOld` failed 2 runs of 30 under the race detector on starved cores. The order had left while host 4 was still up, and the harness then blamed a restart beside its death, which no driver can prevent.
The test now ends at the order, and does not deliver it. The faults, the times and the demand that no order leaves once host 4 is down are the same. A driver that stalls for over 300 ms at that point would still fail it.
**Second reader:** the old one was wrong, and the new one is as strict. At b84169b it still fails, with an order that leaves 4.7 s after host 4 died.

## Changes that had no row

Found by comparing each test with its form at b84169b, or with its first form, by someone who wrote none of them.

| the change | verdict |
|---|---|
| ea95da12 gave every call in `TestEveryCallEndsWhereverTheStateMachineHangs` a minute, where it had 15 s, since a backup waits 3 s for each group that hangs. | Too wide. Every other call has its 15 s back, and so has a backup once the host is closed. Only a backup on a running host keeps the minute, which is a limit that was eased. |
| That test said "nothing has hung" in 2 runs of 24 on starved cores: its foundings had one second, and only they reach some of the calls. | It now founds more groups until the call has been reached, and passed 35 of 35 there. No demand has changed. The reader made this change. **Another reader:** as strict. The added foundings have the same 15 s, the calls without a deadline and `Close` follow them, and a case in which nothing hangs still fails. |
| `TestOneRottenValueAmongThousandsOfValueFilesDoesNotStopTheInstance` and `TestAStaleTakeUpCanBeUndoneThoughTheMirrorLacksOverAGibibyteOfOneLog` need `AFLOAT_LONG=1`. | Their bodies are the same, and each has a quick guard. |
| `TestABookWhoseTreeHasACycleIsCalledDamaged` shares its set-up with other tests. | It has the same cycle and the same demand. |
| `make test` runs the two tests of a bit anywhere in a log or an index without the race detector. | They still run, like the store's other sweeps. |

## Tests that planted bugs got past

Three tests had become weaker through later fixes, and only gain cases or time. Each was seen to catch its planted bug again.
- `TestABackupFromWhenItWasTheOnlyVoterDoesNotServeAlone` watches for 4 s, not 1, since [an unproven replica now listens](../bugs/core/core-13-witnesses.md) for longer than that.
- `TestACandidateThatWasNotPutBack…` also has a candidate that has voted since it started, and `TestTwoFoundersWaitForASilentPeer…` a founding with `NeverServed`.

**Second reader:** agreed. Each keeps its old case and its demands, and fails with its planted bug. In the first, a read that rightly waits used up the time of the write after it, which now has its own.

**Other tests that watch after a reboot** were read for the same blindness, since the listening lasts 1.5 election timeouts. None was found that is wholly blind. The search went by the helpers that reboot, and may have missed some.
- `TestOriginalsBeneathTheirVolumesDoNotTakeTheGroupBack` and `TestTwoRebootedVotersOfFiveWaitForTheFifthOrAVouching` watched for 2 s, which left only half a second for a wrong election. They now watch for 4 s.
  The second reader wrote those changes, and another has read them.
- `TestASoleFounderThatWasWipedAndRebootedWaitsForItsPeers` watches for under a second at a time. But a wiped sole founder does not listen: in `TestASecondHistoryIsReportedAndDeletesNothing` one serves within 0.3 s.
- The others watch for 3 s or more, or use the Raft tests' `campaign`, which ends the listening. The random faults of the simulator and the torture test were not judged.

## Checks that had been called weaker, or too coarse

| the change | why | as strict? |
|---|---|---|
| The simulator's observer also learns of a commit from a sole voter's removal. | Seeds 120101627, 120106728 and 120127437 at f331ca7 said that a replica was deleted "without cause", and 121151275 at 4d969217 that an entry was applied uncommitted. In each a sole voter had synced its dissolve, and committed it and removed itself in one round, so no status or message showed the commit. | The replica must have led in that term, its synced log must hold the dissolve, it must be a quorum by itself, and the commit gets the checks of any other. No draw has changed. **Second reader:** as strict. A leader that was made to remove its replica before its dissolve is committed is still caught, by seed 16. |
| The simulated operator empties a founder's store only if a founder has run on an old copy since that group was asked for. | The excuse had lasted for the whole run, and for every group. | Stricter. It still does not ask whether the copy caused the founding to stick. It was used 4 times in 30,000 seeds before this change, and a founding that sticks for another reason would show in the seeds without a copy. **Second reader:** stricter, since the new condition implies the old one. |
| The simulated operator's second vouching waits for a pause or a stall to end. This stays. | A frozen candidate cannot speak, and a vouching suits only those that are heard. So the old operator spent both while a fault went on. [The runbook](../../docs/operating/recovery.md#when-a-group-has-no-quorum) now names those cases. | It is still two vouchings. The second is needed in about one seed of 800. **Second reader:** it matches the runbook, and demands less than the first form, which no operator could have met. The count is two for each calm spell: a start, a pause or a stall allows the second once more. |
| `TestEntriesOfOneGroupThatVanishAreSentAgain` loses one group's entries alone, which no test had done since lanes were modelled as TCP. | The first form of `TestASlowGroupDoesNotShield…` lost them for ever, unreported, and demanded another leader. It was run again, and fails. But nothing can do that: a connection loses all that follows, and a full queue drops any group's messages of any size, and reports it. | The new test has the loss that a full queue can cause, and demands that the other group goes on, and that the write is done a timeout after the report. **Second reader:** agreed. `lane.enqueue` drops by the queue's size alone, and reports it. The case of forwards fails if `Shard.Lost` does nothing. |
| `TestADissolveInAHostsLastRoundStaysDone` waits until `Close` has returned. | It waited for a group of goroutines to which `Close` might not have been added yet. The race detector saw that, and the test could then kill the host in place of closing it. | Stricter. **Second reader:** stricter. It now also fails if `Close` never begins. |
| The `Close` cases of `TestEveryCallEndsWhereverTheStateMachineHangs` also have an idle group. | Under the race detector on two cores, its one state machine was still in a call after a second. It is then left unclosed, as is documented, and the test said "nothing has hung". | The same calls, limits and demands. **Second reader:** as strict. The busy group is still there, and a hang must still be reached. `TestAStateMachineThatHangsInItsCloseKeepsNoOtherOpen` demands that the others are closed. |
| `TestAFailoverDoesNotWaitForConnecting` waits until the followers have connected. | It [took keepalives for heartbeats](../bugs/flakes/flakes-15-keepalives-for-heartbeats.md), and so banned dials before an election timeout had passed. | The faults and the demand on the write are the same. It now also bounds the time to connect, by the four timeouts that its comment meant. **Second reader:** as strict. The connections are still closed first, the hosts must remake them unasked, and dials are still banned before the leader is lost. |
| `TestALeaderRepairsWhatAFollowerNeedsFromIt` makes host 1 the leader again before it damages it. | On starved cores it had [damaged a former leader](../bugs/flakes/flakes-16-damage-on-a-former-leader.md), whose store nobody reads. | The damage and the demands are the same. **Second reader:** agreed. The transfer comes before the damage, and does nothing if host 1 still leads. |

## Duplicates of Pebble's tables

- The tests in `backend/pebble/parity_test.go` now run on a disk of 32 MiB, which has no room for duplicates. Otherwise they would pass without the parity. Their damage and their demands are the same.
- `TestALostTableOfEntriesDoesNotCostTheInstance` keeps a roomy disk, and now also loses the power and compares all that is stored. `TestOneBitThatTurnsInATableOfStates…` now compares it too.

**Second reader:** agreed. On the small disk no duplicate is written, so the parity does the work as before, and the other two demand more.

## A witness on two volumes

| check | why it changed | it now |
|---|---|---|
| `TestTheOldProgramGoesBackAfterAPowerLossWheneverTheMirrorWasAttached`, which was expected to fail | It went by `MirrorAttached`, which says only that both backends are written, and it wanted a witness though every write of its note fails. The bug was that status called the way back open. | is `…WheneverStatusSaysThatItCan`, with the same two faults. Status must say that the witness is missing, the old program must refuse for as long as it does, and must go back with everything as soon as it does not. |
| `TestAMirrorWithoutAWitnessIsSyncedByBytesAndByTimeAndNotForEachBatch`, `TestWithoutAWitnessTheMarkStillVouchesForTheMirrorAfterAKill` | They used a second folder to be without a witness. | keep that folder, and refuse or remove the witness. Their demands are the same. |
| `TestTheMirrorMayBeOnAnotherMount` | It took any rename at the top of a volume for that of a backend's folder, but for two files. | knows the witness as a third. |

**Second reader:** the last two rows are as strict. The first demands less: the old program still refuses after a power loss in those two cases, and status now says so beforehand.
No store could pass the old test's second case, and the new test does demand the way back at every step at which status promises it. So it is a sound test of a limit that remains, and storage-13 is rightly listed as mended in part.
The old test has since been put back beside it, with the same faults and demands, as an expected failure.

## Stock clients, once more

| the change | why |
|---|---|
| The stage of `kv`'s tests has a random cluster id, where it had 1. | [Warnings](../bugs/service/service-22-a-pipeline-that-goes-to-another-host.md) are kept for a whole process, by cluster, and tests run side by side. No test looks at the number. **Second reader:** right. The tests with two clusters set the second's id themselves, and the first is odd, so they still differ. |
| The client of `TestAReadThatWasPutOffDoesNotStopTheReader` gives a name. | The test needs a write to have started in the midst of its pipeline, and those of a client without a name now [wait for its end](../bugs/service/service-21-a-pipeline-that-outlasts-a-stop.md). With the name, the server acts as it did. The test still fails if a read that was put off always waits for the client. **Second reader:** the old test was not wrong. Since [service-31](../bugs/service/service-31-bulk-loads.md) it passes as it was, and is restored. |
| `TestIoredisIsShownOneMasterWhichIsNotAboutToStop` wants host 1 as the master from host 2 too, and has moved to `kv/ioredis_test.go`. | It demanded that each host name itself, which was a cause of [service-23](../bugs/service/service-23-ioredis-changes-connections.md). It still compares every byte, and now also has a leader that is stopping. **Second reader:** right, and as strict. The rule that a host names itself survives for a master that is down, and has its own test. |
| `TestIoredisKeepsTheOrderOfCommandsThatItSendsWhileItLooksForItsMaster` lost its tag, and needs `AFLOAT_LONG`. | It takes half a minute. **Second reader:** its body is the same, line for line, and `kv/ioredis_test.go` guards the fix in `make test`. |
| Five tests of `kv/whole_test.go` whose client has no name send arrays, where they sent inline commands. | They stand for redis-py 4, which sends only arrays, and [inline commands are no longer held](../bugs/service/service-31-bulk-loads.md). The commands, their number, the times and the demands are the same. **Second reader:** right, since with inline commands they would no longer reach the hold. With the hold taken out, three of them fail. The other two demand that a held pipeline does run. |
| `TestAPipelineWhoseRepliesOutlastAStopIsAnsweredOrHasNoEffect`, which was expected to fail, counts replies where it counted their bytes. | It took only 20 MiB of values for an answer, though an error for each read also keeps the client from sending again. The load and the times are the same, and a case with small values is new. It skips where the kernel [cannot give the room](../bugs/service/service-32-replies-that-outlast-a-stop.md), and that case is still expected to fail under another name. **Second reader:** it demands less of the reads, whose values may now be lost, and as much of the write, which is what the test is named for. Both cases fail without `hurry`. **Tightened:** there must be exactly one reply to each read, and the last must be whole. **Another reader,** of that: stricter. Every run that failed before still fails, with the same load and times. |

## A result that has no room, and a learner that is not invited yet

| test | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `TestAFollowerAnswersFromItsOwnStateMachineOnlyWithThatCommandsResult` | It forbade a follower to give the right result to a write that it had just applied, if the table had no room for it (core-35). | That write must now get its result. The old demand is made of its retry, when the result is really gone. **Second reader:** agreed. It gains a demand, and an empty or foreign result still fails it. |
| `TestARetryWhoseResultWasLostSaysThatItWasApplied` | For the same reason: its follower now has the right result before it retries. | The follower is kept behind, so the result is still lost. The demand is the same. **Second reader:** agreed. The leader still has to say that the result is lost, and that the write ran once. |
| `TestVotersThatHaveMetTheRecoveryOfALearnerAcknowledgeNothingAfterARestart` | Its set-up read from the learner as soon as that was added. The leader invites it only afterwards, so on busy cores the read once got `ErrNoReplica`. | It waits for the learner first. The faults and demands are the same. **Second reader:** agreed. The wait comes before any fault. |

In package `fleet`, the tests of fleet-7 and fleet-9 that were expected to fail have lost their tag and moved, and `TestStatusCallsTheWayBackOpenOnlyWhenItIs` has gained a case.
**Second reader:** the bodies of the two are the same to the byte, and nothing else there was changed or removed.

## Slow leaders, and the passing cases of overload

| test | why it changed | it now |
|---|---|---|
| `TestALeaderWhoseLinksCarryTheEntriesOfOtherShardsDoesNotResign` | It stands in for another shard by that one's counts. Shards now count their bytes too. Without those, its leader has a slow link and idle followers, and rightly hands over (check-6). | also reports 8 MiB a timeout for the other shard. The fault and the demand are the same, and the rule that it guards does not look at bytes. **Second reader:** agreed. It still fails if acknowledgements are counted for each shard. |
| The seven tests of overload whose passing cases had left `make test` | Three pass whole, and are untagged. | The other four, and `TestSilencesAddUp…`, share their bodies with an untagged test that leaves out only the failing cases. The tagged ones still run every case. **Second reader:** agreed. The moved bodies have the same loads, faults and limits. The test of a less fit voter is untagged unchanged, and its harder case is a new tagged test. |
| `TestALeaderWithASlowLinkOrProcessorDoesNotSetItsGroupsPace` | Its case of a processor passed only by a rule that moved leaders under plain overload, and that is undone (check-6). | is expected to fail again, unchanged. Its case of a link runs untagged, from the same body. **Second reader:** the body is the same but for the line that skips. The case of a processor is an open bug again, and is listed as one. |
| The rig's stage `calm` | It paused its first driver at the words "wave 2", which the plan prints before the driver has claimed anything. A driver that was paused so early was never superseded, and rightly went on when it woke (seed 7). | waits for "wave 2 of", which is printed as that wave begins. The demand is the same. **Second reader:** right. A driver that has claimed nothing is like one that is started later. It is now paused in the second wave, as was meant, and no longer in the first. |

## An undo beside an older former authority

| the change | why the old one was wrong | as strict? |
|---|---|---|
| The simulator takes one more outcome of an undo for done: the refusal to trust an *older* former authority that status lists as stale. | Seed 121065930 at 84a5a79b. A restored disk was taken up stale, and later taken up again before its replica had caught up. The undo did the last take-up, and then said that the replica cannot come back from the first one's backend. That is true, and the operator must hear it. The simulator knows only the last take-up, and demanded silence. | The error now names the backend's folder, which must be that of an older one that is stale. All that is demanded after an undo that succeeded is demanded of this one. No draw has changed. **Second reader:** as strict. An undo goes from the newest to the oldest, and stops at the first that fails, so an error that names an older one shows that the last take-up was undone without any. |

## Recoveries that were met, and acceptances that are taken back

| check | why it changed | second reader |
|---|---|---|
| The simulator's `checkTicket` lets the ticket of a replica that meets a recovery have the flag *vouched* (core-3). | The flag now says that the survivor is a voter. | Right, since `checkMessage` now fails every grant of such a replica, which is all that the flag could allow. **Tightened:** a ticket that has lost the flag must not get it back. |
| The simulator's `reseat` lets an `Accept` entry take an acceptance back (core-20). | That step is new. | As strict. A majority must still have accepted seats after it, and snapshots must keep the former record. |
| `TestANewSeatForALostAcceptanceCausesNoElectionsBesideASlowDisk` was deleted with the rule that it guarded. | | It was not wrong, and passes. **Restored**, as `TestALostAcceptanceCausesNoElectionsBesideASlowDisk`. |
| `TestVotersThatHaveMetARecoveryElectNoSuccessor` starts its handover with `startHandover`. | The planted bug was not caught. | Stricter: that bug is caught now. |
| Five tests of core-3, core-5 and core-20 lost the tag `known_failures`. | They pass. | Their faults and demands are the same. |

## The set-ups of `tight-repair` and `stalled-clients`

Someone who wrote none of the product made these changes. No limit was changed.

| the change | was the old check wrong? | as strict? |
|---|---|---|
| While the rig waits for three hosts to report a full disk at once, it keeps taking what they free beyond 12 MiB. | Yes. It took the room once. With seed 131 each host then dropped log, as it should, and logged within 0.6 s that it had 78 MB or more. So the wait never ended, and the read-back asked replicas that the rig had left full and behind. | Yes. The same condition is awaited for the same time, with no more room than before, and what follows is unchanged. **Second reader:** agreed. The disks are only fuller, and each still keeps its 12 MiB. |
| In `stalled-clients`, a client that got no byte out in its 50 ms sends its first line. The clients that were kept are counted at once, and not in turn. | Yes. The rig itself stalled for up to 98 ms there, and a client that has sent nothing is idle, and may stay. The run with seed 133 did not record that, but in the next busy one it befell 28 clients. And once one read had waited out the deadline, all later ones counted as kept. | Yes. Every client is now in the middle of a command, and must be dropped by the same deadline. **Second reader:** agreed. For the clients that are counted, that line is the header of an array. The bounds on memory and time are the same. |

## A flush behind the filling

| the change | why | as strict? |
|---|---|---|
| `TestAStoreStartsAgainAndAgainOnADiskThatIsKeptFull` restarts its store once before it fills the disk. | [flakes-20](../bugs/flakes/flakes-20-a-flush-behind-the-filling.md) | The same data, filling, six crashes and demands. **Second reader:** agreed. It only rules out an order in which a store that is driven step by step cannot wait for room, as a running one does (`awaitRoom`). The reserve is still used up before the crashes. |

## The simulator's time to heal, and searches that do not finish

| check | why the old one was wrong | why the new one is as strict |
|---|---|---|
| `await` goes on past its limit while snapshots get further ([flakes-10](../bugs/flakes/flakes-10-tiny-chunks-on-a-slow-disk.md)). | A seed may draw more chunks than its disk can read in 40 s, whatever the engine does. | Only a new chunk earns time, and no more than it costs. A stuck pull and one that begins again fail as many runs as before. Whatever else is late is excused too while chunks flow. No draw changes. **Second reader:** the old limit was wrong for those draws. The new one is not as strict in every run: while new chunks flow, it allows more time for all that is awaited. But that time has a bound, nothing that is stuck passes, and the ordeals' bounds on a pause do not go through `await`. Accepted. |
| `TestSeedsWithTinyChunksAndASlowDiskHealInTime` and `TestTheSeedThatFailedInTheLastSweep` are untagged. | | The draws and seeds are the same, with seed 0 added. The first takes over two minutes of a core, so without `AFLOAT_LONG` it runs seven of them. **Second reader:** the same draws. Seven seeds may need no overtime, so in `make test` it is `TestOnlyChunksThatGetFurtherEarnOvertime` that guards the rule. |
| Three searches of foundings in `spec/long.txt` are now comments, and their bounds are run as random schedules. | None is known to have finished, so the list claimed what nobody had seen. | It is weaker than a search that finishes, and `spec/README.md` says so. **Second reader:** weaker as a check, and truer as a claim. The samples have the same bounds, and no search that had finished was taken out. |

## A delete that meets an election

| the change | why | second reader |
|---|---|---|
| `TestADeleteIsDoneOrRefusedThoughTheFollowersHaveUsedUpTheirReserves` goes on after an unknown outcome, if that names a full disk and the term has changed. | On a busy machine the delete was passed to one leader, and refused by the next. | That outcome is right, since the first leader may have stored it. A timeout still fails, and so does an unknown outcome within one term. It is a little weaker: it does not ask what caused the election. So the test as it was stays too, as an expected failure: `TestNoDeleteIsLeftInDoubtAsTheFollowersUseUpTheirReserves`. |

## A commit in a leader's last round

| the change | why the old check was wrong | why the new one is as strict |
|---|---|---|
| The simulator's observer also learns of a commit from the ticket of a leader that has removed its replica. | [core-51](../bugs/core/core-51-a-ticket-in-the-last-round.md): every voter had synced and acknowledged the Rejoin, and the leader had committed it. | The group must be dissolved already, the entry must be that leader's own Rejoin of its own term, and a majority must have had it on the stores in their seats in the round of the removal. The commit then gets the checks of any other. No draw has changed. With `standing-rejoin-not-committed` planted, the same 307 of seeds 1 to 600 fail before and after, with the same words. **Second reader:** agreed. The quorum is counted in that round and not later, and `advance` still checks the commit, so a ticket for a Rejoin without a quorum fails as before. |

## How `make test` runs `fleet`

| the change | why | second reader |
|---|---|---|
| Each test has a process of its own, and two run without the race detector ([flakes-41](../bugs/flakes/flakes-41-too-many-fleets-for-the-detector.md)). | Their limits are meant to catch a hang, and caught the detector's own work. Tests, limits, loads and seeds are the same. Races in those two are looked for in `make test-full` only, which is weaker. | Agreed, with that one weakness. `-test.list` gives every test, fuzz target and example, one failure fails `xargs`, and the two that are left out run in the next line. The hosts of these tests have one shard whatever `GOMAXPROCS` is. |

## A mirror that is kept beside damage

| the change | why the old check was wrong | why the new one is as strict |
|---|---|---|
| On a disk without flipped bits, the simulator allows the verdict that a failed mirror was kept because the authority had damage. Its operator then aborts. | [core-52](../bugs/core/core-52-a-mirror-kept-beside-damage.md): three injected errors bring that about, and the store is meant to do it. | No difference in content is excused, but only that sentence. The process must have had three errors, and its store must list damage, which is itself held to two errors on one file or entry. The migration must still end in the calm. |

Second reader: agreed. The old check was wrong, since `mirror.replace` is meant to give that verdict, and gives it nowhere else. The test fails with the old observer.
The new one does not check that one of the three errors hit the mirror, so in such a life it would miss a mirror that failed for no reason. Any other life still shows that.

## A file that Pebble has deleted, and an attempt that was undone

| the change | why | second reader |
|---|---|---|
| The store tests' helper `rot` passes over a file that has gone since it was listed ([flakes-40](../bugs/flakes/flakes-40-a-file-that-pebble-had-deleted.md)). | A running Pebble deletes its old log in the background, so the set-up failed now and then. | The old one was wrong, and this is as strict. Any other error still fails, and so does a call that damages nothing. A file that is gone cannot be read either, and the test that failed still demands `ErrDamaged` of its next read. |
| The two tests of [check-8](../bugs/check/check-8-latency-is-not-overload.md) are expected to fail again, and their cases up to a tenth of a timeout run in `make test`. | Its fix was undone. | Their bodies and round trips are those of f331ca7. The tests that guarded the attempt are unchanged, and pass. |

## Restored memory under `TrustDisk`, and a recovery that is cut off

| the change | why | as strict? |
|---|---|---|
| The body of `TestAHostThatIsPutBackWithItsMemoryMakesNoQuorumWithAPeerThatHasHeardItSince` is now a helper. | Two new tests share it ([core-22](../bugs/core/core-22-restored-memory-is-noticed.md)). | It has the same build, steps and demands. Second reader: agreed. |
| `TestARecoveryThatWasCutOffWhileItCopiedSaysHowToFinishIt` demands words of the error that it already demanded. | [fleet-23](../bugs/fleet/fleet-23-a-refusal-after-a-recovery.md) | Stricter. Second reader: agreed. |
| The planted bugs `mark-kept-by-restored-memory` and `history-recovery-refuted-by-a-majority` follow their lines. `spec/witness.pml` has the rule of [core-60](../bugs/core/core-60-an-old-copy-refutes-a-recovery.md). | The code changed. | The same bugs are caught by the same tests, and each of the model's checks has its former verdict. Second reader: agreed; the checks of recoveries were run again. |
| The planted bug `history-recovery-of-a-learner-forgotten` follows its line. In `spec/witness.pml` an old copy can meet the recovery too. | The attack on [core-60](../bugs/core/core-60-an-old-copy-refutes-a-recovery.md) changed that rule. | The model has more runs, and each check of recoveries has its former verdict. **Second reader:** agreed. The planted line is the same, and is caught. The eight checks of recoveries have their verdicts, and the last shows that a rehearsal can still be refuted. |

## Tests that starved each other

No limit, load or seed has changed. See [flakes-51](../bugs/flakes/flakes-51-tests-that-starved-each-other.md).

| the change | why | is it as strict? |
|---|---|---|
| `make test` runs at most eight tests at a time of the root package, of `e2e` and of each package under the race detector, and at most eight of those packages. | On 32 cores it ran 32 of each, so a test of five hosts had a core or less. | The same tests run, and nothing changes on eight cores or fewer. They meet less accidental load, which no test asks for. **Second reader:** agreed. Each line selects the same tests, with the same limits. |
| `TestTheBaselineReleaseRollsToTodays` compiles the baseline before its three minutes begin. | They were spent on the compiler, beside other tests. The other programs are compiled beforehand too. | The rollout is the same, but has all of the three minutes, like that of every other test. **Second reader:** agreed. The rollout gains the compiler's time, which no promise is about, and a compiler that hangs still meets the package's timeout. |
| `TestTheDemoPassesAndLeavesNothingBehindEvenIfInterrupted` is not parallel. | Beside others its ten hosts had a part of one core, and it ran out of time. | Yes. **Second reader:** the limit, rate and demands are the same. It no longer shows that the demo ends in time on starved cores, where it had failed, and nothing else does. |
| `TestADeleteIsDoneOrRefusedThoughTheFollowersHaveUsedUpTheirReserves` is not parallel. | Its election timeout is 300 ms, and other tests share its collector. | Yes. **Second reader:** the body, limits and load are the same. It meets less accidental load; its stricter twin, an expected failure, is still parallel. |
| `TestASessionRidesOutElectionsAndCountsEachWriteOnce` repeats its first transfer and its last read if they end in `ErrUnavailable`. | The hosts' request timeout of 200 ms is there to make the session retry. It also held for those two plain calls, and each has failed on it. | Any other error fails, and so does a wrong count, at once. The session's writes are checked as before. It no longer demands that those two calls take under 200 ms. **Second reader:** agreed. Faults, load and the 200 ms are the same, both calls are safe to repeat, and the first read that is answered must have the exact count. |

## Confirmations of leadership

[library-18](../bugs/library/library-18-a-confirmation-and-a-sleep.md) removed the memory of confirmations.

| the change | why | as strict? |
|---|---|---|
| `TestAConfirmationOfLeadershipIsReusedOnlyWhileItIsRecentAndTheHostLeads` is now `…IsNeverReused`. `TestALeaderThatIsCutOffCannotConfirmItsLeadership` allows an hour, and no longer expects a success just after the cut. | Both demanded an answer from memory, which is the bug. | Every refusal that they demanded is still demanded, and now whatever `within` is. |
| `…AgesWhileTheMachineSleeps` and `…IsAsOldAsItsQuestion` are gone, with the mutants `cache-confirmation-*`. | They checked the age of a record that no longer exists. | Each demanded that a second call is not answered from memory in one case. `…IsNeverReused` demands it in all. |
| `…AgesWhileAllOfTheMachinesClocksStand` is untagged. It allows an hour, where it made the record younger, and gives the call 200 ms. | There is no record to change. | To the old code the two were the same, and it fails there. An answer from memory took no time. |

Second reader: agreed, for all three rows. The three tests that are left fail with the memory put back, and none passes or fails by timing.

## What a stopping host redirects for redis-py

| the change | why | as strict? |
|---|---|---|
| `TestAStoppingHostRedirectsOnlyTheLastWriteOfASlotInAPipelineOfRedisPy` is now `…RedirectsNoWriteOfRedisPyThatHasACommandBehindIt`. | It demanded that a write is redirected with a read behind it, which then runs though the write fails ([service-9](../bugs/service/service-9-behind-every-error.md)). | It demands every reply exactly, as before, and that a write which ends its slot's commands is still redirected. |
| `…ThoughAHostThatIsCatchingUpRedirectsThem` lost the tag `known_failures`, and `…ThoughAHostWithoutAReplicaRedirectsThem` has it. | The first passes. | It is unchanged. The second is the case that is left. |
| The planted bug `kv-unfinished-pipeline-runs` follows its line. | That line gained a clause. | **Second reader:** the same bug, and the same test catches it. |

Second reader: agreed, for the first two rows. The old replies were the bug itself. Both untagged tests fail without the fix, and passed 20 times under the race detector.

## A way back that stands in for the authority

| the change | why | second reader |
|---|---|---|
| The planted bug `switch-believes-a-read-back` is checked by the new `TestAMomentOfFailedReadsDoesNotSpareTheWayBackItsComparison`. | A failed read is now made again at once ([storage-31](../bugs/storage/storage-31-a-switch-to-a-garbled-entry.md)), so one failure no longer shows that bug. The patch and the old test are unchanged. | Agreed. With the bug planted the new test switches to the wrong entry and fails, and the old test still runs. |

## An offline switch to a newer backend

| the change | why | second reader |
|---|---|---|
| `TestAnOfflineSwitchToANewBackendTakesUpNoGarbledEntryThoughTheAuthorityCannotBeRead` lost its tag, and `TestNoDuplicateOutlastsItsTable` has one more case. | [storage-31](../bugs/storage/storage-31-a-switch-to-a-garbled-entry.md) and [storage-35](../bugs/storage/storage-35-duplicates-kept-their-room.md) | The first is the same line for line, and the old cases of the second are unchanged. A second reader has compared both, and agrees. |

## The second fix of service-15

| the change | why | as strict? |
|---|---|---|
| `TestAStoppingHostEmptiesThePoolOfABusyGoRedis` and `…ShedsGoRedisOnlyBehindAShortPipelineAndThenRunsNothing` are gone. | Their fix [was undone](../bugs/service/service-15-closed-tls-connections.md), since it counted writes twice. | They tested only that fix. The expected failure of a pool with four closed connections is still there. **Second reader:** agreed. Both came with that fix, and none of its code is left. |

## What a stopping host serves when go-redis returns

| the change | why | second reader |
|---|---|---|
| `TestAStoppingHostServesWhatGoRedisBringsBackButNotTheTailOfAPipeline` demands a redirect for a short pipeline on the same connection, and service on another. | It demanded service there, and those can be the very bytes of a tail ([service-15](../bugs/service/service-15-closed-tls-connections.md)). Its other demands are the same. | Agreed. The old demand was the wrong order itself. The new test fails with the old rule, and still demands that a return is served. |
| `TestAGoRedisPipelineOverTLSSeesNoErrorAfterAPlannedRestart` is unchanged, and expected to fail. | It passed only by the rule that gave a wrong order. Its bug is open again. | The body is the same. But this is no stricter check: `make test` demands less, because a promise is broken again. The known issues say so. |

## An undo past two take-ups

| the change | why the old check was wrong | why the new one is as strict | second reader |
|---|---|---|---|
| After an undo, the simulator lets a replica have the standing that it had before an earlier take-up. | [core-53](../bugs/core/core-53-an-undo-past-two-take-ups.md): that authority is still kept for it, and an undo is meant to restore from it. | The replica must be stale, and have the same state and last index as it had then, so it has promised nothing since. No draw has changed. | Agreed that it was the observer: the replica came back unproven, with the same term, vote, ticket and log, and `restore` replaces only one that is stale and has not caught up. The seed fails without the change. The new check only accepts more, so it fails no sound run anew, and what it newly accepts has all that the replica last held. By reading, it is a little less strict in one case: the observer never learns that an earlier authority was released or lowered. If an old disk brings back that very state after later promises, and a second take-up is undone, it would not object to an engine that gave the old standing back. After a single take-up it had that gap already. And it can still fail a sound run, if the earlier authority has a longer log than the stale replica. |

## After the testers

| the change | why the old check was wrong | why the new one is as strict | second reader |
|---|---|---|---|
| `e2e/init_test.go` expects `TRYAGAIN` from a waiting host, and not `CLUSTERDOWN`. | [service-34](../bugs/service/service-34-clusterdown-to-redis-py.md): that word counted writes three times. | It demands a refusal with the same reason. | Agreed. |
| After an undo, the simulator lets any replica that is still stale become what an earlier take-up has kept. | [core-64](../bugs/core/core-64-the-observer-and-earlier-take-ups.md): a stale replica's log and term may differ, though it has promised nothing. | It allows just what it allows after a single take-up. | Agreed. In 700 seeds with many take-ups, both catch an engine that forgets promises between two of them. Neither catches one without `restore`'s `mayReplace`. |
| It excuses an undo's refusal of the newest kept backend, if no rollback has kept one since the disk was put back. | core-64: that backend is then an earlier take-up's. | The backend must still be marked stale, and be named in the refusal. | The first version missed one of 255 seeds in which a planted bug marks kept backends stale. This is the reader's correction, which catches all. |
| The rig searches the bodies of a backup's records, and not the raw file. | [check-12](../bugs/check/check-12-a-value-across-two-records.md) | It demands the same writes, and sees only less of the file's framing. | Agreed, by reading. |
