# Checks that changed with [one admission](../design/one-admission.md)

| check | change | why it is as strict |
|---|---|---|
| `TestSmallPaymentsTakeUnderATimeoutBesideAFloodThatIsRefusedAtOnce`, `TestNoGroupStarvesUnderOverloadByLargeWrites`, `TestPaymentsPassAFloodOfLargeWritesInTheirGroup` | Expected failures became ordinary tests. | Their text is unchanged. |
| `TestOverloadOfFiveHostsIsOrderlyUnlessOneWriteTakesMuchOfATimeout` | It skips one case, where it skipped four. | It runs more. |
| `late_test.go`, `refusal_test.go`, `random_strain_test.go` | They read a replica's window through its flows. | They look at the same figure, summed over all three flows where they demand that nothing is in flight. |
| `TestWritesThatWaitOnlyForTheNextRoundAskForItAtOnce` | It sets the size of the window for its writes of 10 KiB, which are now of the middle size, and the aim that this size stands for. | The assertion is unchanged. The aim was a constant before. |
| the mutant `window-one-for-all-sizes` | It puts every write in one flow. | The line that it changed is gone, and its check is the same. |
| `TestVerdictsOnALeader`, "a path is slow twice" | The rehearsal begins after one slow timing: 4 beats, and not 7. | That is the change. The leader still gives way only after a second slow timing, and `TestLinksThatAreAllSlowForAWhileMoveNoLeaderAsTheyRecover` is unchanged. |
