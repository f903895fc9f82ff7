//go:build !afloat_v1

package main

import (
	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend/bolt"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
)

// serviceLevel is the highest feature level of the reference service that this release applies.
const serviceLevel = 5

// thisRelease returns the new release. The flat backend comes first, so that until the fleet commits, even a newly
// created store can be rolled back to the old release.
func thisRelease() afloat.Release { return afloat.V2(flat.Driver(), pebble.Driver(), bolt.Driver()) }
