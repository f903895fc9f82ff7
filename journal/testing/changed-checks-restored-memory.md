# Checks that changed when echoes replaced the count of written frames

| test | change | why it is as strict |
|---|---|---|
| `TestAProcessThatHasForgottenAFrameIsToldThoughItHasWrittenAsManyInVain`, once expected to fail | Its loop read the field `framesWritten`, which is gone. It now reads `BytesSent`. | On each lane the restored process now writes as many bytes as the first wrote on all lanes together, which is no fewer frames than before. The assertion is the same. |
| `TestAHostThatIsPutBackWithItsMemoryMakesNoQuorumThoughItsProcessRestartsFirst`, once expected to fail | Moved beside its siblings, and wrapped in `testenv.Run` like them. | Its helper is unchanged. |
| `TestAPeerWhoseLinkDiesInSilenceIsSuspected` | It counts keepalives by dividing bytes by their size, which is now up to 17 and was 8. It failed, since it cut the link after 88 keepalives, before the detector had learnt the rhythm. | It again waits for at least 187 keepalives before the fault. The fault, the limits and the assertion are the same. |
| `TestTheNumbersOfFramesFollowAllThatEarlierBuildsRead` | Replaced by `TestTheLineageAndItsEchoesFollowAllThatEarlierBuildsRead` and `TestTheNumbersOfFramesThatAnEarlierBuildSendsAreNotTakenForALineage`. | The fields are gone. The first holds the new bytes in the same way, and the second reads the old bytes. |
| the planted bug `mark-frames-counted-twice` | Its line is gone. Replaced by `mark-count-echoed-before-it-is-saved` and `mark-dropped-tally-counts-as-zero`. | Like it, each stops a sound host. `mark-restored-memory-not-noticed` is planted in the new line, with the same checks. |
