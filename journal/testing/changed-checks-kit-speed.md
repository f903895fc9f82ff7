# Checks that changed with the kit's horizon and speed

| check | change | why |
|---|---|---|
| `TestTheFormatsKeepTheirGoldenBytes` | Its golden files were written anew. | The kit's formats are not released yet. The head and a tick have new fields. |
| `TestTheChecksumKeepsAllThatACommandHasDone` | It lets three hours pass on the monotonic clock too, and ticks until nothing is due, where it ticked once. | One tick no longer forgets a key. The assertions are the same. |
| `countOnce` in the tests of `kit/internal/state` | It writes its command back after it has applied it. | `Apply` used to do that. The tests of damage need each command in a known file, and so judge the same files as before. `memory_test.go` has the crashes with changes still in memory. |
| `TestTheFormatsKeepTheirGoldenBytes` | Its golden files were written anew a second time. | Idempotency keys now lie in generations. |
