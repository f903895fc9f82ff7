# The testers' reports on 0.1.0

Each file is one tester's report on version 0.1.0 (23a0a9ec), as it was written, but for its references to a list of known bugs that [the known issues](../../../docs/reference/known-issues.md) have absorbed.
A report whose title names a later commit is on that commit.
Its scripts are in the folder of the same name in [test/scripts/bugs](../../../test/scripts/bugs/README.md). [The promises](promises.md) are cited by number.

The random loads that showed no bug by themselves were left out, and so was the second version of the record's harness, which no script needs.
