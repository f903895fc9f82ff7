# driver-92: an export of a replica that differs, and a replacement that got nothing, succeeded

**Found by** the developer of driver-77 and driver-79, whose rests these are.

**How it showed.** `store export` wrote a replica that was known to differ as a whole backup. `Client.ReplaceHost` returned nil where the command failed.

**The cause.** One check was only in the running host, and the other only in the command.

**The fix.** The export reads the same note, through `fleet.CheckExport`. A host no longer notes a difference for a kind whose snapshots vary, since the offline tool does not know the kind. The check of a replacement has moved into the library.

**The tests.** `TestAnExportOfAGroupWhoseReplicasDifferIsPartial` and `TestAReplacementFailsIfTheNewHostGetsNothing`.

**The cost.** One more exported function. A program that replaces one spare by another gets an error, and should call `RemoveHost`, as the torture now does.
