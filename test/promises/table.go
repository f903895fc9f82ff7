package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

var listed = regexp.MustCompile(`(?m)^(\d+)\. (.*)$`)

// table prints what the stages found, and returns the exit status.
func table(listDir, dir string, names []string) int {
	var findings, doubts, notes []string
	held, broken := map[promise][]string{}, map[promise][]string{}
	faults, counts := map[string]int{}, map[string]int{}
	var header string
	var took float64

	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\nstage\tverdict\tseconds\tanswers\tunknown\tlongest bounded pause\tlongest stall of the machine\tmemory\tstore formats")
	for _, name := range names {
		var r result
		data, err := os.ReadFile(filepath.Join(dir, name, "result.json"))
		if err != nil || json.Unmarshal(data, &r) != nil {
			doubts = append(doubts, name+": the stage left no result")
			fmt.Fprintf(w, "%s\tNO RESULT\t\t\t\t\t\t\t\n", name)
			continue
		}
		header, took = fmt.Sprintf("%s, seed %d", r.Build, r.Seed), took+r.Seconds
		verdict := "passed"
		if mustBreak := findStage(name).mustBreak; mustBreak != nil {
			verdict, r.Doubts = "caught, as it must be", nil
			for _, p := range mustBreak {
				if !slices.ContainsFunc(r.Broken, func(f finding) bool { return slices.Contains(f.Promises, p) }) {
					r.Doubts = append(r.Doubts, fmt.Sprintf("the control did not break promise %d, so the check may be blind to that", p))
				}
			}
			for _, f := range r.Broken {
				what, _, _ := strings.Cut(f.Text, ";")
				r.Notes = append(r.Notes, "caught: "+what[:min(len(what), 100)])
			}
		} else {
			for p := range r.Exercised {
				held[p] = append(held[p], name)
			}
			for _, f := range r.Broken {
				verdict, findings = "BROKEN", append(findings, fmt.Sprintf("%s %v: %s", name, f.Promises, f.Text))
				for _, p := range f.Promises {
					broken[p] = slices.Compact(append(broken[p], name))
				}
			}
			for what, n := range r.Faults {
				faults[what] += n
			}
			for what, n := range r.Counts {
				counts[what] += n
			}
		}
		for _, text := range r.Doubts {
			doubts = append(doubts, name+": "+text)
			if verdict != "BROKEN" {
				verdict = "UNDECIDED"
			}
		}
		for _, text := range r.Notes {
			notes = append(notes, name+": "+text)
		}
		var pause, stall time.Duration
		for _, s := range r.Spans {
			pause = max(pause, s.Pause)
		}
		for _, s := range r.Stalls {
			stall = max(stall, s.To-s.From)
		}
		fmt.Fprintf(w, "%s\t%s\t%.0f\t%d\t%d\t%d ms\t%d ms\t%.1f GiB\t%v\n", name, verdict, r.Seconds, r.Counts["answers"], r.Counts["unknown"], pause.Milliseconds(), stall.Milliseconds(), float64(r.PeakMiB)/1024,
			slices.Sorted(maps.Keys(r.Formats)))
	}
	w.Flush()
	fmt.Printf("\n%s, %.0f s\nChecked, without the unsafe set-ups: %s.\nInjected: %s.\n", header, took, show(counts), show(faults))
	for i, lines := range [][]string{notes, doubts, findings} {
		if lines != nil {
			fmt.Printf("\n%s\n- %s\n", []string{"Figures", "What the rig could not judge", "What broke"}[i], strings.Join(lines, "\n- "))
		}
	}

	var text []byte
	for _, name := range []string{"PROMISES.md", "ADDED.md", "AT-93481c62.md"} {
		list, err := os.ReadFile(filepath.Join(listDir, name))
		must(err)
		text = append(text, list...)
	}
	totals, shown := map[string]int{}, map[promise]bool{}
	fmt.Fprintln(w, "\npromise\t\tverdict\tstages")
	for _, m := range listed.FindAllStringSubmatch(string(text), -1) {
		p, verdict, where := promise(number(m[1])), "not exercised", ""
		if shown[p] { // the last list restates the others
			continue
		}
		shown[p] = true
		if list := broken[p]; list != nil {
			verdict, where = "BROKEN", strings.Join(list, ", ")
		} else if list := held[p]; len(list) > 3 {
			verdict, where = "held", fmt.Sprint(len(list), " stages")
		} else if list != nil {
			verdict, where = "held", strings.Join(list, ", ")
		}
		if totals[verdict]++; len(m[2]) > 80 {
			m[2] = m[2][:77] + "..."
		}
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\n", p, m[2], verdict, cmp.Or(where, "-"))
	}
	w.Flush()
	fmt.Printf("\n%s\n", show(totals))
	switch {
	case findings != nil:
		return 1
	case doubts != nil:
		return 2
	}
	return 0
}
