package transport

// Processes follows which of a peer's processes has last connected.
type Processes struct {
	last, prior uint64
	// Contested means that two machines have been taking turns under the peer's id. If the one that is connected falls
	// silent, its connections are closed at once: it may have vanished, and the other does not know that it was replaced.
	Contested bool
}

// Meet takes the boot of a process that has connected, and reports whether it is another than the last.
func (p *Processes) Meet(boot uint64) (changed bool) {
	if changed = boot != p.last; changed {
		*p = Processes{last: boot, prior: p.last, Contested: boot == p.prior}
	}
	return changed
}
