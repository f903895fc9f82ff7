# A rollout's two ends are programs

**Decision.** An end is a name, by which a program is started, and a build. The start always has its build, and the goal has one if the operator names it.
**Holds.** Yes.
**Code.** `fleet/programs.go`, `fleet/ends.go`.

## The problem

An operator listed a fixed build as "v2.1". It called itself v2, so the driver took each good restart for a crash. `back` then saw v2 everywhere, and said so, while the canary ran the fix.
One word, "release", stood for two things: what the supervisor is asked for, and what the host says that it is.

## The model

A host's *name* is what its supervisor says, now passed in the environment. Its *identity* is its release and build, which f88932a2 reports too. Either alone is too little. A copy of one build under two names has one identity, and a file that was replaced has one name. The release is part of the identity because v1 and v2 of one commit have the same build.

The goal's build is not pinned by the canary. That was my first plan, and it would have ended a documented procedure: replace the new program during an open rollout, `rollout restart`, and commit. Builds without a commit also differ by architecture.

## Hosts that do not know their name

Under a supervisor of f88932a2 no host does, and a rollout restarts no supervisor. The driver knows what it asked for, but keeps no state. So when a restart changes a host's identity, it records "name build identity" in `Directory.Releases`, and every survey looks names up there.

If the driver is killed between the restart and the record, the next one restarts the canary again and sees no change. It accepts that only for an identity that is not on record, since all that ran when the goal was set are. A crash back to a failed third program is thus not taken for the goal.

Rejected: having a host read its parent's command line. It helps no host of f88932a2, so the record would be needed anyway.

What nothing can tell is the name of a build that somebody started by hand under such a supervisor. `--started-as` says it. A wrong guess cannot make `back` succeed, since the build is checked.

## Where the builds are stored

Directory replicas of f88932a2 decode commands into their own structs, so they drop a new field, and then serve the same version without it. A rollout from that build is recorded while all replicas run it.

| place | verdict |
|---|---|
| a `Build` field in `Goal` | dropped when it matters most |
| the same, folded into the string by a JSON method | It changes every type that embeds a goal, for the same bytes. |
| "name build B" in `Goal.Release` | Chosen. Supervisors allow no space in a name. Both builds store the same bytes, and compare goals alike. |

Had `From` carried its build, the commands of f88932a2 would have refused to take any rollout back, which is when an operator may distrust the new program. So `From` stays plain, and its build is in `Except` under host 0, which they carry along and never read.

## Going back to another build

If the old file was replaced, `back` goes on through all hosts and fails at the end. Halting at the canary would leave the fleet on the program that the operator wants to leave.
