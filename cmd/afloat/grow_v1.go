//go:build afloat_v1

package main

import "github.com/afloat-raft/afloat/kv"

// newGrowth supports only the reference service, since the old release does not link Pebble, which package kit needs.
var newGrowth = kv.NewGrowth
