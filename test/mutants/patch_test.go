package main

import "testing"

// A planted bug is placed by its text, so a change to those lines must change the patch too.
func TestEveryPlantedBugStillApplies(t *testing.T) {
	mutants, err := readMutants(".")
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range mutants {
		if _, err := m.apply("../.."); err != nil {
			t.Errorf("test/mutants/%s.patch %v", m.name, err)
		}
	}
}
