package main

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// sample says which mutations to draw, and which tests to judge them by.
type sample struct {
	// parts are the folders of packages, with commas between them.
	parts       string
	count, seed int
	only        string
	// tests and suites are patterns for the names of tests, and for their folders.
	tests, suites string
	// seeds is the most seeds of the simulator that one mutation is tried with.
	seeds int
}

// run reports the share of a random sample of mutations that the tests catch.
func (s sample) run(ctx context.Context, tree, dir string, jobs int) error {
	var mutations []*mutation
	for part := range strings.SplitSeq(s.parts, ",") {
		drawn, err := s.draw(ctx, tree, part)
		if err != nil {
			return err
		}
		mutations = append(mutations, drawn...)
	}
	if len(mutations) == 0 {
		return fmt.Errorf("no mutation matches %q", s.only)
	}
	slices.SortFunc(mutations, byID) // so that a run which is cut short is a random sample too
	changed, err := weave(tree, mutations)
	if err != nil {
		return err
	}
	changed[filepath.Join(tree, "internal/lab/sim/mutation_seeds_test.go")] = seedTests()
	b, err := newBuild(tree, dir, changed)
	if err != nil {
		return err
	}
	suites, err := prepareSuites(ctx, b, s, jobs)
	if err != nil {
		return err
	}
	var caught atomic.Int64
	var group errgroup.Group
	group.SetLimit(jobs)
	for _, m := range mutations {
		group.Go(func() error {
			verdict, ok := judge(ctx, m, suites, s.seeds)
			if ctx.Err() == nil {
				fmt.Printf("%s %s:%d %.140s\n    %s\n", m.id, m.file, m.line, m.description, verdict)
			}
			if ok {
				caught.Add(1)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("\nThe tests caught %d of %d.\n", caught.Load(), len(mutations))
	return nil
}

// draw takes the mutations with the lowest ids, so a larger sample contains every smaller one.
func (s sample) draw(ctx context.Context, tree, part string) ([]*mutation, error) {
	wanted, err := regexp.Compile(s.only)
	if err != nil {
		return nil, err
	}
	all, err := findMutations(ctx, tree, part, s.seed)
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(m *mutation) bool { return !wanted.MatchString(m.id + " " + m.file + " " + m.description) })
	slices.SortFunc(all, byID)
	drawn := all[:min(s.count, len(all))]
	fmt.Printf("Seed %d draws %d of the %d mutations in %s.\n", s.seed, len(drawn), len(all), part)
	return drawn, nil
}

func byID(a, b *mutation) int { return strings.Compare(a.id, b.id) }

// judge runs the tests that reach a mutation, cheapest suite first, until one fails.
func judge(ctx context.Context, m *mutation, suites []*suite, seeds int) (verdict string, caught bool) {
	verdict = "SURVIVES, since no test reaches it"
	for _, s := range suites {
		tests := slices.Sorted(slices.Values(s.reaching[m.id]))
		if s.seeds {
			tests = tests[:min(seeds, len(tests))]
		}
		for len(tests) > 0 {
			verdict = "SURVIVES"
			failure := s.run(ctx, tests, "AFLOAT_MUTATION="+m.id).failure
			if failure == "" {
				break
			}
			// A test on the real clock may fail for a reason other than the mutation, so it must fail twice to count.
			if !s.realTime || !slices.Contains(tests, failure) || s.run(ctx, []string{failure}, "AFLOAT_MUTATION="+m.id).failure != "" {
				return fmt.Sprintf("caught in %s by %s", s.folder, failure), true
			}
			tests = slices.DeleteFunc(tests, func(name string) bool { return name == failure })
		}
	}
	return verdict, false
}
