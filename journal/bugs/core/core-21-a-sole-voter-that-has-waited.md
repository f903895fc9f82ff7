# A sole voter that had waited for a witness never went on (core-21)

**How it showed.** The planted bug `standing-unproven-few` survived its test: a sole voter that should wrongly have elected itself did not. In the real code, a sole voter that was vouched for and had heard
[a witness](core-13-witnesses.md) stayed without a leader after that host was stopped, as its status had advised, and no longer said why. A restart ended it.

**The cause.** A candidate counted its pre-votes again only when an answer came, and nobody answers a sole voter. Its own vote could not change before core-13.

**The fix.** A sole voter counts again at each tick.

**The test.** `TestASoleVoterGoesOnOnceItsWitnessHasStopped` failed without the fix.

**The cost.** None.

**Attack.** It held, and its test fails without it. In a scratch test a sole voter ticked for a minute while unproven, stale by its disk or its log, blank, withdrawn, without members, in either kind of joint configuration,
after a recovery, short of a commit that it had heard of, or beside a witness that kept asking. Some of those states were set by hand. None began an election, and only the joint ones sent anything unasked, once a heartbeat.
One whose disk hung began one election and no more. By reading, no sibling is left: any other quorum needs another voter, which is asked again each heartbeat, and each answer has the candidate count again.
2,000 fresh seeds from 95,000,000 passed. No real processes were tried.

Someone else read it again. The count at each tick is the one that an answer would cause, by the same quorum, so it elects nobody whom an answer would not.
