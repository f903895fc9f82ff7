# A rollout records both its ends

**Problem.** Both ends of a rollout were flags, with the demo's names as defaults. On a second upgrade the plain `rollout commit`,
which the tool itself advised, took the fleet back to v2 on Pebble without asking. After v1, v1.1 and v2, `rollout back` went to v1.

**Options.** None of them has a cost worth measuring, so they were judged by the cases in `fleet/ends_test.go`.

1. *Require the flags everywhere.* It removes the defaults, but leaves the operator to remember a week later what was typed, and cannot describe hosts that differed.
2. *Keep the ends in the claim.* Any `host add` replaces the claim, and a recovery of the directory ends it.
3. *Keep a stack of rollouts.* A second `back` would then go further back, so the command could not be run again safely.
4. *Keep one open rollout in the directory.* Chosen. It costs two new versions of the directory for each run.

**What followed from it.**
- Names of releases have no order, so "never downgrade" cannot be computed. A `forward` that names no release moves a host only from a release
  that the rollout began on, or that cannot read the committed levels. Otherwise it asks for the name.
- A commit used to ban the names that it left behind, which also banned the release before a bad fix. It now shuts out only releases that cannot read
  its levels. The directory remembers what each release that it has met supports.
- "Where each host started" is wrong in two cases. A host that was put on the new release by hand is a canary, and the operator who goes back wants it back too.
  And when a fix replaces the goal of a half-done rollout, the canary must not return to the broken release. Both keep the fleet's start.
- Which release moves the store cannot be told from the direction. The one that links both backends does.
- A fleet's first rollout can be written in the cluster file. That is how a `local` cluster needs no flags while package `fleet` knows no names.

**Not done.** A release that no rollout has met, such as v1 in a fleet that was born on v2, is refused only by the canary's store, which halts the rollout.
