//go:build known_failures

package afloat_test

import "testing"

func TestOverloadOfSeveralShardsFinishesWhatItAdmits(t *testing.T) { overloadShards(t, true) }
