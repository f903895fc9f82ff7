# A second reading of the checks that changed since f88932a2

By someone who wrote none of the changes. It covers issues 48, 49 and 50, up to 441762d7.

**Most changes are right.** Several were weaker without need, and are restored. Five expected failures and four regression seeds of the simulator no longer show their cases, and are not restored.

**Method.** A program compared every function of every test file at f88932a2 and at 1c204280, without white space, comments or the fake clock's wrapper.
It found 112 tests gone, 182 new, 21 that lost the tag `known_failures`, and 394 changed tests and helpers. I read those differences, but for the end of `internal/machine`'s, and later commits by their diffs.
Of the 91 deleted tests of `kv` I read the names, and the bodies of only a few. I ran what I restored and the simulator's pinned seeds. I did not run `make test-ci`, the rig or the planted bugs.

## Restored

| what was weaker | now |
|---|---|
| kv's tests of memory, stalls, connections, passwords and strangers stayed, but on the host's own server. Stock clients now meet a door, which had far fewer. | Sixteen run at both, by `atServerAndDoor` and `withFixedBuffers`, and so does the guard on listening. |
| `TestInlineCommandsRunAsTheyCome...` and `TestAPipelineRunsThoughItsSenderCloses...` went with `whole_test.go`, though both promises stand. | Both are back, at a server and at a door. |
| `TestAStreamOfArraysIsAnswered...` sent two pieces and fell silent. A server that waits for silence would have passed. | The stream is endless again. That also covers the deleted `TestAClientWithoutANameIsAnswered...`. |
| `TestAPipelineWhoseRepliesHaveArrived...` had lost its large value, without which the guard never suspects a pipeline. `TestASlotStaysClosedToTheEnd...` had lost ioredis and redis-py's name. Neither was listed. | Both have them again. |
| `TestNoOrderOfCommandsLoses...` stopped after 200 commands. In three lives of six, no switch had happened by then, so no command raced with one. | After the 200, the same commands go on at growing intervals until two switches have got past them, for two minutes at most. It took 14 to 20 s in place of 10. The two later switches stay. |
| `TestTheEarlierOfTwoRecoveries...` puts 3 s between the recoveries, and did not restart the later one. | It does. `TestOfTwoRecoveriesInOneMoment...` has the old timing, and demands that one stops and both counts can be read. |

All of these pass. Under the race detector, at a load average above 100, two did not always:

- `TestReadsWhoseRepliesExceedTheMemory...` once ran out of a door's 4 s, in its first draft. On the fake clock a door gives no error, even to a reader that pauses for 5 s, so the door's cases of that helper use that clock. The door read 370 values to deliver 200, where a server reads 200.
- `TestAPipelineBeyondTheMemoryIsReadToItsEnd...` failed once at a door, in that draft, and once in four runs at the server, whose case is unchanged. Sending took over 4.5 s, and the guard then took the pipeline's own later `INCR` for a repeat, and said `UNKNOWN`. That is no wrong answer, but **the test can fail on starved cores**.

## The simulator's pinned seeds

All thirteen are the same runs at the parent of 5f75eb82 as at f88932a2: the hash, or the failure, is equal. That commit put a seal on flat's batches, which moves the places where a simulated write tears or rots.

| seed | at f88932a2 | now |
|---|---|---|
| 122018172 (pauses-15), 123000093 (pauses-16), 131098366 (core-54), 133101652 (pauses-10), 133226170 (pauses-17) | Each fails. | **Each is another run, and passes.** No commit claims to fix these bugs, and nothing else shows them. |
| 133045776 and 133054051 (core-64) | Both fail. | The first is another run. The second still fails, and so does their test. |
| 130046337 | A mirror is kept beside damage. | Another run, without that. |
| 132096173 | Two undos. | Another run, with none. |
| 132010527 | Two undos. | The same up to the second undo, so it still has its case. |
| 131017846, 123014049 | Their traces already have no undo, and no dissolved group. | Other runs again, and still without. |
| 7220920 | It passes. | Another run. I did not check whether either needs overtime. A search beside it covers that. |

The four regression seeds that lost their cases guarded the observer against false alarms, and not the product. `TestGroupsHealAfterMovesAmidRejoins` searches, and still fails, at seed 350.
**A pinned seed should demand that it reaches its situation**, or be a script. It then fails when it becomes another run.

I tried to find the six failures again by keeping each seed's plan, and seeding the rest anew with `rand.NewPCG(seed, k)` after `populate`. In 6,383 such runs none came back. Two others failed, with no wrong answer, and I did not trace them to the end:

- Seed 133226170 with k = 506: a host in a crash loop wins several elections, and its group of three completes no write for 3.3 election timeouts.
- Seed 123000093 with k = 408: a follower has not caught up in 40 s. Each snapshot takes it 20 s, in chunks of 64 bytes.

## Verdicts on the rest

| change | verdict |
|---|---|
| kv's tests of redirects, surveys, warnings and stops that waited for particular clients | Right. Their code is gone, as issue 49 asks. Order, retries and stops are tested as a client sees them. |
| Nothing runs of a pipeline whose connection breaks | Given up by issue 49, in so many words. |
| A slot stays closed for 1 s in place of 10 to a client that trickles; a stopping door can lose replies; the guard knows a pipeline by its first write | **Weaker, and accepted.** Each goes with a deleted workaround, and docs/kv.md states it. |
| A pipeline that has timed out is guarded only at the same door | **Weaker, and only partly justified.** go-redis returns to its door, since none redirects. But docs/kv.md suggests one address in front of several doors, and there a resend on a narrow link can reach another and count twice, where f88932a2 warned the other hosts. That follows from the code; I did not run it. Issue 49 says to keep the guard. The page did not state the case, and now does. The test had also come to wait for the close; its author has undone that. |
| Expected failures that became ordinary tests | Of the 21, eleven are the same line for line. Three differ only by a wrapper, `BackupWith` or the baseline. One counts bytes for frames, and writes no less. |
| The other six | Four of kv now go through a door, which is the fix; one of them is restored above. The lost table is judged at the store, with more demands. `...HistoryIsNotOnRecordMoves...` has a really restored directory, since issue 48 forbids its old fixture to move. All are right. |
| A later recovery sets an earlier one aside | **Weaker, and justified.** Issue 48 orders all histories, so two cannot both serve. It takes an operator's two recoveries and an `AddVoter`, and the test reads all 52 writes back from the file. |
| One wrong bit in bolt, or in Pebble's manifest, is not mended | **Weaker, and justified:** "a mended bit is believed only with a second checksum". The tests demand damage reported, or every entry kept. The issue would also have allowed a second checksum for these. |
| Worse damage that passes for one bit | As strict. A salvage replaces the refusal, must leave every replica stale, and is tried at more places. |
| Rehearsals, cut-off recoveries, ea7e7c7, hosts without `CLUSTER ID`, `Backup`, `init`, restored memory, the supervisor's ports | Right. The rules or calls are gone by issues 48 and 49, and each replacement keeps the old demands that still have a subject. The simulator's observer excuses less than before. |
| The move to `internal/machine` (97816dcd) | As strict. No test is gone. Several set up their cases by `Restore`, `Open`, `install` or `ForgetRequestsUpTo` in place of a field, and demand the same. The table's tests now expect a `Refusal`, and tests of replicas and scenarios still demand each one's error. |
| The Raft core's new names; `Budget.Off` in fleet's harness | As strict. The budget is off only on the fake clock. |
| `TestStockClientsSeeNoErrorAndNoDuplicate` | Stricter: 640 callers for 512, and no error is excused. |
| `TestEveryAddCountsOnceWhileHostsStop...`, `TestGoRedisWorksUnmodified` and `TestADoorServesEveryKey...` are no longer parallel (a2985465, d9795ed4) | Their faults, loads and limits are the same, but **their conditions are easier**, and no list has them. Left. |
| `TestEachPipelineOfGoRedisHasItsOwnDeadline...` sends 2,900 commands for 3,000 (a2985465) | Right, though not listed. Each takes 1 ms on the fake clock, so 3,000 sat on the door's limit of 3 s. That size still passes, 20 of 20. |
| kv's stage runs a retried request id once (d9795ed4) | Right: a real group does. A door that retried under a new id would still count twice. |
| New skips | `NeedsRealClock` skips only with `-short`. The test of listening beyond loopback skips without namespaces, which is better than opening a real port. |
| `make test-ci` | By reading, each line of the old `make test` has a target with the same selection, limit and detector, without `-short`, and on the real clock. The root package and `internal/machine` are now wholly under the detector. A lane has eight cores, where the old lines had the machine. `make known-failures` now stops after eight minutes, so it may not reach every test. |

## The rig

I read its changed code, and of its new stages only the later mends. No constant of its limits changed, and no stage or promise is gone. Its old clients are judged as before. I agree with [its list](changed-checks-rig.md), with these notes.

| change | verdict |
|---|---|
| `behind-doors*` excuses `ERR not run` for go-redis's long pipelines below level 3 | A check that was eased after it failed. The excuse is narrow, and no door could do better without running a command twice. But **promise 114 and issue 49 say "no error" at every level, and that is not kept.** |
| `calm` excuses a door's `MSET` that ends in `UNKNOWN` | Also eased after a failure. It concerns only new clients, and a write that is refused anyway. The door does say `UNKNOWN` in a planned restart. |
| `lost-sectors` rests its clients for one entry | The draft was wrong, since a sector touches every group in its batch. The demand is the same. |
| f2897c7e takes the delay off the new large pipelines at level 3; ad5776eb starts the lost hosts earlier in `cut-off-recovery` | Both have since been listed. They change only this round's drafts, so nothing that was checked is lost. Large pipelines at level 3 are now unchecked on a slow link. |

A later change was read by another model, which did not write it. After a power loss the rig clears the flag by which `failed-sync` makes a device refuse writes, since the loss can undo
the stage's own clearing. That only lets the rig mount its disk again. No limit, workload or demand changes.
