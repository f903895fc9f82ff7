# Checks that changed with the fixes of false successes

| test | change | why it is as strict |
|---|---|---|
| `TestNeitherAPlainForwardNorACommitDowngradesAHost` | Its last commit, with one host on v3, had to succeed. It must now fail, say that the last commit is finished, and name that host. | The success was driver-91. It still checks that no host is downgraded. |
| `TestABackupKeepsAnEarlierOneThatHasAGroupWhichItLacks` | Its last backup had to succeed. It must now fail, and name the group. | The success was fleet-96. It still checks that the earlier file is kept. |
| The torture's replacement | It calls `RemoveHost` if neither host holds anything. | That retires the same host, and moves the same nothing. |
| `back-with-a-host-cut-off.sh` | A failure prints each host's release and error. | The condition is the same. |
| `TestNoStrangerIsClosedWhileGreetingsWaitForTheirTurn`, and four tests that take a claim | They pass one more argument. | Nothing else changed. |
| `TestARepairPlacesOnlyWhatFits`, and the two tests of a missing old program | Their set-up is shared with a new test. | Nothing else changed. |
| `TestTheWayBackTo93481c62IsBlockedWhileAHostIsAtNewAddresses` | It also runs the rollback. | It only gained assertions. |
