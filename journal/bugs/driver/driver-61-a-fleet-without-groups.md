# driver-61: a cluster file without `groups` founded a healthy fleet that never served

**Found by** an independent test of upgrades, on real processes.

**How it showed.** `init`, `group add` and status all succeeded, and every `SET` and `GET` failed.

**The cause.** The reference service divides its slots among the groups that it is founded with. A cluster file may have none, since another application can found its own.

**The fix.** `afloat init` and its dry run refuse hosts of the reference service whose file has no groups. Refusing at the host's start was dropped: the file of a fleet that is already founded needs no `groups`.

**The test.** `TestTheServiceIsNotFoundedWithoutGroups`. The finder's script passes.

**The cost.** `init --token` looks at the hosts once more.

**What is left.** A fleet that an earlier build has founded in that way holds no key, and is still called healthy.
