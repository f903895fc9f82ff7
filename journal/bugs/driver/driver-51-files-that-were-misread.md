# driver-51: a repeated key and `null` were misread in silence

**Found by** an independent test of upgrades, as leads.

**How it showed.** Of two `replicas` in a cluster file the last counted. `"data": null` in a `--config` file named a folder `null`, and likewise for any other flag. A comment or a trailing comma was refused with no line, and an empty file with `EOF`.

**The cause.** Go's decoder takes repeated keys, and leaves a value alone for `null`. That value was the raw text.

**The fix** (`fleet/jsonfile`, `cmd/afloat/host.go`). Both are refused, and mistakes in a cluster file's syntax come with their lines.

**The tests.** `TestAMistakeInAClusterFileIsRefusedWithItsLine` and `TestNullInAConfigFileIsNotTakenForText` failed without the fix.

**The cost.** A host with such a file does not start until it is mended.
