# app-7: a backup to a pipe or a link succeeded, and arrived nowhere

**How it showed.** `storage backup --out PIPE` said "Wrote", and its reader got nothing. A link to another disk was replaced by a local file, and its target kept the old backup. As root, `/dev/stdout` is such a link. `store export` did the same.

**The cause.** The file is written under another name and then renamed, which replaces whatever has the name.

**The fix.** A name that exists must be a regular file. The error names `--out -`.

**The test.** `TestABackupDoesNotTakeThePlaceOfAPipeOrALink`. Without the fix both succeed, and the pipe and the link are gone.

**The cost.** A job that wrote over a link must name a file.

**Attack** (by reading). Nothing was found.
