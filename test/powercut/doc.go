// Package powercut has only tests. They run a store on a real file system, on a
// block device whose write cache they can drop, and check after each power cut
// that all that was acknowledged is there.
//
// Unlike the simulated disk, this covers the kernel, direct writes, and bolt. It
// needs Linux, root, FUSE and loop devices, and is a module of its own so that
// the FUSE library never enters Afloat's. `make test-full` runs it.
package powercut
