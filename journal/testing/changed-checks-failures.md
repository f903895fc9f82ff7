# Checks that changed with tombstones, foundings and slow processors

| test | change | why |
|---|---|---|
| `TestAnImportedStoreKnowsOfTheBuildThatKeptItsKindInMemory`, `TestAGroupServesThoughItsFoundersFirstEntriesRotBeforeTheyAreSent` | They are ordinary tests now, with the same bodies. | app-4 and core-54 are fixed. The second has a lost seed, so a script stands beside it. |
| `TestADissolvedGroupKeepsOnlyAPackedTombstoneInMemory` | It is new, and replaces `TestDissolvedGroupsLeaveNothingInMemory`. [A second reader](second-reading-of-operations.md) agreed. | It has the same 500 groups and 64 bytes. It runs on one processor, and waits a second before it measures, since the old one [also counts fixed amounts that come and go](../bugs/core/core-61-dissolved-groups-stay-in-memory.md). |
| Three tests in `internal/replica` and two in `backend/bolt` that set or read a table directly | They use the packed tables' methods. | The types changed. |
