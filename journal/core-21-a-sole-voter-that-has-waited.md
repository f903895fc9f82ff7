# A sole voter that had waited for a witness never went on (core-21)

**How it showed.** The planted bug `standing-unproven-few` survived its test: a sole voter that should wrongly have elected itself did not. In the real code, a sole voter that was vouched for and had heard
[a witness](core-13-witnesses.md) stayed without a leader after that host was stopped, as its status had advised, and no longer said why. A restart ended it.

**The cause.** A candidate counted its pre-votes again only when an answer came, and nobody answers a sole voter. Its own vote could not change before core-13.

**The fix.** A sole voter counts again at each tick.

**The test.** `TestASoleVoterGoesOnOnceItsWitnessHasStopped` failed without the fix. Nobody else has attacked it.

**The cost.** None.
