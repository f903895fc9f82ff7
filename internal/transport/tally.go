package transport

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/wire"
)

// TallyFile keeps the counts of bytes that a host and its peers have read from each other (memory.go), where they
// survive a restart of the process, but not a reboot. The store implements it.
type TallyFile interface {
	// LoadTallies returns what SaveTallies last saved, or nil. It never returns anything older.
	LoadTallies() []byte
	// SaveTallies replaces the saved content, and keeps no reference to its argument. After an error, LoadTallies may
	// return the old content, the new content, or nil.
	SaveTallies(content []byte) error
}

// rememberedLineages is how many sets of byte counts a host keeps for one peer. A peer begins a new set, a lineage,
// whenever it loses its saved counts. Several are needed because the peer may be restored to an earlier set than its
// latest.
const rememberedLineages = 4

// tally counts the bytes that this host and a peer have read from each other, since each last lost its saved counts and
// so began a new lineage. No count ever falls, unless a machine is restored with its memory: see memory.go.
type tally struct {
	lineage uint64 // the peer's
	// read counts the bytes of the peer's frames, plus one for each handshake. saved is the last value of read that was
	// saved, and is the most that may be reported to the peer.
	read, saved atomic.Uint64
	// echoed is the highest count that the peer has reported of the bytes that it has read from this host.
	echoed atomic.Uint64
	// saving is the value of read in the content that is being saved. It is guarded by tallyBook.mu.
	saving uint64
}

// peerTallies are the byte counts for one peer. It has a new set each time that it loses its saved counts. The set that
// connected most recently is last.
type peerTallies struct {
	host    backend.HostID
	tallies []*tally
	// floor is the highest count among the sets that were dropped from tallies. It stands in for the count of any set
	// that is not kept.
	floor uint64
}

func (p *peerTallies) index(lineage uint64) int {
	return slices.IndexFunc(p.tallies, func(t *tally) bool { return t.lineage == lineage })
}

// tallyBook holds the counts of the bytes that a host and each of its peers have read from each other.
type tallyBook struct {
	lineage uint64    // this host's; it never changes
	file    TallyFile // or nil, and then the lineage ends with the process

	mu    sync.Mutex
	peers []*peerTallies
	// content is what was last saved to the file. scratch is the buffer in which the next content is built.
	content, scratch []byte
}

// openTallyBook loads the byte counts from the file, and continues them under the same id (lineage). If the file has
// none, it begins new counts under the id fresh.
func openTallyBook(file TallyFile, fresh uint64) *tallyBook {
	if file == nil {
		return &tallyBook{lineage: fresh}
	}
	in := field.NewReader(file.LoadTallies())
	b := &tallyBook{lineage: in.Uint(), file: file}
	for range in.Count(3) {
		p := &peerTallies{host: backend.HostID(in.Uint()), floor: in.Uint()}
		for range in.Count(3) {
			t := &tally{lineage: in.Uint()}
			t.read.Store(in.Uint())
			t.echoed.Store(in.Uint())
			p.tallies = append(p.tallies, t)
		}
		b.peers = append(b.peers, p)
	}
	if in.End() != nil {
		return &tallyBook{lineage: fresh, file: file}
	}
	return b
}

// save writes the byte counts if any has changed, and then lets the new counts be reported to the peers. After an error
// the earlier counts go on being reported.
func (b *tallyBook) save() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.peers) == 0 {
		return nil
	}
	next := field.AppendUint(field.AppendUint(b.scratch[:0], b.lineage), len(b.peers))
	for _, p := range b.peers {
		next = field.AppendUint(field.AppendUint(field.AppendUint(next, p.host), p.floor), len(p.tallies))
		for _, t := range p.tallies {
			t.saving = t.read.Load()
			next = field.AppendUint(field.AppendUint(field.AppendUint(next, t.lineage), t.saving), t.echoed.Load())
		}
	}
	if b.scratch = next; bytes.Equal(next, b.content) {
		return nil
	}
	if b.file != nil {
		if err := b.file.SaveTallies(next); err != nil {
			return err
		}
	}
	b.content, b.scratch = next, b.content
	for _, p := range b.peers {
		for _, t := range p.tallies {
			t.saved.Store(t.saving)
		}
	}
	return nil
}

func (t *Transport) saveTallies() {
	if err := t.tallies.save(); err != nil && t.ctx.Err() == nil {
		t.log.warn("cannot save the tallies, so peers may not notice if this machine is put back with its memory", "reason", err)
	}
}

// find returns the byte counts for a peer, which are empty if it was never met. The caller holds the lock.
func (b *tallyBook) find(host backend.HostID) (p *peerTallies, met bool) {
	if i := slices.IndexFunc(b.peers, func(p *peerTallies) bool { return p.host == host }); i >= 0 {
		return b.peers[i], true
	}
	return &peerTallies{host: host}, false
}

// meet counts a handshake that has passed every check, and returns the byte counts that its connection must update.
func (b *tallyBook) meet(theirs *wire.Hello) *tally {
	b.mu.Lock()
	defer b.mu.Unlock()
	p, met := b.find(theirs.From)
	if !met {
		b.peers = append(b.peers, p)
	}
	t := &tally{lineage: theirs.Lineage}
	if i := p.index(theirs.Lineage); i >= 0 {
		t = p.tallies[i]
		p.tallies = slices.Delete(p.tallies, i, i+1)
	} else {
		t.read.Store(p.floor)
	}
	if p.tallies = append(p.tallies, t); len(p.tallies) > rememberedLineages {
		p.floor = max(p.floor, p.tallies[0].read.Load())
		p.tallies = slices.Delete(p.tallies, 0, 1)
	}
	t.read.Add(1)
	return t
}

// echoesOf returns, for a handshake, the highest counts that a peer has reported of the bytes that it has read from
// this host. There is one for each of the peer's sets of counts.
func (b *tallyBook) echoesOf(host backend.HostID) (echoes []wire.Echo) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p, _ := b.find(host)
	for _, t := range p.tallies {
		echoes = append(echoes, wire.Echo{Lineage: t.lineage, Read: t.echoed.Load()})
	}
	return echoes
}

// hasForgotten reports whether a handshake shows that this host once reported having read more bytes from the peer than
// it now counts, in the same set of counts. This machine has then been restored with its memory.
func (b *tallyBook) hasForgotten(theirs *wire.Hello) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	p, _ := b.find(theirs.From)
	read := p.floor
	if i := p.index(theirs.Lineage); i >= 0 {
		read = p.tallies[i].read.Load()
	}
	return slices.ContainsFunc(theirs.Echoes, func(e wire.Echo) bool { return e.Lineage == b.lineage && e.Read > read })
}
