# Checks that changed with flows, costs and the detector

A second reader has read the diffs of the first seven rows, up to 1626a6c9, and ran none of them. Five are as strict as before. Two are narrower:

- The case "processor" is now told its starvation. So it shows that a starved leader goes, and not that one with a slow but idle processor does.
- With every link slow, no follower would do better. So that test no longer shows that a leader stays beside quick followers while its links carry other shards' entries.

| test | change | why |
|---|---|---|
| `TestAPeerIsGivenAsMuchTimeAsItHasLatelyNeeded` | New expectations and more cases. | It demanded that a new peer, or one that had stalled once, was not suspected. That was the fault. |
| `TestTheQuickRefusalOfOverloadDeniesNoEarlierAttemptAndEndsWithTheOverload` | The payment and the probes are as large as the flood's writes. No assertion changed. | It demanded that a flood of large writes had small ones refused. |
| `TestALeaderWhoseLinksCarryTheEntriesOfOtherShardsDoesNotResign` | Every link is slow, and not only the leader's. | With quick followers the leader stayed only because of check-6, and `TestALeaderWhoseSlowLinksStillCarryMegabytesDoesNotSetItsGroupsPace` demands the opposite. |
| `TestALeaderWithASlowLinkOrProcessorDoesNotSetItsGroupsPace` | The test is unchanged, but its hosts now report a starvation, which is their time for a byte. | A real host reads that from the kernel. The stage `starved-leader` tries the real one. |
| `TestVerdictsOnALeader` | A path that is slow twice is found after 0.7 timeouts, and not 3.4. | The second timing follows at once. |
| `TestLatencyOfATenthOfATimeoutIsNotTakenForOverload`, `TestAnImpairedLeaderIsReplacedUnderMostOverloads`, `TestALeaderWithASlowLinkDoesNotSetItsGroupsPace`, `TestALeaderWithAMildlySlowDiskDoesNotSetALoneWritersPace` | Removed. | Each ran some cases of an expected failure, which is now an ordinary test with all of them. |
| Four tests in `internal/replica` that read or set a window's fields | They use the fields of flows. The random one also checks that each flow is empty. | The fields moved. |
