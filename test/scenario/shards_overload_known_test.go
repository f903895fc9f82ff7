//go:build known_failures

package scenario

import "testing"

func TestOverloadOfSeveralShardsFinishesWhatItAdmits(t *testing.T) { overloadShards(t, true) }
