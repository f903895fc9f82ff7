//go:build afloat_v1

package main

import (
	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend/flat"
)

// serviceLevel is the highest feature level of the reference service that this release applies.
const serviceLevel = 1

// thisRelease returns the old release, which has only wire format v1, the flat backend and feature level 1.
func thisRelease() afloat.Release { return afloat.V1(flat.Driver()) }
