# Taking up a stale mirror without losing the last copy

## The problem
The mirror trails the acknowledgement, so after a crash the old program can take it up only as stale replicas. That is harmless on a minority of each group. It asked
nothing, though, and exited with 0. Done on every host, it left no voter; the only remedy was a forced recovery, after which 18,402 increments read 10,183. The missing writes were still in
Pebble, but Pebble had become the *mirror*, and a mirror is made equal to its authority, or evicted. Status said "Way back: open".

## The decision
The take-up needs `--allow-stale`, and the former authority gets a role of its own in `STORE`: it is *kept* (`internal/store/kept.go`). A flag on the mirror would have needed a guard in
each of the reconciler, eviction, `Abort`, `DropMirror`, `Migrate` and the commit. None of them knows of the new list, so none can touch it.

## When is it let go?
When each of its replicas has a successor of the same incarnation that is not stale, or was removed. Both take a quorum, whose leader has every acknowledged write.

The first idea was to list in `STORE` the replicas that the take-up made stale, so that the old release could let go too. That is wrong: the mirror may lack a whole group, and the old program
cannot know. So the list is the kept backend's own, and a release that cannot read it keeps it. The old release never deleted the new backend's files anyway, except to make room.
A backend that is damaged, or a group that was recovered by force, keeps it until `afloat store discard --lose-writes`.

## Undoing it
| option | why not |
|---|---|
| swap the roles back | A group that has caught up since would forget its votes and writes. |
| swap, unless any group has caught up | Taking up four hosts of ten stops some groups, and lets others catch up. That is when an undo is needed. |
| swap, and make those groups stale | If they have caught up on a majority, the undo stops them instead. |
| copy those groups into the kept backend, and swap | It writes to what may be the last copy, and a recovered group would overwrite it. |
| **copy the replicas that are still stale out of the kept backend** | Chosen. |

A stale replica has promised nothing, so its group cannot tell this from a host that was down. Floors, the store's id and the mark are not involved, each group is one atomic batch, and usually only the end
of a log is copied. Afterwards every replica has "caught up", so the ordinary rule lets the backend go; it becomes the mirror, and the ordinary rollback verifies it and switches. The price is room for the copy.

"Still stale" must mean "stale all along". So each start that lowers standings lowers a limit on the kept ones too, and a second take-up lowers it to stale.

**A wrong guess** was that the mark could be left alone. It has the kept backend's last sync number, which the stale authority lacks, so the first start took the disk for an old copy, and that
lowered the limit. Nor can the take-up settle this, since it may be run without `--runtime-dir`. Whoever first sees that mark now records its number as what the kept backend must have reached.

## What else deletes data
| path | why it takes no last copy |
|---|---|
| eviction, `Abort`, `DropMirror`, `Migrate`, the commit, a spoiled mirror | They delete only the mirror, which holds nothing that the authority has not had. |
| a rollback that copies afresh | It first reads all of the authority from the device. |
| the wreck of a first start or of an import | It has never served. An import refuses a folder that holds a store. |
| a replica that a recovery has replaced | It is set aside first, and only an operator deletes that. |
| the advice to empty the folder of a damaged store | It now says to move the files, and keep them until the host has caught up. |

Two cases remain, and both need a disk that has already lost an acknowledged write. If the authority alone is restored from a backup, or rots, the mirror may hold more than it does, and is
still reconciled or evicted. And a take-up cuts the mirror's unverified entries, even if the authority's are damaged ([since mended](../bugs/storage/storage-4-cut-entries-are-set-aside.md)). The peers hold those writes, unless their disks have failed as well.
