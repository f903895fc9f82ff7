# Checks that the anchor changed

No test was removed, and no run without `--anchor` has changed. In runs of the simulator with `--anchor`:

- "A kill costs no standing" and "a stop in good order costs none" are not demanded once the anchor has been emptied or restored, nor of a host whose byte copy has run.
  The anchor then lowers standings on purpose. The second exception was added after two seeds failed. In each, the other copy had gone on, and the one left behind was rightly stale.
  Nor need such a host start with its mirror attached, since no disk that is behind does.
- No byte copy is taken of a stopped host. It would be proven, and the observer cannot follow that. `TestAFinalValueProvesOnlyOneOfTwoCopiesThatStartTogether` and the model cover it.
- A run that restores the anchor puts no disk back.
