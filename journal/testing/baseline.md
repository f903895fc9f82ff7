# The baseline, and the pinned old release

**a709bea**, "release: baseline", is the first commit at which the main job worked end to end: forward, back, forward and commit with the two binaries,
under load, with no failed write and a linearizable history. Speed is measured against it.

Both releases are built from one tree, so today's v1 shares today's mistakes with today's v2. `TestTheBaselineReleaseRollsToTodays` therefore builds v1 from the
last commit whose subject starts with "release: baseline", and rolls it to today's v2 and back.

## Bugs in the pinned release

Several have been found since, and none has forced a new pin. Do not run that commit for real. Those that could one day make the test slow or fail:

- A leader that replaces its snapshot between offering it and the pull keeps a follower waiting (d08eb85). It takes a snapshot every few milliseconds to make that last.
- An election can go round for ever when the last leader's vote is needed and takes over 20 ms (a0b69f1). With five replicas and one down it is not needed.

If one does, pin again with a commit of the same subject, and say why here. The golden bytes must stay.

## The pin has moved

Nothing has been published, so the formats changed in place for [identities](../design/identity.md), sessions, credit, Pebble's layout and seats, and the golden bytes with them.
A release from before such a change cannot talk to one from after it, so each was followed by a new commit of that subject. For now the test therefore shows little more than
one tree does. Speed is still measured against a709bea.

To move the pin: `git commit --allow-empty -m "release: baseline, with ..."`.
