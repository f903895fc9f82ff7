package transport

import (
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// detect runs each peer's failure detector on a timer, and acts on its verdict. It first saves the counts of bytes read
// from each peer (memory.go), so that the keepalives which it then sends carry fresh counts.
func (t *Transport) detect() {
	pace := Pace{ElectionTimeout: t.opts.ElectionTimeout}
	timer := time.NewTimer(pace.Beat())
	defer timer.Stop()
	for last := time.Now(); ; {
		select {
		case <-t.ctx.Done():
			return
		case <-timer.C:
		}
		late, wanted := time.Since(last)-pace.Beat(), 0
		t.poller.Relieve()
		t.saveTallies()
		for _, p := range t.contacts() {
			pair := p.pace()
			if p.sinceBeat += pace.Beat(); p.sinceBeat >= pair.Beat() {
				signs := p.signs()
				pair.Peers, signs.OwnLateness = pace.Peers, int(late/pair.Beat())
				p.sinceBeat, p.wantedAtBeat = p.sinceBeat%pair.Beat(), signs.Wanted
				p.obey(p.detector.Beat(pair, signs))
			}
			if p.wantedAtBeat {
				wanted++
			}
			if p.takeLoss() {
				t.opts.Lost(p.host)
			}
		}
		pace.Peers, last = wanted, time.Now()
		timer.Reset(pace.Beat())
	}
}

// signs returns the traffic that has passed between this host and the peer since the last call.
func (p *peer) signs() Signs {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := Signs{
		Connected: p.lanes[controlLane].current != nil, Wanted: p.isWanted(p.t.ticks.Load()),
		Reported: time.Duration(p.reported.Swap(0)),
	}
	if p.restarted {
		p.detector, p.restarted = Detector{}, false
	}
	for id := range p.lanes {
		l := &p.lanes[id]
		heard, heardMessage, spoke := l.heard.Swap(false), l.heardMessage.Swap(false), l.spoke.Swap(false)
		for _, c := range l.conns {
			heardMessage = heardMessage || c != nil && c.waitingSince.Load() == notWaiting
		}
		if s.Heard, s.Spoke = s.Heard || heard || heardMessage, s.Spoke || spoke; l.id == dataLane {
			s.HeardData, s.UsedData = heardMessage, l.used.Swap(false)
		}
	}
	return s
}

func (p *peer) obey(v Verdict) {
	if v.Speak {
		p.lanes[controlLane].speak()
	}
	if v.SpeakData {
		p.sendSilence(0)
	}
	if v.Report != 0 {
		p.sendSilence(v.Report)
	}
	if v.Suspect || v.Failing {
		p.mu.Lock()
		if p.processes.GivesUp(v) {
			p.closeAll(errSilent)
			p.connect()
		}
		p.mu.Unlock()
	}
	if v.Suspect {
		p.t.opts.Down(p.host)
	}
	if v.Redial {
		p.mu.Lock()
		p.closeAll(errSilent)
		p.mu.Unlock()
	}
	if v.Failing {
		p.t.opts.Failing(p.host)
	}
}

// speak sends a keepalive, unless this connection has something else to write. The caller must not hold the peer's
// lock.
func (l *lane) speak() {
	l.mu.Lock()
	c, idle := l.current, l.idle()
	if idle {
		c.writing = true
	}
	l.mu.Unlock()
	if idle {
		c.tryWriteKeepalive(l.peer)
		l.spoke.Store(false)
		l.endWrite(c)
	}
}

// takeLoss reports, once, that messages on the control or data connection may have been lost, such as forwarded writes
// or their answers. It waits to report that until both connections are open and have room, so that the messages can be
// resent.
func (p *peer) takeLoss() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	control, data := &p.lanes[controlLane], &p.lanes[dataLane]
	crowded := data.queue != nil && data.queue.bytes >= p.t.limits.queueBytes[dataLane]/2
	if !control.lost && !data.lost || control.current == nil || data.current == nil || crowded {
		return false
	}
	control.lost, data.lost = false, false
	return true
}

func (p *peer) sendSilence(length time.Duration) {
	var m [1]raft.Message
	raft.Silence{Length: length}.Pack(&m[0])
	p.send(m[:])
}
