package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/charmbracelet/lipgloss"
	"golang.org/x/term"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/load"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// phaseKilled marks the host that the demo itself has killed. No controller reports this phase.
const phaseKilled fleet.Phase = "killed"

// demoView narrates the demo. On a terminal it keeps a picture of the fleet below
// the narration; elsewhere it prints a line for each step and each few seconds.
type demoView struct {
	out   io.Writer
	live  bool
	began time.Time

	mu      sync.Mutex
	phase   string
	wave    string
	working map[afloat.HostID]fleet.Phase
	touched map[afloat.HostID]bool // worked on since the load last asked
	status  fleet.Status
	seconds []load.Second
	drawn   int // lines of the picture that is on the screen
}

func newDemoView(out io.Writer) *demoView {
	return &demoView{
		out: out, live: isTerminal(out) && os.Getenv("TERM") != "dumb", began: time.Now(),
		working: map[afloat.HostID]fleet.Phase{}, touched: map[afloat.HostID]bool{},
	}
}

func (v *demoView) say(format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.show(fmt.Sprintf("%3.0fs  %s\n", time.Since(v.began).Seconds(), fmt.Sprintf(format, args...)))
}

// show prints text where the picture was, and the picture below it, in one write so that nothing flickers.
func (v *demoView) show(text string) {
	if v.drawn > 0 {
		text = fmt.Sprintf("\r\x1b[%dA\x1b[J", v.drawn) + text
	}
	if v.drawn = 0; v.live && len(v.status.Hosts) > 0 {
		// A line that wrapped or scrolled away could not be drawn over.
		width, height, _ := term.GetSize(int(os.Stdout.Fd()))
		picture := lipgloss.NewStyle().MaxWidth(width).MaxHeight(max(height-1, 0)).Render(v.picture())
		text, v.drawn = text+picture+"\n", lipgloss.Height(picture)
	}
	fmt.Fprint(v.out, text)
}

func (v *demoView) begin(phase, title string) {
	v.mu.Lock()
	v.phase, v.wave = phase, ""
	v.mu.Unlock()
	v.say("%s", title)
}

func (v *demoView) mark(id afloat.HostID, phase fleet.Phase) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.working[id], v.touched[id] = phase, true
	if phase == fleet.PhaseDone {
		delete(v.working, id)
	}
	v.show("")
}

func (v *demoView) event(e fleet.Event) {
	switch {
	case e.Host != 0:
		v.mark(e.Host, e.Phase)
	case e.Phase == fleet.PhaseRehearsed:
		v.say("%s", strings.ReplaceAll(e.String(), "\n", "\n      "))
	case e.Phase == fleet.PhaseWave:
		v.mu.Lock()
		v.wave = fmt.Sprintf(", wave %d of %d", e.Wave, e.Waves)
		v.mu.Unlock()
		if !v.live {
			v.say("  %s", e)
		}
	}
}

func (v *demoView) second(s load.Second) {
	v.mu.Lock()
	v.seconds = append(v.seconds, s)
	due := !v.live && len(v.seconds)%5 == 0
	v.mu.Unlock()
	if due {
		v.say("    %d writes/s, p50 %s, p99 %s, %d failed", s.Writes, s.P50, s.P99, s.Failed)
	}
}

// situation returns the load generator's view of the fleet, with the hosts that have been worked on since the last
// call.
func (v *demoView) situation(elections uint64) load.Situation {
	v.mu.Lock()
	defer v.mu.Unlock()
	s := load.Situation{Phase: v.phase, Hosts: slices.Sorted(maps.Keys(v.touched)), Elections: elections}
	maps.DeleteFunc(v.touched, func(id afloat.HostID, _ bool) bool { return v.working[id] == "" })
	return s
}

// draw keeps the picture fresh until stop is called, and then leaves it on the screen.
func (v *demoView) draw(ctx context.Context, operator *fleet.Client) (stop func()) {
	if !v.live {
		return func() {}
	}
	refresh := func() {
		if status, err := operator.Status(ctx); err == nil && ctx.Err() == nil {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.status = status
			v.show("")
		}
	}
	running, cancel := context.WithCancel(ctx)
	var drawing sync.WaitGroup
	drawing.Go(func() {
		for tick := time.Tick(250 * time.Millisecond); running.Err() == nil; <-tick {
			refresh()
		}
	})
	return func() {
		cancel()
		drawing.Wait()
		refresh()
		v.mu.Lock()
		defer v.mu.Unlock()
		v.status, v.drawn = fleet.Status{}, 0
	}
}

// The colours of a host: on the old release, being worked on, on the new one, and down.
const oldColour, busyColour, newColour, downColour lipgloss.Color = "12", "11", "10", "9"

var faint, bold = lipgloss.NewStyle().Faint(true), lipgloss.NewStyle().Bold(true)

// picture is a column of hosts for each zone, with the latency beside them. It fits 80 columns.
func (v *demoView) picture() string {
	zones := map[string][]string{}
	for _, h := range v.status.Hosts {
		zones[h.Zone] = append(zones[h.Zone], hostCell(h, v.working[h.ID]))
	}
	var columns []string
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		columns = append(columns, lipgloss.JoinVertical(lipgloss.Center, append([]string{faint.Render("zone " + zone)}, zones[zone]...)...))
	}
	return lipgloss.JoinVertical(lipgloss.Left, "",
		bold.Render(v.phase+v.wave)+faint.Render(fmt.Sprintf("   groups at %s   way back %s", levelText(v.status.Groups), v.status.WayBack.State)),
		lipgloss.JoinHorizontal(lipgloss.Top, append(columns, " ", latencyPanel(v.seconds))...))
}

func hostCell(h fleet.HostStatus, phase fleet.Phase) string {
	colour, runs, doing := oldColour, h.Release+" "+h.Authority, fmt.Sprint("leads ", h.Replicas.Leading)
	if !h.Up {
		runs = "down"
	}
	switch {
	case phase == phaseKilled:
		colour, doing = downColour, string(phase)
	case phase != "":
		colour, doing = busyColour, string(phase)
	case !h.Up:
		colour, doing = downColour, ""
	case h.Release != local.Old:
		colour = newColour
	}
	const width = 10
	return lipgloss.NewStyle().Border(lipgloss.RoundedBorder()).BorderForeground(colour).Width(width).Align(lipgloss.Center).
		Render(fmt.Sprintf("host %d\n%s\n%s", h.ID, bold.Foreground(colour).Render(runs), faint.Render(doing[:min(len(doing), width)])))
}

func latencyPanel(seconds []load.Second) string {
	if len(seconds) == 0 {
		return ""
	}
	var writes, failed int64
	var pause load.Millis
	for _, s := range seconds {
		writes, failed, pause = writes+s.Writes, failed+s.Failed, max(pause, s.LongestPause)
	}
	now, touched := seconds[len(seconds)-1], "-"
	if now.Touched > 0 {
		touched = now.TouchedP99.String()
	}
	const width = 19
	row := func(name string, value any) string {
		return faint.Render(name) + fmt.Sprintf("%*v", width-len(name), value)
	}
	return strings.Join([]string{
		"", row("writes/s", now.Writes), row("p50", now.P50), row("p99", now.P99), row("touched", touched),
		sparkline(seconds[max(0, len(seconds)-width):]), faint.Render("p99, each second"), "",
		row("max pause", pause), row("writes", writes), row("failed", failed),
	}, "\n")
}

// sparkline draws each second's p99, scaled to the worst of them, or to 20 ms if that is more.
func sparkline(seconds []load.Second) string {
	bars, top := []rune("▁▂▃▄▅▆▇█"), load.Millis(20)
	for _, s := range seconds {
		top = max(top, s.P99)
	}
	var line []rune
	for _, s := range seconds {
		line = append(line, bars[int(float64(s.P99/top)*float64(len(bars)-1))])
	}
	return string(line)
}

// verdict passes only if every request was answered, and every answer was right.
func (v *demoView) verdict(r *load.Report) error {
	table := tabwriter.NewWriter(v.out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nphase\twrites\tp99\ttouched p99\tlongest pause\telections\t")
	for _, p := range r.Phases {
		touched := "-"
		if p.Touched.Count() > 0 {
			touched = p.Touched.Percentile(99).String()
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%d\t\n", p.Name, p.Writes.Count(), p.Writes.Percentile(99), touched, p.LongestPause, p.Elections)
	}
	if err := errors.Join(table.Flush(), r.Err()); err != nil {
		return err
	}
	total := r.Total()
	if total.Failed > 0 {
		return fmt.Errorf("%d requests failed, the first with: %s", total.Failed, r.FirstFailure)
	}
	_, err := fmt.Fprintf(v.out, "\nAll %d answers were right, and all %d keys were read back.\n%s: %d writes, and none failed, was lost or ran twice.\n",
		r.Checks.Answers, r.Checks.ReadBack, bold.Foreground(newColour).Render("PASS"), total.Writes.Count())
	return err
}
