# Checks that changed with the full-size run

| check | change | reason | what replaces it |
|---|---|---|---|
| `TestAHostTakesItsSnapshotsBeforeItsRestartAndAWaveAhead` | It no longer demands that the second host has no snapshot while the first is drained. | The next wave now [takes its snapshots during this one](../design/snapshots-ahead.md#a-whole-wave-ahead). | It still demands that the second host has its snapshot before the first has migrated, and that the third has none at either moment. |

A second reader agrees. The check is weaker by the one assertion, which stated the behaviour that was given up on purpose.
