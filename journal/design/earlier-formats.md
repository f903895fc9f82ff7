# Reading the two earlier formats

**Decision.** An import converts the exports of a6566c3 and 65a2d14. A start only recognises their stores.
**Holds:** yes.
**Code:** `internal/legacy`; the fixtures are in `test/e2e/testdata/stored`.

**Problem.** Both builds used today's magic numbers with other fields. Their stores were called damaged, with the advice to empty the folder, and their exports were refused.

To open those stores in place would need two more versions of each backend, and their replicas have no seats, so they could not vote anyway. An export is one stream, and the restore that follows an import already gives every group seats.

What took more than inserting fields:

- **Sessions of a6566c3 have no hash of their command.** With an invented one, a retry would be told that its id was reused and it had not run. To drop the records would answer `TOOOLD`. So the hash 0 matches any command.
  That changes a snapshot's size and SHA-256, which the stream gives before its bytes. So the conversion sits between the importer and the backend, and not between two streams.
- **Its directory has other commands.** To rewrite them one by one would have tied the conversion to today's rules on claims and recoveries. They are applied by the old rules instead, and one command installs the outcome.
- **It ran a request whose `After` was ahead of the log,** which a replay would now refuse. Found by reading the difference, not by a fixture.

The fixtures record their hosts' addresses, so their tests take turns on fixed ports. To open each store alone would have been quicker, but would not have shown that the directory converts.
