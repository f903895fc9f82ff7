# fleet-6: commands waited for ever, in silence

**How it showed.** `host accept` never ended on a host that a commit had left behind, nor `init` when a cell's hosts could not reach each other. Neither printed anything.

**The cause.** A wait had no limit unless its cause was on a short list. The same held for `storage migrate`, `verify`, `abort` and `drop` beside a disk that hangs, for `storage backup` of a frozen host, and for `rollout pause` beside a driver that is stuck.

**The fix** (`fleet/waiting.go`). A wait measures its headway, by high-water marks, so that work which begins again and again makes none. A cause that can be seen ends it after the patience, and no headway ends it after ten times that.
A replica reports how much of a snapshot it has pulled, so a long copy is waited for. Every command takes `--patience`, and prints what it waits for (`ClientOptions.OnWait`).
The other commands were read: their waits had limits, but for [the moves](fleet-4-a-move-that-gets-nowhere.md). `repair --watch` and `console` are meant to run on.

**The tests.** `fleet/waiting_test.go`. Without the fix each command was still waiting when its test's time ran out, and said nothing.

**The cost.** A new field in reports. A step that shows no progress, such as a state machine's own snapshot, or a copy to a host of an earlier build, ends the command after five minutes unless it is given more patience. The host goes on by itself, but for a backup.

**Attack.** It held. Seventeen commands were run with a patience of 2 s while one host was frozen, most of them aimed at that host, and each ended within 10 s.
