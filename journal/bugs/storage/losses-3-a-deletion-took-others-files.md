# losses-3: deleting a former backend took another store's files, or a volume's

**Who found it.** It was what [storage-86](storage-86-a-late-volume-lost-its-backend.md) and [storage-88](storage-88-a-backend-inside-another.md) had left.

**How it showed.** A second store, or its backend under `--into`, lay in the mirror's folder. `storage drop` deleted it. A volume that was mounted in or above that folder lost the files whose names it shared, or all of them.

**The cause.** The folder was deleted by path, with all that it held.

**The fix.** The store first walks the folder, and deletes nothing if it finds a mount point, a `STORE` or an owner file. It then deletes each file through its own folder's descriptor, and stops if that folder's path has come to lead elsewhere. To delete only known names was not possible, since a backend of the user's names its own files.

**What is left.** Files that are no store's, and that someone has put into a backend's folder, go with it.

**The cost.** One more listing for each folder.

**The tests.** `internal/store/removal_linux_test.go`.
