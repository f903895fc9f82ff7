# storage-14: `store discard` deleted more than its own advice had saved

**How it showed.** By reading. After two stale take-ups a store keeps two former authorities. `store export --kept` saved the newer, and `store discard` deleted both.

**The cause.** The two commands chose differently.

**The fix.** Both act on one, by the same rule. Where several are kept they refuse until `--which` names one. To take the newest in silence would let a command that is run twice delete the second.
Only a later backend knows which promises were made after an older one. So when it goes, the older ones' limit drops to stale: they can be exported, but an undo no longer makes their replicas count.

**The test.** `TestADiscardDeletesNothingThatTheSameExportHasNotSaved` loses a write under the old rule. `TestAnOlderKeptBackendDoesNotCountAgainOnceALaterOneIsDiscarded` fails without the lower limit.

**The cost.** `ExportKept` and `DiscardKept` take one more argument.

**Attack.** Each test fails without its half of the fix. Reading found nothing.
