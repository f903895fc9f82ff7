# storage-94: a backend that was put `--into` its own store stayed behind in a move

**Who found it.** An independent test of the core, on real processes.

**How it showed.** Three hosts migrated `--into` their own data folders. Each store was later copied, and its host started on the copy. They went on writing to the backends in the originals, and emptying those, as the manual says, lost the last write of 50 keys of 50.

**The cause.** `STORE` named the backend by an absolute path, though that was the store's own folder.

**The fix.** The store's own folder, by any path, now means what no folder means. One below it, or in a copy of the store, is refused.
A store that an earlier build has left so still starts where it is. A copy of it refuses, and says what to do (`admitPlace`, in `internal/store/outside.go`).
To rewrite such a `STORE` at a start was rejected: the files beside the backend, such as `WITNESS` and `REACHED`, are found by that path.

**The tests.** `TestABackendThatIsPutIntoItsOwnStoreMovesWithIt` and `TestACopyDoesNotStartOnABackendInsideItsOriginal`.

**The cost.** Another disk that is mounted below the store's folder can no longer be given to `--into`. A host that was already moved so, and whose original still has its `STORE`, does not start until that file is removed.

**Attack.** An independent test found that a copy could still be told to switch to such a mirror, and so lose its only backend with the original. `Migrate` and the switch itself now refuse that (`TestACopyDoesNotSwitchToAMirrorInsideItsOriginal`).
The refusal also advised starting the original, which is an old disk if the host has served on the copy. That advice is gone.

**What is left.** Such a mirror stays behind, and goes with the original. An offline rollback can take it up on the copy, whose next start then refuses.
