package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// mutant is a patch file: a description, "Check:" lines, and a unified diff.
type mutant struct {
	name   string
	checks []string
	hunks  []hunk
}

// hunk replaces whole lines. It is placed by its text and not by its line
// numbers, so it survives edits nearby, and can never land somewhere else.
type hunk struct{ file, before, after string }

func readMutant(path string) (*mutant, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	m := &mutant{name: strings.TrimSuffix(filepath.Base(path), ".patch")}
	var file string
	for line := range strings.Lines(string(text)) {
		if check, ok := strings.CutPrefix(line, "Check: "); ok {
			m.checks = append(m.checks, strings.TrimSpace(check))
		} else if name, ok := strings.CutPrefix(line, "+++ b/"); ok {
			file = strings.TrimSpace(name)
		} else if strings.HasPrefix(line, "@@") {
			m.hunks = append(m.hunks, hunk{file, "\n", "\n"})
		} else if len(m.hunks) > 0 && !strings.HasPrefix(line, "--- a/") {
			m.hunks[len(m.hunks)-1].add(line)
		}
	}
	if len(m.checks) == 0 || len(m.hunks) == 0 {
		return nil, fmt.Errorf("%s needs a Check: line and a diff", path)
	}
	return m, nil
}

func (h *hunk) add(line string) {
	if line[0] == ' ' || line[0] == '-' {
		h.before += line[1:]
	}
	if line[0] == ' ' || line[0] == '+' {
		h.after += line[1:]
	}
}

// apply returns the new text of each file that the mutant changes, by its path.
func (m *mutant) apply(tree string) (map[string]string, error) {
	changed := map[string]string{}
	for _, h := range m.hunks {
		path := filepath.Join(tree, h.file)
		if _, ok := changed[path]; !ok {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, fmt.Errorf("DOES NOT APPLY: %w", err)
			}
			changed[path] = string(text)
		}
		if n := strings.Count(changed[path], h.before); n != 1 {
			return nil, fmt.Errorf("DOES NOT APPLY: %s must have these lines once, and has them %d times:%s", h.file, n, h.before)
		}
		changed[path] = strings.Replace(changed[path], h.before, h.after, 1)
	}
	return changed, nil
}
