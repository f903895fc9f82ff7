# Checks that changed with the rules for zones

| test | change | why |
|---|---|---|
| `TestABackupIsPartialWhileTheDirectoryCannotConfirmTheHostsGroups` | Its spare joins in zone `d`, where it gave none. No assertion changed. | A host without a zone can no longer join hosts that have one. |
| `TestAHostChangesItsAddressesAndZoneAndChangesThemBack`, `TestAHostReturnsAtAnotherAddressAndInAnotherZone` | They are ordinary tests, unchanged. | A host can change its zone. |
