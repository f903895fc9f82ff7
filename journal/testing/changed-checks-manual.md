# Checks that changed with the manual

| check | change | why, and how it is as strict |
|---|---|---|
| `TestThePageOfKnownFailuresNamesEveryTestThatIsExpectedToFailAndNoOther` | It reads `docs/internals/undetectable-faults.md` in place of `docs/concepts/fault-model.md`. | The table that names those tests moved there whole, and the page for users names no test. It still reads two pages, and compares the names in both directions. |
