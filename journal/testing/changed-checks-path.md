# Checks that changed with the path of a write

| check | change | why it is as strict |
|---|---|---|
| `test/mutants/store-copy-not-synced.patch` | The line that it replaced is gone. It now writes the copy, and leaves out the sync, in the function that took that line's place. | The same bug is planted, and the same test must catch it. |
