package transport

// Processes follows which of a peer's processes has last connected.
type Processes struct {
	last, prior uint64
	// contested means that two machines have been taking turns under the peer's id.
	contested bool
}

// Meet takes the boot of a process that has connected, and reports whether it is another than the last.
func (p *Processes) Meet(boot uint64) (changed bool) {
	if changed = boot != p.last; changed {
		*p = Processes{last: boot, prior: p.last, contested: boot == p.prior}
	}
	return changed
}

// GivesUp reports whether a contested peer is to be dialled again at once, given the detector's verdict. The machine that is connected
// may have vanished, and the other does not know that it was replaced. A peer that has only restarted may just be stalled, and is waited for.
func (p *Processes) GivesUp(v Verdict) bool {
	giveUp := p.contested && (v.Suspect || v.Failing)
	p.contested = p.contested && !giveUp
	return giveUp
}
