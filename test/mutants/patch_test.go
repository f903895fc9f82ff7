package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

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

func TestEveryTestThatAPlantedBugNamesExists(t *testing.T) {
	mutants, err := readMutants(".")
	if err != nil {
		t.Fatal(err)
	}
	goTest, tests := regexp.MustCompile(`^go test (\S+) .*-run ([^/ ]+)`), map[string][]string{}
	for _, m := range mutants {
		for _, check := range m.checks {
			if match := goTest.FindStringSubmatch(check); match != nil {
				folder, pattern := match[1], regexp.MustCompile(match[2])
				if tests[folder] == nil {
					tests[folder] = testsIn(t, filepath.Join("../..", folder))
				}
				if !slices.ContainsFunc(tests[folder], pattern.MatchString) {
					t.Errorf("test/mutants/%s.patch names no test with %q", m.name, check)
				}
			}
		}
	}
}

func testsIn(t *testing.T, folder string) (names []string) {
	paths, _ := filepath.Glob(filepath.Join(folder, "*_test.go")) // the pattern is well formed
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			if rest, ok := strings.CutPrefix(line, "func "); ok {
				name, _, _ := strings.Cut(rest, "(")
				names = append(names, name)
			}
		}
	}
	return names
}
