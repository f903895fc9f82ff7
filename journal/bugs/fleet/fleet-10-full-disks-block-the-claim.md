# fleet-10: full disks blocked the command that would relieve them

**How it showed.** The hosts of the directory's cell filled together. Status advised moving replicas away, and every such command failed with "the directory does not answer".

**The cause.** To take the claim is a write, and a group without a quorum with room refuses writes.

**The fix.** The directory's commands pass as deletes do (`Request.Frees`), which earlier builds understand too. They are small, and the directory hardly grows.

**The tests.** `TestTheDirectorysCommandsPassAFullDisk`, and with real disks `TestFullDisksDoNotBlockTheCommandThatRelievesThem`. Without the fix no claim can be taken; with it all three hosts are replaced, and writes resume.

**The cost.** The directory's replicas weigh their state after commands (not measured). Where [not even a delete is taken](../check/check-9-deletes-on-disks-that-are-kept-full.md), no command is.
