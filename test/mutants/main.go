// Command mutants shows that the checks can fail. It plants each bug in this
// folder's patches, one at a time, in a copy of the tree. It fails unless every
// check that a patch names catches the bug, and passes without it.
//
// With -parts it measures the checks instead, with a random sample of mutations that nobody chose.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	coresPerBuild = 2
	// complaintColumns is how much of a check's complaint is shown.
	complaintColumns = 150
)

// trial is one build and its checks. A trial whose mutant has no hunks is a control, and its checks must pass.
type trial struct {
	*mutant
	report string
	failed bool
}

func main() {
	jobs := flag.Int("jobs", 8, "cores to use")
	only := flag.String("only", ".", "plant only the bugs whose names match this `pattern`")
	var s sample
	flag.StringVar(&s.parts, "parts", "", "draw random mutations from the packages in these `folders`, such as internal/raft,kv")
	flag.IntVar(&s.count, "count", 150, "how many mutations to draw from each part")
	flag.IntVar(&s.seeds, "seeds", sweepSeeds, "try each with at most so many of the simulator's seeds that reach it")
	flag.IntVar(&s.seed, "seed", 1, "the seed of the draw")
	flag.StringVar(&s.tests, "tests", ".", "judge mutations only by the tests that match this `pattern`")
	flag.StringVar(&s.suites, "suites", ".", "and only by those in the folders that match this `pattern`")
	flag.Parse()
	s.only = *only
	if err := run(s, max(1, *jobs)); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run(s sample, jobs int) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	scratch, err := os.MkdirTemp("", "mutants")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	tree := filepath.Join(scratch, "tree")
	if err := copyTree(tree, "../.."); err != nil {
		return fmt.Errorf("copy the tree: %w", err)
	}
	if s.parts != "" {
		return s.run(ctx, tree, filepath.Join(scratch, "build"), jobs)
	}
	return plant(ctx, tree, scratch, s.only, max(1, jobs/coresPerBuild))
}

// plant tries each patch whose name matches only.
func plant(ctx context.Context, tree, scratch, only string, workers int) error {
	mutants, err := readMutants(only)
	if err != nil {
		return err
	}
	began, trials := time.Now(), plan(mutants)
	var running sync.WaitGroup
	places := make(chan struct{}, workers)
	for i := 0; i < len(trials) && ctx.Err() == nil; i++ {
		places <- struct{}{}
		running.Go(func() {
			trials[i].run(ctx, tree, filepath.Join(scratch, strconv.Itoa(i)))
			fmt.Print(trials[i].report)
			<-places
		})
	}
	running.Wait()

	var failed []string
	for _, t := range trials {
		if t.failed {
			failed = append(failed, t.name)
		}
	}
	if len(failed) > 0 || ctx.Err() != nil {
		return errors.Join(ctx.Err(), fmt.Errorf("these failed: %s", strings.Join(failed, ", ")))
	}
	fmt.Printf("\nAll %d bugs were caught, by checks that pass without them, in %v.\n", len(mutants), time.Since(began).Round(time.Second))
	return nil
}

func readMutants(only string) (mutants []*mutant, err error) {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return nil, err
	}
	paths, _ := filepath.Glob("*.patch") // the pattern is well formed
	for _, path := range paths {
		m, err := readMutant(path)
		if err != nil {
			return nil, err
		}
		if wanted.MatchString(m.name) {
			mutants = append(mutants, m)
		}
	}
	if len(mutants) == 0 {
		return nil, fmt.Errorf("no patch in this folder matches %q", only)
	}
	return mutants, nil
}

// plan puts the controls first, since a check takes longest when it passes.
func plan(mutants []*mutant) (trials []trial) {
	var checks []string
	for _, m := range mutants {
		checks = append(checks, m.checks...)
	}
	slices.Sort(checks)
	for _, check := range slices.Compact(checks) {
		trials = append(trials, trial{mutant: &mutant{name: "no bug", checks: []string{check}}})
	}
	for _, m := range mutants {
		trials = append(trials, trial{mutant: m})
	}
	return trials
}

func (t *trial) run(ctx context.Context, tree, dir string) {
	defer os.RemoveAll(dir)
	control := len(t.hunks) == 0
	if t.report = t.name + "\n"; control {
		t.report = t.name + ":"
	}
	changed, err := t.apply(tree)
	if err != nil {
		t.fail("%v", err)
		return
	}
	b, err := newBuild(tree, dir, changed)
	if err != nil {
		t.fail("%v", err)
		return
	}
	for _, check := range t.checks {
		switch complaint, err := b.check(ctx, check); {
		case err != nil:
			t.fail("%v", err)
		case control && complaint != "":
			t.fail("FAILS %s: %s", check, complaint)
		case control:
			t.report += " passes " + check + "\n"
		case complaint == "":
			t.fail("SURVIVES %s", check)
		case strings.HasPrefix(check, "go test"):
			t.report += "    caught by " + strings.TrimPrefix(complaint, "--- FAIL: ") + "\n"
		default:
			t.report += fmt.Sprintf("    caught by %s: %.*s\n", strings.Join(strings.Fields(check)[:2], " "), complaintColumns, complaint)
		}
	}
}

func (t *trial) fail(format string, args ...any) {
	t.report, t.failed = t.report+"    "+fmt.Sprintf(format, args...)+"\n", true
}

// copyTree leaves out what no check reads: history, programs, and benchmarks with their results.
func copyTree(to, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "bin", "cmd/afloat-lab/hosts", "bench"}, path):
			return fs.SkipDir
		case entry.IsDir():
			return os.Mkdir(filepath.Join(to, path), 0o700)
		case !entry.Type().IsRegular():
			return nil
		}
		text, err := os.ReadFile(filepath.Join(from, path))
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(to, path), text, 0o600)
	})
}
