// Package interop has only tests: replicas of Afloat's core and of
// go.etcd.io/raft form one group, so that each is checked by code that its
// authors did not write. It is a module of its own, to keep etcd out of Afloat's.
//
// Membership is fixed, disks are honest and logs are not compacted: the two have
// no common ground beyond that. adapter_test.go lists where they differ within it.
package interop
