# Grading the prose

The aim is that a stranger who knows Raft and Go finds eight in ten comments, and eight in ten paragraphs of the manual, clear. **At 11bd5fa9f a fresh draw met it: 83% of comments and 88% of paragraphs.** Both 95% intervals reach below 80%, so the samples do not prove it. At 0756b0a3f, before two passes of mending, both shares had missed it, with 58% and 75%. All grades are model-labelled, and each commit had one reader of its own.

The next four sections are about 0756b0a3f, whose reader had seen nothing of the project but a summary of its purpose and two example rewrites. [The last section](#the-draw-after-the-second-pass) is about 11bd5fa9f.

## Method

A comment is a block of whole-line `//` comments in a Go file that is no test, outside `test/`, `bench/` and `internal/lab`. There were 11,854. A paragraph is a block of prose, not a list, table or code, in `README.md` or `docs/{start,concepts,building,operating,reference}`. There were 379.
Each sample was drawn with Python's `random.Random(seed).sample`, comments first, from the items in the order of `git ls-files`. The seeds came from `/dev/urandom`, and the second draw left out the items of the first.

The reader saw a comment with its path and the ten lines under it, and a paragraph with its path and heading, and graded both samples before reading anything else. An item "needs private words" if its point depends on a project term that it does not explain, even one that the glossary defines.

| sample | seed | comments clear | paragraphs clear |
|---|---|---|---|
| first | 1597136415 | 12 of 20 | 9 of 10 |
| second | 1003593867 | 34 of 60 | 21 of 30 |
| both | | 46 of 80, 58% | 30 of 40, 75% |

The 95% intervals (Wilson) are 47 to 68% for comments, and 60 to 86% for paragraphs.

## The kinds of fault

1. **An ordinary word in a private sense, with no gloss.** This is 27 of the 34 failed comments, and 8 of the 10 failed paragraphs: mirror, authority, instance, level, boot, beat, seat, directory, giver, baggage; and in the manual unproven, accepted, kind, and "the commit" for `rollout commit`.
2. **A pronoun or a bare noun whose meaning is elsewhere:** "this command", "these", "that check", "each delay".
3. **A constant or field explained only by another's name:** "patience is what is left of mostPatience".
4. **A consequence without its rule:** "These decide what an entry does, so they are part of the format."

## What was mended

- **The manual.** All of its prose paragraphs were read, and about a hundred sentences were rewritten. Lists and tables were not.
- **Comments, rewritten one by one:** about 70. They are the drawn items that failed, and the worst of those that a search for rare private words and for leading pronouns found.
- **Comments, by rule:** about 1,000, of at most four lines each. The first use of one of 26 terms got its noun ("mirror backend", "feature level", "fleet directory", "giving group") or a short gloss ("boot (one start of a replica)"). The matches were read in their immediate context, but not against the code.

The other comments were not read, so faults of kinds 2 to 4 remain in them, and so do rarer private words. This first pass touched about one comment in eleven, and was not graded by itself.

## The items

Lines are those of 0756b0a3f.

### First sample

| grade | comments | paragraphs |
|---|---|---|
| clear | `ask_peers.go:35`, `kit/internal/state/captured.go:73`, `internal/cli/clientport/split.go:126`, `internal/cli/load/histogram.go:90`, `fleet/directory.go:49`, `hashicorp/machine.go:63`, `internal/transport/transport.go:241`, `disk/direct.go:39`, `backend/pebble/runs.go:102`, `internal/store/record/record.go:1`, `fleet/archive/timeline/apply.go:34`, `route/dispatch/call.go:65` | `docs/concepts/glossary.md:3`, `docs/concepts/promises.md:41`, `docs/building/kit.md:144`, `docs/building/kit-operations.md:74`, `docs/building/state-machines.md:57`, `docs/building/groups.md:37`, `docs/operating/rollout.md:13`, `docs/start/install.md:161`, `docs/operating/archive.md:18` |
| needs private words | `fleet/plan.go:100`, `internal/raft/follower.go:208`, `internal/store/folder/reserve.go:79`, `internal/store/restore_reads.go:49`, `internal/store/given.go:64`, `fleet/blockers.go:87`, `kv/machine_move.go:172` | none |
| unclear even so | `internal/replica/admission.go:78` | `docs/reference/redis.md:72` |

### Second sample

| grade | comments | paragraphs |
|---|---|---|
| clear | `internal/replica/traffic.go:11`, `move/state.go:36`, `internal/transport/retransmit_linux.go:10`, `move/protocol.go:217`, `internal/cli/load/window.go:18`, `internal/replica/need.go:62`, `backend/backendtest/memory.go:187`, `internal/store/reread.go:24`, `hashicorp/import.go:30`, `internal/cli/supervise/programs.go:17`, `internal/cli/clientport/metrics.go:15`, `internal/store/switch.go:223`, `internal/store/folder/read_ahead.go:12`, `kit/kit.go:85`, `disk/save.go:8`, `backend/pebble/write.go:194`, `internal/replica/departed.go:57`, `internal/tombstones/tombstones.go:19`, `fleet/status.go:40`, `ask_peers.go:25`, `hashicorp/internal/either/either.go:47`, `backend/pebble/file.go:28`, `internal/transport/transport.go:119`, `cmd/afloat/status.go:37`, `afloattest/network.go:18`, `fleet/traffic.go:18`, `internal/store/import.go:64`, `internal/store/freshness/restored.go:38`, `fleet/plan.go:86`, `route/dispatch/call.go:14`, `host.go:601`, `kit/internal/state/stored.go:80`, `internal/background/scheduler.go:37`, `internal/raft/peer.go:186` | `docs/building/kit.md:112`, `README.md:102`, `docs/building/groups.md:16`, `docs/start/comparison.md:17`, `docs/concepts/promises.md:14`, `docs/operating/rollout.md:61`, `docs/building/kit-operations.md:88`, `docs/operating/comparing.md:25`, `docs/building/kit-operations.md:109`, `docs/start/tutorial.md:45`, `docs/operating/upgrading-from-earlier-versions.md:24`, `docs/start/tutorial.md:94`, `README.md:72`, `docs/operating/rollout.md:73`, `docs/operating/hosts.md:62`, `docs/reference/known-issues.md:164`, `docs/operating/archive.md:35`, `docs/building/kit-operations.md:17`, `docs/concepts/promises.md:32`, `docs/building/state-machines.md:80`, `docs/concepts/promises.md:30` |
| needs private words | `internal/store/switch.go:200`, `internal/store/dual.go:276`, `kit/internal/state/commit.go:46`, `fleet/origins.go:130`, `internal/store/pass.go:59`, `move/recovery.go:76`, `internal/replica/mirror.go:24`, `internal/replica/tick.go:215`, `internal/store/space.go:335`, `fleet/agent.go:149`, `kv/machine_move.go:15`, `backend/pebble/duplicate.go:66`, `fleet/survey.go:98`, `internal/store/outside.go:212`, `internal/raft/folder.go:34`, `fleet/survey.go:249`, `internal/machine/machine.go:88`, `internal/store/switch.go:94`, `internal/leadership/policy.go:70`, `internal/store/foundings.go:14` | `docs/operating/comparing.md:71`, `docs/concepts/old-disks.md:17`, `docs/building/state-machines.md:88`, `README.md:83`, `docs/concepts/old-disks.md:84`, `docs/concepts/promises.md:52`, `docs/concepts/old-disks.md:79`, `docs/operating/hosts.md:58` |
| unclear even so | `internal/raft/body.go:678`, `kit/internal/state/feed.go:25`, `internal/store/beside.go:83`, `fleet/edition.go:110`, `disk/spacing.go:10`, `internal/store/beside.go:32` | `docs/building/kit-operations.md:26` |

## The draw after the second pass

This draw, at 11bd5fa9f, follows a second pass by hand over about 3,300 comments. Its reader had seen only the team's working rules, which summarize the project and use a few of its terms, and graded both samples before reading anything else. The grades are model-labelled.

The method was the same, again with 11,854 comments and 379 paragraphs, but for two things. Comments and paragraphs each had their own seed from `/dev/urandom`. The second sample did not leave out the first, so one clear paragraph, `docs/building/groups.md:63`, counts twice.

| sample | seed for comments | seed for paragraphs | comments clear | paragraphs clear |
|---|---|---|---|---|
| first | 2801457713 | 2591970487 | 16 of 20 | 8 of 10 |
| second | 1584114614 | 1713269901 | 50 of 60 | 27 of 30 |
| both | | | 66 of 80, 83% | 35 of 40, 88% |

The 95% intervals (Wilson) are 73 to 89% for comments, and 74 to 95% for paragraphs. The two commits had different readers, so part of the rise may be a difference in strictness.

Of the 19 failed items, 13 needed a private word, such as pass, step, sum, level or bulk work. All 19 were then rewritten with their code or page at hand. The rewrites have not been graded, and the figures above are from before them. About one in six of the comments that were not drawn probably still fails.

Lines are those of 11bd5fa9f.

### First sample after the second pass

| grade | comments | paragraphs |
|---|---|---|
| clear | `internal/store/freshness/verdict.go:33`, `fleet/patience.go:57`, `backend/pebble/states.go:22`, `kit/internal/sorted/rows.go:38`, `backend/state.go:111`, `cmd/afloat/crash_output.go:15`, `cmd/afloat/check.go:30`, `fleet/dismissal.go:31`, `internal/machine/request.go:25`, `internal/raft/route.go:36`, `internal/wire/line.go:71`, `fleet/placement.go:52`, `backend/bolt/bolt.go:189`, `internal/store/record/record.go:37`, `fleet/rolling_restart.go:49`, `internal/cli/local/setup.go:101` | `docs/concepts/promises.md:20`, `docs/start/install.md:100`, `docs/start/tutorial.md:55`, `docs/building/kit.md:104`, `docs/operating/upgrading-from-earlier-versions.md:3`, `docs/operating/troubleshooting.md:3`, `docs/building/groups.md:63`, `docs/operating/hosts.md:20` |
| needs private words | `internal/raft/write.go:86`, `kv/door_peers.go:65`, `internal/store/freshness/verdict.go:23` | none |
| unclear even so | `internal/runs/history.go:15` | `docs/building/kit.md:90`, `docs/reference/known-issues.md:139` |

### Second sample after the second pass

| grade | comments | paragraphs |
|---|---|---|
| clear | `disk/sim_names.go:268`, `internal/machine/origin.go:41`, `disk/os_linux.go:58`, `internal/cli/clientport/keeper.go:152`, `fleet/status.go:87`, `internal/store/space.go:23`, `internal/store/store.go:69`, `internal/store/dual.go:327`, `fleet/archive/timeline/chain.go:84`, `internal/batching/batching.go:52`, `internal/raft/body.go:267`, `internal/leadership/cost.go:75`, `internal/buildinfo/buildinfo.go:22`, `internal/store/share.go:177`, `backend/backendtest/suite.go:145`, `kv/internal/resp/resp.go:65`, `fleet/agent.go:42`, `fleet/service.go:27`, `internal/replica/tick.go:82`, `internal/vmclock/map_unix.go:15`, `fleet/plan.go:33`, `kit/tx.go:70`, `replay/replay.go:55`, `fleet/programs.go:54`, `certs/identity.go:56`, `kv/machine.go:34`, `examples/ledger/book/records.go:51`, `backend/pebble/keys.go:11`, `internal/store/record/format.go:65`, `internal/wire/v2/encode.go:71`, `internal/pebbledb/schedule.go:93`, `kit/internal/state/feed.go:197`, `founding.go:67`, `fleet/archive/sealing.go:111`, `internal/store/status.go:42`, `internal/store/freshness/verdict.go:76`, `internal/replica/compaction.go:93`, `fleet/archive/draft.go:99`, `fleet/recovery_plan.go:334`, `internal/store/foundings.go:40`, `kv/routing.go:30`, `internal/replica/replica.go:204`, `internal/cli/clientport/callers.go:24`, `internal/leadership/timing.go:29`, `fleet/recovery.go:147`, `hashicorp/bootstrap.go:51`, `internal/testenv/mutex.go:42`, `internal/raft/election.go:254`, `kv/internal/front/lane.go:87`, `fleet/survey.go:30` | `docs/concepts/promises.md:18`, `docs/building/kit.md:3`, `docs/concepts/upgrades.md:46`, `docs/building/shipping-an-upgrade.md:3`, `docs/reference/commands.md:3`, `docs/building/kit.md:60`, `docs/building/state-machines.md:82`, `docs/building/state-machines.md:59`, `docs/operating/host-backups.md:41`, `docs/operating/rollout.md:47`, `docs/operating/upgrading-from-earlier-versions.md:8`, `docs/operating/recovery.md:7`, `docs/concepts/promises.md:24`, `docs/building/state-machines.md:88`, `docs/reference/redis.md:42`, `docs/building/state-machines.md:33`, `docs/operating/backup.md:43`, `docs/operating/comparing.md:57`, `docs/start/install.md:58`, `docs/operating/disks.md:88`, `docs/operating/upgrading.md:27`, `docs/building/groups.md:63`, `docs/start/kubernetes.md:8`, `docs/building/backends.md:31`, `docs/operating/recovery.md:44`, `docs/reference/redis.md:142`, `docs/building/groups.md:3` |
| needs private words | `internal/runs/notes.go:25`, `internal/fork/findings.go:129`, `internal/store/reconcile.go:84`, `disk/budget.go:70`, `fleet/ends.go:144`, `internal/store/pass.go:98`, `internal/replica/announce.go:29` | `docs/building/shipping-an-upgrade.md:16`, `docs/reference/limits.md:18`, `docs/concepts/upgrades.md:32` |
| unclear even so | `fleet/findings.go:120`, `fleet/vouching.go:88`, `internal/replica/shard.go:79` | none |
