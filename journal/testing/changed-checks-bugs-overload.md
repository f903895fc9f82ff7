# Checks that changed with the work on admission

| check | change | why it is as strict |
|---|---|---|
| `TestLatencyOfATenthOfATimeoutIsNotTakenForOverload` | Deleted. | It ran the short trips of two expected failures. Those are ordinary tests now, with all of their trips. |
| The planted bug `window-held-by-a-stuck-group` | Its line names the other clock. | It plants the same bug. |
| The layouts of `Heartbeat` and `Forward` in `body_test.go` | They have the new fields too. | The earlier fields are checked as before. |
| `TestADoorRefusesAWriteThatHasQueuedForLongWhileItsGroupServesOthers` | Its group answers every 100 ms, and not once after 2 s. | Its first form demanded the refusal of an election's backlog, which was a regression. A second test now forbids that. |
