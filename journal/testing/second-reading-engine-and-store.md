# A second reading of the checks that changed from 396c5f15 to d86b2601

The reader, a model, wrote none of these changes. It read the tests outside `kv/`, the models, the simulator, and the lists for storage and quorums. It ran none of them, so "fails without its fix" is the authors' word. The promise rig did not change in this range.

## Not as strict

| check | verdict |
|---|---|
| `TestAVoterWhoseDiskKeepsHangingDoesNotTakeOverForAStrandedHost`, now `…AtMostOnce` | Looser by one election. The old demand contradicted promise 56, so it was wrong. The new one is stricter on time, disks and writes. Accepted. |
| `TestAMirrorOnADiskWithSlowSyncs…`, and the slow case of `TestAMirrorThatIsSlowOrHangs…` | A different demand: stricter on the way back, while these no longer keep a slow way back from setting its host's pace. Accepted as the cost of storage-54. The replacement runs with an hour's patience, so it does not try the real 0.5 s. |
| `TestNoOfflineToolChangesWhatTheNextStartMakesOfADisk` | Looser: on a stale disk, verify and export may succeed or give one named error. The standings are the same. Accepted, but it should say for each fate which of the two it expects. |
| `TestASalvageNamesEveryGroupThatItLeavesOut` | The same demands of an easier input. It no longer has a damaged batch with entries, of which only some groups are salvaged. That case should come back. |
| `TestAGroupServesThoughEachDialTakesThreeSeconds` | The same limits, but by default on the fake clock and network. Accepted: real hosts behind a resolver of 3 s were founded, restarted and served. |
| `TestAReplicaIsNotRemovedOnTheWordOfAnotherHistory` | A true removal need now be believed only four timeouts after the leader was lost. It gains a case that prevents a loss. Accepted. |
| `TestAnIdleLinkThatIsCutFailsATrialUntilItHeals` | Easier: in its shared set-up the other end now dials too, so the link may heal without the first dialling again. That line belongs only in the new test. |
| The simulator: standings after news of an old disk | Looser for one start, which has drawn a new id. That start must lower them. Accepted. |
| The simulator: an undo after a take-up of a restored disk (`keptUnseen`) | Looser: unproven is allowed, and proven still is not. Accepted. |
| The simulator: a full disk counts as one of three errors | Looser, and wider than its reason: it is enough that the disk was ever full in that run, whether or not that failed the mirror. It should ask for that failure. |
| The simulator: `noteLastCommit` | Looser, but it needs a seated majority that holds the entry, and the commit is then checked. Accepted. |
| `growth.pml` with `ERASED` | It excuses a real loss, so its "holds" is no proof of safety. `NO_EXCUSE` keeps that in sight. The excuse cannot apply unless a host was erased. |

`TestLeadershipDoesNotGoRoundAmongDisksThatStallByTurns` is new in this range, and is an expected failure. The fix that it belongs to kept a hung leader in place, and was cut back.

## Replaced, and not comparable case for case

| check | verdict |
|---|---|
| `TestAConnectionToAVanishedSecondMachine…`, `TestCutsThatKeepChanging…` | Scripts in place of seeds that no longer showed their bugs. The second demands a sound leader in two timeouts, and not a finished write, so its bound is a little easier than the simulator's. Accepted. |
| `TestAGroupServesThoughItsFoundersFirstEntriesRot…` | The same demand and minute, with a truer fault. Accepted. |
| The models of seats and of founding | They follow the new rules, and no assertion changed. Where disks are lost, the model lets a blank replica campaign only in the highest term that had a leader. The code allows any term in which it has heard one, so the model is narrower there. The two largest searches were not repeated with that rule, as their README says. |

## As strict, or stricter

- **A false success must now fail:** `TestNeitherAPlainForwardNorACommitDowngradesAHost`, `TestABackupKeepsAnEarlierOne…`.
- **More cases or assertions:** `TestTheWriterWaitsLessThanAnElectionForAWayBackThatHangs`, `TestASharedSnapshotIsReadOnce…`, `TestNoBackendIsOnTheFileSystemOfTheAnchor`, `TestAnyMinorityOfOldEmptyOrCopiedDisks…`, `TestTheWayBackTo93481c62IsBlocked…`, `TestOldDisksAskTheHosts…`, `TestVerdictsOnALeader`, `TestEachBodyLiesWhereReleasedBuildsExpectIt`, `TestADoorBesideAnApplication`, `TestOverloadOfFiveHostsIsOrderly…` and `runs.pml`.
- **Removed, with every case kept:** `TestLatencyOfATenthOfATimeoutIsNotTakenForOverload`, now within `TestAJumpInLoad…` and `TestWritersWhoWait…`. The three hangs of `TestAMirrorThatIsSlowOrHangs…` likewise.
- **Expected failures that became ordinary tests** have unchanged bodies, but for those named above.
- **A corrected set-up, with the same demands:** `TestAReplicaThatHasCommittedWhatItsGroupGaveUp…`, the torture's replacement, the simulator's `importFrom` and its closing of silent connections, and `--yes` in the stage `failed-sync`.
- **Only arguments, field names, messages or shared set-ups:** the tests of claims, a retired join host, a killed recovery of the directory, unlisted groups, room for a repair, quiet voters, the missing old program, greetings, runs, the lobby, certificates' chains, restored zones, outgrown groups and the witness elsewhere; `TestACommandThatWaitsForItsCheck…`; and `back-with-a-host-cut-off.sh`. `TestALostManifest…` is unchanged.
- **Planted bugs:** `switch-reopens-from-the-cache` and `dual-mark-omits-the-mirror` are the same. `mark-not-advanced` now also leaves the anchor behind, so it plants a little more than its list says.

## The two proofs

**Restored memory: not refuted.** These were tried as an input that differs.
- *B's connections.* Those to A are dead in both runs, and C was cut off before the snapshot.
- *A lease, or a doubt after a gap in the clock.* The gap is the same in both, and the good run must serve.
- *A notice to C before each commit.* A and B must save while C is away.
- *Random numbers.* They repeat after a revert, but nobody who is left has seen the first draw.

It covers only a peer that has not heard B since the snapshot. The fault model also cites it for a peer that has lost that knowledge in a reboot. That does not follow, since such a peer could have kept it on its disk. It is a choice of cost.

**core-10: not refuted.** These were tried.
- *A mark of a clean stop.* A power loss leaves none, and nor does a copy of a running disk.
- *The identity of the files.* A restore of blocks keeps it.
- *A durable notice of growth on A and B.* The copy can be older than any notice.
- *A limit on a disk's age.* The blackout can last as long.

It proves less than that the loss is unavoidable: only that A, B and C must answer without the write *while the others are away*. The write is still on D, E and F. Nothing in the proof forces the three to go on once those return, or those to delete their replicas. Either would be a bug, and not a limit.
The file's earlier remark, that asking every known host has yet to be shown bearable, is out of date since core-130.
