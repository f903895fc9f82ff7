# storage-46: a command on a copy deleted the running host's backend, and a mount over it went unnoticed

**Who found it.** An independent test that replayed other systems' public reports, and one of the operator's tools, both on real processes.

**How it showed.** A host was migrated with `--into`. Its store is copied to rehearse a stale rollback, and `store discard` on the copy deleted the live Pebble folder.
And a volume that was mounted over such a folder was written to, while the open files beneath it took acknowledged writes that no start would find.

**The cause.** The store's lock and pin covered only its own folder.

**The fix.** An instance in another folder is pinned by itself, and `OWNER-<id>` beside it is locked while it is written or deleted (`internal/store/outside.go`). Every deletion goes through one function that takes that lock, and the backend's own.
The file names the folder in which the host last ran, so an offline tool on a copy is refused even while the original is stopped.
A host on a copy takes the instance over unless the original runs, since that is how a store is moved.

**The tests.** `outside_linux_test.go`.

**The cost.** One more small file, which earlier builds ignore and leave behind. After a move by copying, an offline rollback needs one start of the host first, or the removal of that file.

**What is left.** An instance that only 93481c62 has opened has no owner. It is protected while its host runs, and then only if its backend locks its folder, which flat does not.
A copy of a whole volume passes for the original wherever the original's path leads to the copy, or nowhere.

**Attack.** Someone else found two faults on real processes. A copy of a whole volume has the original's identity, and so could still delete its backend. And a moved store did not start while another host ran at its former path.
The recorded path now counts whenever it leads to another `STORE` of the same host, and only then. The last two tests of that file show both.
