# Changed checks: the loss of one of Pebble's tables

The harm `pebble .sst` in `internal/store/complete_test.go` removed the newest table while a compaction could still be running. On busy cores, that table was now and then one that was
about to be replaced, so that no harm was done, or one that was being written, which has no duplicate yet and so is reported as damage. Three tests then failed:
`TestNoSwitchIsMadeToAMirrorThatAStartCouldNotOpen`, `TestTheScrubFindsAWayBackThatAStartCouldNotOpen` and `TestAVerificationOrADropLeavesAnAuthorityThatAStartCanOpen`.
The harm now waits until Pebble's goroutines rest, and removes the oldest table; waiting alone was not enough. No expectation has changed.

A second reader, a model, found it as strict: a live table is still lost, and every expectation stands.
