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

// TallyFile keeps a transport's tallies (memory.go) where they survive a restart of the process, but not a reboot. The
// store implements it.
type TallyFile interface {
	// LoadTallies returns what SaveTallies last saved, or nil. It never returns anything older.
	LoadTallies() []byte
	// SaveTallies replaces the saved content, and keeps no reference to its argument. After an error, LoadTallies may
	// return the old content, the new content, or nil.
	SaveTallies(content []byte) error
}

// rememberedLineages is the number of a peer's lineages for which a host keeps tallies. It needs several, because the
// peer may be restored to an earlier lineage than its latest.
const rememberedLineages = 4

// tally counts what this host, in its current lineage, and a peer, in one lineage, have read from each other: see
// memory.go. No count ever falls.
type tally struct {
	lineage uint64 // the peer's
	// read counts the bytes of the peer's frames, plus one for each handshake. saved is the last value of read that was
	// saved, and is the most that may be echoed.
	read, saved atomic.Uint64
	// echoed is the highest echo that the peer has sent.
	echoed atomic.Uint64
	// saving is the value of read in the content that is being saved. It is guarded by tallyBook.mu.
	saving uint64
}

// peerTallies are the tallies of one peer's lineages. The lineage that connected most recently is last.
type peerTallies struct {
	host    backend.HostID
	tallies []*tally
	// floor is the highest count among the tallies that were dropped. It is used as the count of any lineage that has
	// no tally.
	floor uint64
}

func (p *peerTallies) index(lineage uint64) int {
	return slices.IndexFunc(p.tallies, func(t *tally) bool { return t.lineage == lineage })
}

// tallyBook holds all of a host's tallies.
type tallyBook struct {
	lineage uint64    // this host's; it never changes
	file    TallyFile // or nil, and then the lineage ends with the process

	mu    sync.Mutex
	peers []*peerTallies
	// content is what was last saved to the file. scratch is the buffer in which the next content is built.
	content, scratch []byte
}

// openTallyBook loads the tallies from the file, and continues their lineage. If the file has none, it begins a new
// lineage with the id fresh.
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

// save writes the tallies if any has changed, and then lets the new counts be echoed. After an error the earlier counts go on being echoed.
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

// find returns a peer's tallies, which are empty if it was never met. The caller holds the lock.
func (b *tallyBook) find(host backend.HostID) (p *peerTallies, met bool) {
	if i := slices.IndexFunc(b.peers, func(p *peerTallies) bool { return p.host == host }); i >= 0 {
		return b.peers[i], true
	}
	return &peerTallies{host: host}, false
}

// meet counts a handshake that has passed every check, and returns the tally for its connection.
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

// echoesOf returns the highest echo of each of a peer's lineages, for a handshake.
func (b *tallyBook) echoesOf(host backend.HostID) (echoes []wire.Echo) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p, _ := b.find(host)
	for _, t := range p.tallies {
		echoes = append(echoes, wire.Echo{Lineage: t.lineage, Read: t.echoed.Load()})
	}
	return echoes
}

// hasForgotten reports whether a handshake returns an echo from this host's current lineage that is above this host's
// own count. This host has then been restored with its memory.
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
