# Checks that changed when kv's routing moved to `kit/route/dispatch`

No limit, timing, workload or seed changed. Tests that reached into the client's fields now use the methods that replace them.

| test | change |
|---|---|
| `TestACallStaysWithALeaderThatIsOnlySlow` | It moved to `kit/route/dispatch` with the code, and has the same three assertions. |
| `TestEveryGroupHasAScoutKey` | A scout now reads in the waiting call's slot, and not in its group's first, so the test needs no topology. |
| `kv/identity_test.go` | It clears a host's suspicion with `Heard`, which also notes the time. |
| `kv/{bounds,client,client_under_faults,door,door_faults,first_write_and_silent_host,hold,scout,server,waiters}_test.go` | Names only, such as `SetIndex` for `indexAt`, and a group's `ClientID` for the client's. |
| The planted bugs `kv-lost-result-taken-for-ok` and `ambiguous-settled-by-any-error` | They make the same mistakes, in `kv/routing.go`. |
