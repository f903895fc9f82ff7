package timeline

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// This file decides which programs may apply a group's log. Two builds can differ on the same entry without any fault:
// a later one may have dropped a switch, a level or an old form of its data. A live replica can be compared with its
// peers, and a restore cannot. So a program may apply only log that was written while it served: it must have run at
// every cut from the group's snapshot on, and have passed its probation by the last. See journal/design/archive-programs.md.

// ErrNoProgram means that no single program has served for all of the log that a cut needs.
var ErrNoProgram = errors.New("no one build served from its snapshots on, and another may compute a wrong state from that log")

// trackPrograms sets ServingSince and ProgramsSince from those of the cut before c, which may be nil.
func (c *Cut) trackPrograms(last *Cut) {
	if last == nil {
		last = new(Cut)
	}
	c.ServingSince, c.ProgramsSince = map[string]uint64{}, last.ProgramsSince
	for _, program := range slices.Concat(c.Programs, c.OnProbation) {
		if c.ServingSince[program] = last.ServingSince[program]; c.ServingSince[program] == 0 {
			c.ServingSince[program] = c.Number
		}
	}
	if len(c.Programs) == 0 { // Such a cut has no new log, since only a trusted replica gives any.
		c.ServingSince, c.OnProbation = last.ServingSince, last.OnProbation
	}
	if c.ProgramsSince == 0 || !maps.Equal(c.ServingSince, last.ServingSince) {
		c.ProgramsSince = c.Number
	}
}

// Trace fills in ServingSince and ProgramsSince of a cut of version 0.1.0, from the cuts before it. known is nil, or an
// earlier cut that has them, and saves reading as far back.
func Trace(ctx context.Context, store Store, known, c *Cut) error {
	if c.ProgramsSince != 0 {
		return nil
	}
	after := max(c.needsAfter(), 1) - 1
	if known == nil || known.ProgramsSince == 0 || known.Number <= after || known.Number >= c.Number || Confirm(ctx, store, known) != nil {
		known = nil
	} else {
		after = known.Number
	}
	for ; known == nil && after >= max(c.Oldest, 1); after-- { // Begin with a cut that names some program, if there is one.
		if first, err := ReadCut(ctx, store, after+1); err != nil || len(first.Programs) > 0 {
			break
		}
	}
	_, err := walk(ctx, store, after, "", c.Number-1, func(next *Cut) error {
		next.traceFrom(known)
		known = next
		return nil
	})
	if err == nil {
		c.traceFrom(known)
	}
	return err
}

func (c *Cut) traceFrom(last *Cut) {
	if c.ProgramsSince == 0 {
		c.trackPrograms(last)
	}
}

// servedSince returns the programs that have served at every cut from the numbered one up to c. ok is false if there is
// none. If the archive names no program at all, the list is empty and any may run.
func (c *Cut) servedSince(number uint64) (programs []string, ok bool) {
	for program, since := range c.ServingSince {
		if since <= number && !slices.Contains(c.OnProbation, program) && (len(c.Programs) == 0 || slices.Contains(c.Programs, program)) {
			programs = append(programs, program)
		}
	}
	slices.Sort(programs)
	return programs, len(programs) > 0 || len(c.ServingSince) == 0 && len(c.Programs) == 0
}

// Restorers returns the programs that may apply the log of all groups. It needs [Trace] for a cut of version 0.1.0.
func (c *Cut) Restorers() []string {
	programs, _ := c.servedSince(c.needsAfter())
	return programs
}

// hasRestorer reports whether some program may apply the log of all groups. For a cut of version 0.1.0 that is assumed,
// until [Trace] has shown otherwise.
func (c *Cut) hasRestorer() bool {
	_, ok := c.servedSince(c.needsAfter())
	return ok || c.ProgramsSince == 0
}

// AwaitsSnapshots reports whether a program has come or gone since some group's snapshot. The archiver then takes new
// ones: a program that has come needs them, and one that has gone may have written them and been found faulty.
func (c *Cut) AwaitsSnapshots() bool {
	return slices.ContainsFunc(c.Groups, func(g Group) bool { return g.Base != 0 && g.Since < c.ProgramsSince })
}

// programsFor returns the programs that may run a group's job, or else why none may.
func (c *Copy) programsFor(f *Files) ([]string, error) {
	if programs, ok := c.Cut.servedSince(f.Since); ok {
		return programs, nil
	} else if f.LogBytes == 0 {
		return c.Cut.Programs, nil
	}
	why := ErrNoProgram
	if f.Since == 0 {
		why = fmt.Errorf("the folder is of version 0.1.0, which did not record that: %w", why)
	}
	return c.Cut.Programs, fmt.Errorf("%s: %w. Take a cut that `afloat archive check` counts, or pass --any-program if the builds compute alike", c.Cut, why)
}
