# Checks that changed with the kit's runs

| check | what changed | why | how it is as strict |
|---|---|---|---|
| `TestAPowerLossAmongEvictionsAndWriteBacksLeavesAStateThatTheLogCompletes` | Its small cache is 32 KiB, and was 64. | Rows now get the whole cache, and had half. With 64 KiB the test's own guard failed: it saw 9 write-backs, and demands 10. | Rows have the same 32 KiB as before, and other changes half as much, so there are more write-backs to lose. The history, the seeds and the assertions are the same. |
| `TestShapesWriteAndReadAsTheLibraryDoes` | Two calls follow new signatures. | A shape takes an address in place of a `reflect.Value`. | The values and the assertions are the same. |
