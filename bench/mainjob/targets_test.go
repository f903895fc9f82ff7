package main

import (
	"maps"
	"testing"
)

func TestATargetIsMetOnlyWithinItsLimitAndWithoutAFailure(t *testing.T) {
	for name, c := range map[string]struct {
		figures
		met bool
	}{
		"within the allowance": {figures{"rollout.forward.p99": 3.9}, true},
		"beyond it":            {figures{"rollout.forward.p99": 4.1}, false},
		"within the factor":    {figures{"rollout.rest.p99": 20, "rollout.forward.p99": 29}, true},
		"a request failed":     {figures{"rollout.failed": 1}, false},
		"an answer was wrong":  {figures{"rollout.broken": 1}, false},
	} {
		measured := figures{"rollout.rest.p99": 2, "rollout.forward.p99": 2}
		maps.Copy(measured, c.figures)
		if rows := targets(measured); len(rows) != 1 || rows[0].Met != c.met {
			t.Errorf("%s: %+v", name, rows)
		}
	}
}
