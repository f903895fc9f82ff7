# losses-11: amid the upgrade from 0.1.0, a backup of the kit was not one moment

**Who found it.** A tester of archives (`restore/12`).

**How it showed.** With one host of 0.1.0 left, a restore had a client's second payment without its first.

**The cause.** A leader must hold new writes while the groups pass the cut, and 0.1.0 cannot.

**The fix.** The backup first moves each such leadership to a later host that is off probation. If that fails, or three attempts do, it is taken as before, and says so.

**What is left** is a group whose voters all run 0.1.0 (`restore/15`). That version's only means of holding writes is the archiver's pause, which holds the cut's own command too. Sent during a pause, that command queues among the clients' writes, and nothing shows in which order. The log up to the pause would give one moment, but needs the application's program at the restore: that is an archive. To fail instead would leave a fleet without a backup just before its upgrade.

**The cost.** Two transfers for each such group, in each backup during that upgrade.

**The test.** `TestABackupIsOneMomentBesideOldHostsIfEachGroupHasANewVoter`.
