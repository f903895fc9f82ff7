package leadership

import (
	"testing"
	"time"
)

// machine is a Processor whose totals the test sets.
type machine struct {
	used, waited, stolen time.Duration
	readings             int
}

func (*machine) Starvation() float64   { return 1 }
func (*machine) Pace() time.Duration   { return time.Microsecond }
func (m *machine) Used() time.Duration { return m.used }

func (m *machine) Delays() (waited, stolen time.Duration, known bool) {
	m.readings++
	return m.waited, m.stolen, true
}

func TestAHostIsStarvedOnlyByTimeThatItsLoadDoesNotExplain(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// These are added on one beat of every few.
		late, used, waited, stolen time.Duration
		every                      int
		// starvedBy is 0 for never.
		starvedBy    time.Duration
		mostReadings int
	}{
		"at rest":                        {used: ms, every: 1},
		"overloaded":                     {late: 95 * ms, used: 100 * ms, every: 1},
		"sharing a core":                 {late: 95 * ms, used: 30 * ms, waited: 70 * ms, every: 1, mostReadings: 70},
		"one of fifty on a core":         {late: 95 * ms, used: 2 * ms, waited: 200 * ms, every: 1, mostReadings: 25},
		"a tenth is stolen":              {late: 130 * ms, used: 60 * ms, waited: 90 * ms, stolen: 100 * ms, every: 10, mostReadings: 20},
		"frozen now and then":            {late: time.Minute, every: 50, mostReadings: 4},
		"a third is stolen evenly":       {late: 70 * ms, used: 40 * ms, waited: 90 * ms, stolen: 33 * ms, every: 1, starvedBy: 3 * timeout},
		"a third is stolen in stretches": {late: 330 * ms, used: 40 * ms, waited: 900 * ms, stolen: 330 * ms, every: 10, starvedBy: 3 * timeout},
		"stopped nearly always":          {late: 100 * ms, used: 2 * ms, every: 1, starvedBy: timeout},
	} {
		t.Run(name, func(t *testing.T) {
			s, m, beats := newScene(), &machine{}, 0
			s.DescribeHost(m, false)
			s.eachBeat = func() {
				if beats++; beats%c.every == 0 {
					s.NoteLateRound(c.late)
					m.used, m.waited, m.stolen = m.used+c.used, m.waited+c.waited, m.stolen+c.stolen
				}
			}
			for !s.Starved() && beats < 200 {
				s.run(beat)
			}
			if took := time.Duration(beats) * beat; s.Starved() != (c.starvedBy != 0) || s.Starved() && took > c.starvedBy+beat {
				t.Fatalf("after %v, starved: %v", took, s.Starved())
			}
			if !s.Starved() && m.readings > c.mostReadings {
				t.Errorf("the kernel's figures were read %d times", m.readings)
			}
			s.eachBeat = nil
			if s.run(12 * timeout); s.Starved() || s.LosesTime() {
				t.Error("the host has not recovered")
			}
		})
	}
}

func TestOnlyAStarvedLeaderResignsIfItsTransferTakesLong(t *testing.T) {
	for starved, want := range map[bool]Verdict{false: {}, true: {Action: Resign, Reason: LosesTime, To: 3}} {
		s := newScene()
		if s.run(beat); starved {
			s.lost.starvedUntil = s.clock.Now + time.Minute
		}
		s.Successor = 3
		if got, after := s.run(timeout); got != want || starved && after != 2*beat {
			t.Errorf("starved: %v. The verdict is %+v after %v", starved, got, after)
		}
	}
}
