# driver-60: `--host 010` meant host 8

**Found by** an independent test of upgrades, on real processes.

**How it showed.** With ids cut from names such as host010, `safe-to-stop --host 010` judged host 8, and `host replace --host 010` retired host 8 for good. Flags that take lists read the same text as 10.

**The cause.** The integer flags of pflag, and of Go's own package flag, parse with base 0.

**The fix.** Every integer flag of every command is decimal, counts and ports too, also when it comes from `--config`. One function wraps them all, so a new flag cannot be forgotten. Hexadecimal, binary and underscores are refused. The ledger example's `-id` is decimal too.

**The test.** `TestEveryNumberOnTheCommandLineIsDecimal`. The finder's script passes.

**The cost.** A host that was started with a padded `--id` of 8 or more ran under another id than it seemed to. Its store now refuses it until the flag names the real id.
