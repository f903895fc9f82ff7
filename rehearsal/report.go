package rehearsal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// ErrFailed means that a trial copy of a group has panicked, failed, hung, broken an invariant or disagreed with
// another copy at the next application level.
var ErrFailed = errors.New("the next level has failed its rehearsal")

// ErrUntried means that no rule of some state machine has run at its next application level.
var ErrUntried = errors.New("the next level could not be rehearsed")

// Raise is the raise of a kind from one application level to another.
type Raise struct {
	Kind string `json:"kind"`
	From uint16 `json:"from"`
	To   uint16 `json:"to"`
}

// Report is what a rehearsal has found. Its examples contain the application's data.
type Report struct {
	Raises []Raise `json:"raises"`
	// Skipped says why nothing was rehearsed, or is "".
	Skipped string `json:"skipped,omitempty"`
	// Untried are the kinds of which no rule has run. It leaves out those that no client has used: their groups
	// are as new, and could as well have begun at the next level.
	Untried []string `json:"untried,omitempty"`
	// Repeated means that some copies were given their groups' last commands again, for lack of live ones.
	Repeated bool `json:"repeated,omitempty"`
	// Groups are the groups that were copied for the trial, and Ran is how long their copies ran. LeftOut has the
	// groups that could not be copied, keyed by the reason.
	Groups  []afloat.GroupID            `json:"groups"`
	Ran     time.Duration               `json:"ran_ns"`
	LeftOut map[string][]afloat.GroupID `json:"left_out,omitempty"`
	// Rules are the application's rules that have run, and Unseen the declared ones that have not.
	Rules  []status.Rule `json:"rules"`
	Unseen []string      `json:"unseen"`
	// Faults fail the rehearsal. A result or an effect that differs does not, since a new application level is meant to
	// change something.
	Faults []status.Fault `json:"faults"`
}

func (d *driver) report() Report {
	r := Report{
		Raises: d.raises, Groups: slices.Sorted(maps.Keys(d.forked)), Ran: d.ran.Round(time.Millisecond),
		LeftOut: d.left, Rules: d.findings.Rules, Faults: d.findings.Faults, Untried: d.untried(), Repeated: len(d.repeated) > 0,
	}
	switch {
	case d.steps() > 0 || len(r.Faults) > 0:
	case d.trouble != nil:
		r.Skipped = "hosts or forks were lost"
	case len(r.Raises) > 0 && len(r.Untried) == 0:
		r.Skipped = "the fleet is idle, and no client has ever written to it"
	case len(r.Groups) > 0:
		r.Skipped = idle
	case len(r.LeftOut) > 0:
		r.Skipped = "no group could be forked"
	default:
		r.Skipped = cmp.Or(d.skipped, "no group could be forked")
	}
	for _, name := range slices.Sorted(maps.Keys(d.rules)) {
		ran := slices.ContainsFunc(r.Rules, func(rule status.Rule) bool { return rule.Name == name && rule.Runs > 0 })
		if !ran && len(r.Faults) == 0 { // A fault cuts the rehearsal short.
			r.Unseen = append(r.Unseen, name)
		}
	}
	return r
}

// Err returns nil unless the rehearsal has failed. Its error then matches [ErrFailed], and names the first fault.
func (r Report) Err() error {
	if len(r.Faults) == 0 {
		return nil
	}
	f := r.Faults[0]
	first, _, _ := strings.Cut(f.Detail, "\n")
	return fmt.Errorf("%w: %s: %s", ErrFailed, printable(headline(f)), printable(first))
}

// Passed returns nil if the next level may be turned on: the rehearsal has not failed, and has left no kind untried.
// Otherwise its error matches [ErrFailed] or [ErrUntried].
func (r Report) Passed() error {
	if err := r.Err(); err != nil || len(r.Raises) > 0 && len(r.Untried) == 0 {
		return err
	}
	why := cmp.Or(r.Skipped, "no rule of "+strings.Join(r.Untried, " or ")+" has run")
	if reasons := slices.Sorted(maps.Keys(r.LeftOut)); len(reasons) > 0 {
		why += fmt.Sprintf(" (group %d: %s)", slices.Min(r.LeftOut[reasons[0]]), reasons[0])
	}
	return fmt.Errorf("%w: %s", ErrUntried, printable(why))
}

func headline(f status.Fault) string {
	if f.Rule == "" {
		return string(f.Sort)
	}
	return fmt.Sprintf("%s in %s", f.Sort, f.Rule)
}

// String returns the report as lines for an operator.
func (r Report) String() string {
	var b strings.Builder
	line := func(depth int, format string, args ...any) {
		b.WriteString(strings.Repeat("  ", depth) + printable(fmt.Sprintf(format, args...)) + "\n")
	}
	var raises []string
	for _, raise := range r.Raises {
		raises = append(raises, fmt.Sprintf("%s from level %d to %d", raise.Kind, raise.From, raise.To))
	}
	if r.Skipped != "" {
		line(0, "Nothing was rehearsed: %s.", r.Skipped)
	} else {
		line(0, "Rehearsed %s, on forks of %d groups, for %.1f s:", strings.Join(raises, " and "), len(r.Groups), r.Ran.Seconds())
	}
	if r.Repeated && r.Skipped == "" {
		line(1, "for lack of traffic, the groups' last commands were run again on their present states")
	}
	for _, rule := range r.Rules {
		if rule.OtherResults+rule.OtherEffects == 0 {
			line(1, "%s: %d runs, all as now", rule.Name, rule.Runs)
		} else {
			line(1, "%s: %d runs, %d with another result, %d with other effects", rule.Name, rule.Runs, rule.OtherResults, rule.OtherEffects)
		}
		for _, e := range rule.Examples {
			line(2, "group %d, entry %d: %s", e.Group, e.Index, e.Input)
			for _, text := range e.Live {
				line(3, "now   %s", text)
			}
			for _, text := range e.Next {
				line(3, "next  %s", text)
			}
		}
	}
	if len(r.Unseen) > 0 && r.Skipped == "" {
		line(1, "not seen, and so not tried: %s", strings.Join(r.Unseen, ", "))
	}
	for _, why := range slices.Sorted(maps.Keys(r.LeftOut)) {
		line(1, "left out, groups %v: %s", slices.Sorted(slices.Values(r.LeftOut[why])), why)
	}
	for _, f := range r.Faults {
		line(1, "FAILED: %s (%d in all)", headline(f), f.Times)
		if f.Index != 0 {
			line(2, "group %d, entry %d: %s", f.Group, f.Index, f.Input)
		} else {
			line(2, "group %d", f.Group)
		}
		for text := range strings.Lines(f.Detail) {
			line(3, "%s", strings.TrimRight(strings.ReplaceAll(text, "\t", "    "), "\n"))
		}
	}
	return b.String()
}

// printable escapes what a terminal would act on, since a report quotes clients' data.
func printable(text string) string {
	var b strings.Builder
	for _, c := range text {
		if unicode.IsPrint(c) {
			b.WriteRune(c)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRune(c), "'"))
		}
	}
	return b.String()
}
