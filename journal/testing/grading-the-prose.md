# Grading the prose

The aim is that a stranger who knows Raft and Go finds eight in ten comments, and eight in ten paragraphs of the manual, clear. **At 0756b0a3f both shares missed it.** All grades are model-labelled, by one reader who had seen nothing of the project but a summary of its purpose and two example rewrites.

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

The other comments were not read, so faults of kinds 2 to 4 remain in them, and so do rarer private words. **The mended text has not been graded.** That needs a reader who has not seen the project. The changes touch about one comment in eleven, so the comments probably still miss the aim.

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
