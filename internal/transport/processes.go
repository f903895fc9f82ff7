package transport

// Processes tracks which process has last connected under a peer's id. Each process names itself in its handshakes by a
// random number (Boot).
type Processes struct {
	last, prior uint64
	// contested means that two machines have been taking turns under the peer's id.
	contested bool
}

// Meet records the random id of a process that has connected, and reports whether it differs from the previous one.
func (p *Processes) Meet(boot uint64) (changed bool) {
	if changed = boot != p.last; changed {
		*p = Processes{last: boot, prior: p.last, contested: boot == p.prior}
	}
	return changed
}

// GivesUp reports whether, given the failure detector's verdict, the peer's connections should be closed and redialled
// at once. That is so only if two machines have been taking turns under the peer's id: the one that is connected may
// have vanished, and the other does not know that its connection was replaced. Any other peer may just be stalled, so
// it is waited for.
func (p *Processes) GivesUp(v Verdict) bool {
	giveUp := p.contested && (v.Suspect || v.Failing)
	p.contested = p.contested && !giveUp
	return giveUp
}
