// Package folder is how a store reaches its folders. It knows files and free space, and nothing of replicas or
// backends.
//
// A backend is given a [disk.FS] that is a stack of these views, from the backend down to the disk:
//
//   - [UncachedFS] tracks the files that a mirror has synced, so that they can be evicted from the page cache before
//     the mirror is verified.
//   - [RetryingFS] repeats reads that fail with EIO. It is used only to find out whether such an error lasts.
//   - [PatientFS] repeats a call that finds the disk full, after a [Reserve] has made room, or that finds no file
//     descriptor.
//   - [Names] notices when another program deletes, moves or mounts over one of the backend's files.
//
// No view reorders writes, and none repeats or omits a sync.
//
// A [Runtime] is the one folder that is not on the disk. It is in memory, so its files survive the process but not a
// reboot. It holds the store's watermark, which the code calls the mark.
package folder
