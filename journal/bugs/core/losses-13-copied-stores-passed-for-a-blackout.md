# losses-13: stores that were all restored file by file passed for a blackout

**Who found it.** A tester who held a fleet to its promises (`record/11`).

**How it showed.** Three hosts rebooted on copies of their stores that were ten seconds old. They served the old value, and status was healthy.

**The cause.** Unproven voters make a quorum if all of them take part, on the assumption that at most a minority is old. But each knew that it ran in another folder than the log has on record, which no reboot explains.

**The fix.** Such a quorum does not count if a majority of the voters are unproven copies. Status says so, and a vouching ends the wait. The model `test/spec/seats` and the simulator's operator have the same rule. A host of 0.1.0 can still be elected by the old rule.

**What is left.** A restored device keeps its folders' identities, and so does a restore of files into the same folder. That [cannot be told from a blackout](../../limits/impossible-most-disks-lost.md), and `record/18` shows it.

**The cost.** An operator who copies most of a group's stores to other machines while they are down must vouch for them. So must one whose file system numbers its folders anew at each mount, after each blackout.

**The tests.** `TestAMajorityThatIsRestoredIntoNewFoldersLosesNoWrite` and `TestOneMovedStoreDelaysNobodyAfterABlackout`. `TestStoresThatAreCopiedBetweenTheirRejoinsAndTheirTicketsAreNotLeft` had demanded that three such copies serve by themselves, which is the bug. It now demands that they wait, and after a vouching all that it did before.
The stages `restored-cells` and `restored-authority` put a group's newest disks back by copying their files, and demand service without an operator. They now keep each store's folder, as a device does, and demand the same.
