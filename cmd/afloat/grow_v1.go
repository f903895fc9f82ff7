//go:build afloat_v1

package main

import "github.com/afloat-raft/afloat/kv"

// The old release links no Pebble, and so no kit.
var newGrowth = kv.NewGrowth
