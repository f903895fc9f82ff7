package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
)

// progress shows how far work on a store has come: as a bar that is redrawn on a
// terminal, and elsewhere as a line of text or JSON for each stage and second.
type progress struct {
	out    io.Writer
	asJSON bool
	last   afloat.StorageStatus // the last one shown
	shown  time.Time
	// judged is the status as of judgedAt. outrun means that the work had grown faster than it was done until then.
	judged   afloat.StorageStatus
	judgedAt time.Time
	outrun   bool
}

// judgingTime is longer than one period in which a host takes fewer writes so that its copy can catch up, with the
// rest after it.
const judgingTime = time.Minute

// line is progressLine, but promises no end while the writes outrun the copy.
func (p *progress) line(s afloat.StorageStatus, now time.Time) string {
	if p.judged.TotalBytes == 0 || now.Sub(p.judgedAt) >= judgingTime {
		p.outrun = p.judged.TotalBytes > 0 && s.TotalBytes-s.DoneBytes > p.judged.TotalBytes-p.judged.DoneBytes
		p.judged, p.judgedAt = s, now
	}
	if !p.outrun || s.DoneBytes >= s.TotalBytes {
		return progressLine(s)
	}
	s.BytesPerSecond = 0
	return progressLine(s) + "  writes outrun it; lower the load"
}

func (p *progress) show(s afloat.StorageStatus) {
	live := !p.asJSON && isTerminal(p.out)
	if !p.asJSON && s.Stage == afloat.StorageIdle {
		return
	}
	if !live && s.Stage == p.last.Stage && time.Since(p.shown) < time.Second {
		return
	}
	p.last, p.shown = s, time.Now()
	switch {
	case p.asJSON:
		_ = json.NewEncoder(p.out).Encode(s) // a closed output must not stop the work
	case live:
		fmt.Fprint(p.out, "\r\x1b[K", p.line(s, p.shown))
	default:
		fmt.Fprintln(p.out, p.line(s, p.shown))
	}
}

// end leaves the cursor on a line of its own.
func (p *progress) end() {
	if !p.asJSON && isTerminal(p.out) && !p.shown.IsZero() {
		fmt.Fprintln(p.out)
	}
}

func progressLine(s afloat.StorageStatus) string {
	const width = 20
	total := max(s.TotalBytes, s.DoneBytes)
	if total == 0 {
		return string(s.Stage)
	}
	filled := int(s.DoneBytes * width / total)
	line := fmt.Sprintf("%-9s [%s%s] %3d%%  %s of %s", s.Stage, strings.Repeat("=", filled), strings.Repeat(" ", width-filled),
		s.DoneBytes*100/total, bytesText(s.DoneBytes), bytesText(total))
	if s.BytesPerSecond > 0 && s.DoneBytes < total {
		left := time.Duration((total-s.DoneBytes)/s.BytesPerSecond+1) * time.Second
		line += fmt.Sprintf("  %s/s  %v left", bytesText(s.BytesPerSecond), left)
	}
	return line
}
