# Tests that changed with protocol level 3, and with the window of a pull

| test | change | why it is as strict |
|---|---|---|
| those of `fleet` and `test/e2e` that check the level after a commit, `operate.sh`, and the stage `rollout` | They want exactly 3, where they wanted exactly 2. | A commit raises groups to the release's highest level. |
| `TestAThirdDialectAndLevelAreAdditions` | Its made-up release has protocol level 4. | It is still one above v2's. |
| `TestRequestsForChunksBeyondTheLimitWaitTheirTurnOneForEachPeer` | It sets the window to one chunk. | A peer now has a place for each chunk of its window. The assertions are unchanged. |
| `TestHostsAreSentChangesAndAnEmptyOneASingleCopy` | It begins to count once no copy has been sent for a second. | It failed once under the race detector at a load of 170, with two copies for one. By reading, the second was the late answer to a directory host's own poll. That was not reproduced. |
| the simulator's rule that no thin snapshot is offered | It allows a header without a size, from level 3. | That is the offer of a stream. A stored thin snapshot has a size. |
| five planted bugs of pulls | They were moved to `pull.go`. | Each is still caught by its check. |
