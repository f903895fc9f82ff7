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

With all four tightenings, and two new rules from [the planted bugs](../mutants/README.md), seeds 1 to 20,000 pass; so do the next 20,000, on a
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
| f0dfaae | `fleet` gets the cores to itself. | **Not shown.** Two tests ran out of their minute beside `e2e`, at a load average of 60 to 140. Starvation is likely, but [the record](make-test.md) has no trace that rules out a stall. | The limits are the same, but the conditions were eased after a failure. I ran both packages together, once, under `-race` on two cores at a load average of about 30 to 60. Both passed, so the failure is neither reproduced nor explained. |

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
