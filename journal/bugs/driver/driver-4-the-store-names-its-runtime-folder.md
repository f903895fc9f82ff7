# driver-4: under the shipped unit, the runbook's offline rollback refused a complete mirror

**How it showed.** After a crash, the old program's `afloat store rollback --data DIR` said that the mirror may lack writes, and offered only `--allow-stale`.

**The cause.** The unit keeps the mark in `/run/afloat`, and the command looked in `/dev/shm`, without saying so. The runbook also said to start v1, though the unit's supervisor remembers v2.

**The fix.** A start records its runtime folder in the store's file `RUNTIME`. An offline command that is given no `--runtime-dir` looks there. That is only a hint: the folder and the mark are judged as before.
A refusal says where no mark was found, and names the flag, which a store that has only run under an earlier build still needs. The documents give each command for the unit.

**The tests.** `TestARollbackFindsTheMarkWhereTheHostLastKeptIt`, and `TestTheRunbooksOfflineRollbackWorksUnderTheShippedUnit` on real processes. Without the fix the command refuses. With it three hosts return on v1 with their write.
The script runs the unit's command line, but not systemd itself.

**The cost.** One small file, which earlier builds ignore. It is written at a first start, and when the folder changes.

**Attack.** Someone else found no flaw, by reading. Each command that opens the folder has become the store's owner first, and a mark that an out-of-date `RUNTIME` leads to counts as none.
