# driver-23: a switch whose last step outlasted its hold never ended

**How it showed.** With eight busy loops on its core, `TestAnyBackendMirrorsAnyOtherUnderLoadAndBack` could run out of its minute in a switch to Pebble.

**The cause.** Pebble's flush under the hold took up to 540 ms there, and the writer ended every hold after 200 ms. While writes came, no try could succeed.

**The fix** (`store/switch.go`). A switch's holds go on doubling, up to 1.6 s. Before the first that may pass 200 ms, the host gives up its leaderships, as for a large copy. Holds that only attach a mirror are as short as they were.

**The test.** In `TestASwitchEndsThoughItsLastStepAlwaysOutlastsAShortHold` the last reading takes 300 ms. Without the fix eleven holds in a row gave up. With it the fifth switches.

**The cost.** After four holds have given up, a group that needs this host may wait for up to 1.6 s, once in 4 to 8 s, until the switch ends or is paused. There must be a bound, since a mirror may hang.
A last step that always takes longer than that still never ends while writes come.

**Attack.** Someone else read it against the promise that a pause lasts for one election at most. The host is a follower by then, so a group waits only if it has no quorum without this host. That is the cost above. It was not measured.
