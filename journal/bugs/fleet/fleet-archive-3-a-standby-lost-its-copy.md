# fleet-archive-3: a standby, or a refused promotion, deleted the last copy

**Found by** a tester of backups and restores.

**How it showed.** A standby followed another cluster's archive over its folder. With one wrong byte in the list of contents, a refused promotion deleted every group's file. The folder was never synced either.

**The cause.** Only `promote` compared the clusters, and opening a folder emptied it if its list could not be read.

**The fix.** `Copy.Update` refuses another cluster's cut and an earlier one, also if the copy is damaged. A promotion of an earlier cut works in a temporary folder, and saves nothing that its program has computed until it is confirmed. The list has a checksum and a spare, and files are synced before it names them.

**The cost.** One sync for each changed group and cut, 32 at a time. A promotion syncs the state that it has computed.

**The test.** `TestACopyIsReplacedOnlyByALaterCutOfItsClusterEvenIfItIsDamaged`, and `TestNoWrongByteInACopysListLosesItsData`. No test cuts a standby's power.
