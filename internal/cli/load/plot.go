package load

import (
	"fmt"
	"html"
	"io"
	"math"
	"strings"
	"time"
)

// The plotting area, within a picture of 960 by 400.
const (
	plotLeft, plotRight = 70.0, 940.0
	plotTop, plotBottom = 60.0, 355.0
)

var plotLines = []struct {
	name, colour string
	of           func(Second) Millis
}{
	{"p50", "#7f8c9b", func(s Second) Millis { return s.P50 }},
	{"p99", "#0072b2", func(s Second) Millis { return s.P99 }},
	{"touched p99", "#d55e00", func(s Second) Millis { return s.TouchedP99 }},
	{"longest pause", "#009e73", func(s Second) Millis { return s.LongestPause }},
}

// plot draws seconds from left to right, against a logarithmic scale of milliseconds.
type plot struct {
	strings.Builder
	seconds         []Second
	span            float64
	lowest, highest float64 // powers of ten
}

// WriteSVG draws write latency against time, with the phases behind it.
func (r *Report) WriteSVG(w io.Writer) error {
	p := &plot{seconds: r.Seconds, span: 1, lowest: 0, highest: 1}
	for _, s := range r.Seconds {
		p.span = float64(s.At - r.Seconds[0].At + 1)
		for _, line := range plotLines {
			if ms := line.of(s).value(); ms > 0 {
				p.lowest, p.highest = min(p.lowest, math.Floor(math.Log10(ms))), max(p.highest, math.Ceil(math.Log10(ms)))
			}
		}
	}
	p.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 400" font-family="sans-serif" font-size="12">` + "\n")
	p.WriteString(`<rect width="960" height="400" fill="white"/>` + "\n")
	p.label(plotLeft, 22, "start", "black", fmt.Sprintf("Write latency at %.0f requests a second, from when each was due", r.Rate))
	p.drawPhases()
	p.drawAxes()
	legend := plotRight - 290
	for _, line := range plotLines {
		p.label(legend, 22, "start", line.colour, line.name)
		legend += 6.5*float64(len(line.name)) + 20
		p.drawLine(line.colour, line.of)
	}
	p.WriteString("</svg>\n")
	_, err := io.WriteString(w, p.String())
	return err
}

func (p *plot) x(elapsed float64) float64 { return plotLeft + elapsed/p.span*(plotRight-plotLeft) }

func (p *plot) xOf(s Second, within float64) float64 {
	return p.x(float64(s.At-p.seconds[0].At) + within)
}

func (p *plot) y(power float64) float64 {
	return plotBottom - (power-p.lowest)/(p.highest-p.lowest)*(plotBottom-plotTop)
}

func (p *plot) label(x, y float64, anchor, colour, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(text))
}

func (p *plot) drawPhases() {
	shades := [...]string{"#f3eee2", "#e6edf5"}
	for band, rest := 0, p.seconds; len(rest) > 0; band++ {
		n, name := 1, rest[0].Phase
		for n < len(rest) && rest[n].Phase == name {
			n++
		}
		from, to := p.xOf(rest[0], 0), p.xOf(rest[n-1], 1)
		if !strings.HasPrefix(name, Rest) {
			fmt.Fprintf(p, `<rect x="%.1f" y="%g" width="%.1f" height="%g" fill="%s"><title>%s</title></rect>`+"\n",
				from, plotTop, to-from, plotBottom-plotTop, shades[band%2], html.EscapeString(name))
		}
		if to-from > 6.5*float64(len(name)) {
			p.label((from+to)/2, plotTop-6, "middle", "#555", name)
		}
		rest = rest[n:]
	}
}

func (p *plot) drawAxes() {
	for power := p.lowest; power <= p.highest; power++ {
		fmt.Fprintf(p, `<path d="M%g %.1fH%g" stroke="#ccc"/>`+"\n", plotLeft, p.y(power), plotRight)
		p.label(plotLeft-6, p.y(power)+4, "end", "#555", fmt.Sprintf("%g ms", math.Pow(10, power)))
	}
	step := math.Ceil(p.span / 10)
	for at := 0.0; at < p.span; at += step {
		p.label(p.x(at), plotBottom+18, "middle", "#555", (time.Duration(at) * time.Second).String())
	}
}

// drawLine draws one series. It leaves a gap for a second without a value, and draws a dot for an isolated value.
func (p *plot) drawLine(colour string, of func(Second) Millis) {
	fmt.Fprintf(p, `<path fill="none" stroke="%s" stroke-width="1.8" stroke-linecap="round" stroke-linejoin="round" d="`, colour)
	drawing := false
	for _, s := range p.seconds {
		ms := of(s).value()
		if ms > 0 {
			x, y := p.xOf(s, 0.5), p.y(math.Log10(ms))
			if !drawing {
				fmt.Fprintf(p, "M%.1f %.1f", x, y)
			}
			fmt.Fprintf(p, "L%.1f %.1f", x, y)
		}
		drawing = ms > 0
	}
	p.WriteString(`"/>` + "\n")
}
