package resend

import "time"

// A board also carries which door was last named as master to each machine, since a change of master makes clients send again.
// That is a notice without a risk, whose connection is the machine and whose one head is the door. Real connections have odd numbers.

// Master returns the door that was named to a machine within a notice's life, or 0.
func (b *Board) Master(machine uint64) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if e := b.byConnection[machine&^1]; e != nil && len(e.Heads) == 1 && time.Now().Before(e.until) {
		return uint64(e.Heads[0])
	}
	return 0
}

// SetMaster notes that a door has been named to a machine. A crowded board takes no new machine.
func (b *Board) SetMaster(machine, door uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sweep()
	n := Notice{Connection: machine &^ 1, Version: 1, Heads: []Head{Head(door)}, Life: Life}
	old := b.byConnection[n.Connection]
	if old != nil {
		n.Version += old.Version
	}
	if old != nil || b.weight < maxWeight/2 {
		b.post(n)
	}
}
