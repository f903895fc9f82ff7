package main

import (
	"crypto/rand"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestATargetIsMetOnlyWithinItsLimitAndWithoutAFailure(t *testing.T) {
	for name, c := range map[string]struct {
		figures
		met bool
	}{
		"within the allowance": {figures{"rollout.forward.worst": 2.9}, true},
		"beyond it":            {figures{"rollout.forward.worst": 3.1}, false},
		"within the factor":    {figures{"rollout.rest.worst": 20, "rollout.forward.worst": 24}, true},
		"a request failed":     {figures{"rollout.failed": 1}, false},
		"an answer was wrong":  {figures{"rollout.broken": 1}, false},
	} {
		measured := figures{"rollout.rest.worst": 2, "rollout.forward.worst": 2}
		maps.Copy(measured, c.figures)
		if rows := targets(measured); len(rows) != 1 || rows[0].Met != c.met {
			t.Errorf("%s: %+v", name, rows)
		}
	}
}

func TestACycleThatBrokeOffIsAMissAndNotAGap(t *testing.T) {
	if rows := targets(figures{"tight.completed": 0, "tight.broken": 1}); len(rows) != 1 || rows[0].Met {
		t.Errorf("%+v", rows)
	}
}

func TestAStoreHasLevelledOffOnlyOnceARoundAddsNothing(t *testing.T) {
	if levelled([]float64{5, 5}) || levelled([]float64{3, 4, 5}) || !levelled([]float64{3, 5, 5.1}) {
		t.Error("too few rounds, or growth, count as level; or a level store does not")
	}
}

func TestAFileWithTwoNamesIsCountedOnce(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "a"), []byte(strings.Repeat(rand.Text(), 4000)), 0o600); err != nil {
		t.Fatal(err)
	}
	once := diskUse(dir)
	if err := os.Link(filepath.Join(dir, "a"), filepath.Join(dir, "b")); err != nil {
		t.Fatal(err)
	}
	if twice := diskUse(dir); once == 0 || twice > 1.5*once {
		t.Errorf("%v bytes with one name, and %v with two", once, twice)
	}
}
