package main

import (
	"cmp"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// result is the outcome of a search, or of many random schedules.
type result struct {
	states, failed atomic.Int64
	full           atomic.Bool // the table of states overflowed, so the search shows nothing
	mu             sync.Mutex
	verdict        verdict
	trace          []action // the shortest schedule that failed
}

func (r *result) fail(v verdict, trace []action) {
	r.failed.Add(1)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.verdict == holds || cmp.Or(cmp.Compare(len(trace), len(r.trace)), cmp.Compare(v, r.verdict)) < 0 {
		r.verdict, r.trace = v, slices.Clone(trace)
	}
}

// actions lists what can happen next.
func (m *model) actions(s *state, list []action) []action {
	offer := func(a action) {
		if m.enabled(s, a) {
			list = append(list, a)
		}
	}
	for i := range s.nStores {
		for x := s.stores[i].term + 1; x <= m.campaigns; x++ {
			offer(action{kind: doStand, i: i, x: x})
		}
		for k := uint8(doLower); k <= doAccept; k++ {
			offer(action{kind: k, i: i})
		}
		offer(action{kind: doLower, i: i, x: 1})
		offer(action{kind: doCopy, i: i, x: toVolume})
		if s.used.vouches < m.most.vouches { // otherwise an original that runs on, beside its copy, does the same
			offer(action{kind: doCopy, i: i, x: 1})
		}
		for x := uint8(1); x <= s.nEntries && s.used.vouches < m.most.vouches; x++ {
			offer(action{kind: doVouch, i: i, x: x})
		}
		for c := range s.nCampaigns {
			m.requests(s, i, c, offer)
			offer(action{kind: doDrop, i: i, c: c})
		}
	}
	for c := range s.nCampaigns {
		if k := &s.campaigns[c]; !k.running || !k.won {
			continue
		} else if !s.has(k.commit, s.lastCommitted()) { // any other read is answered correctly
			offer(action{kind: doRead, c: c})
		}
		offer(action{kind: doWrite, c: c})
		offer(action{kind: doLeave, c: c})
		for x := uint8(1); x <= s.nEntries && s.used.cuts < m.most.cuts; x++ {
			offer(action{kind: doTakeBack, c: c, x: x})
		}
		for h := range m.hosts {
			for k := uint8(doRejoin); k <= doDemote; k++ {
				offer(action{kind: k, c: c, x: h})
			}
		}
		for x := uint8(1); x < 1<<m.hosts && s.used.changes < m.most.changes; x++ {
			offer(action{kind: doReplace, c: c, x: x})
		}
	}
	for h := range m.hosts {
		offer(action{kind: doEmpty, x: h})
	}
	for x := range m.held {
		offer(action{kind: doDeliver, x: x})
	}
	return list
}

// requests offers every request of campaign c to store i, with every fate of the reply that can matter.
func (m *model) requests(s *state, i, c uint8, offer func(action)) {
	t, k := &s.stores[i], &s.campaigns[c]
	for fate := range held + m.held {
		if fate != heard && (!k.running || t.host == k.host) {
			break
		}
		// To lose a reply can matter only where it would displace another boot's, or commit what is on record.
		if was := k.peers[t.host].boot; fate == lost && (was == 0 || was == t.boot) && !m.committedOnly {
			continue
		}
		offer(action{doVote, i, c, 0, fate})
		offer(action{doInstall, i, c, 0, fate})
		for x := k.last; k.won; x = s.entries[x].parent {
			offer(action{doAppend, i, c, x, fate})
			if x == 0 {
				break
			}
			u := *t
			if !s.has(u.last, x) {
				u.last = x
			}
			before := u
			if m.learn(s, &u, x, k.term); u != before {
				offer(action{doLearn, i, c, x, fate})
			}
		}
	}
}

// bytesOf is for structs that hold only bytes and booleans.
func bytesOf[T any](p *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}

// fingerprint is the same for states that differ only in the hosts' names, or in acknowledgements that can commit nothing.
func (m *model) fingerprint(s *state, seed maphash.Seed, b []byte) uint64 {
	b = append(append(b[:0], s.nStores, s.nEntries, s.nCampaigns, s.boots, byte(s.broken)), bytesOf(&s.used)...)
	for _, e := range s.entries[1 : s.nEntries+1] {
		b = append(b, e.term, e.parent, e.kind, e.boot, e.seat, bit(e.accepted), e.committedIn)
	}
	for i := range s.nCampaigns {
		c := &s.campaigns[i]
		b = append(b, c.term, c.last, c.base, c.records, c.commit, c.boots, c.round, c.mustSee, bit(c.running), bit(c.won), bit(c.reading))
	}
	sum := maphash.Bytes(seed, b)
	for h := range m.hosts {
		sum += maphash.Bytes(seed, m.describe(s, h, b[:0]))
	}
	return max(sum, 1)
}

// describe appends all that a state holds about one host, without naming it.
func (m *model) describe(s *state, h uint8, b []byte) []byte {
	id := func(id uint8) uint8 { return max(id, m.hosts-1) } // the first stores are alike
	for i := range s.nEntries + 1 {
		if e := &s.entries[i]; i == 0 || e.kind == change {
			b = append(b, i, bit(e.members.has(h))+bit(e.before.has(h))<<1+bit(e.after.has(h))<<2)
		} else if e.kind != write && e.host == h {
			b = append(b, i, id(e.id), e.folder, bit(e.beneath))
		}
	}
	b = append(b, 255)
	for i := range s.nCampaigns {
		c := &s.campaigns[i]
		p := c.peers[h]
		if p.id = id(p.id); (p.match <= c.commit || s.entries[p.match].term != c.term) && !m.folders {
			p.match = 0
		}
		b = append(append(b, bit(c.host == h)), bytesOf(&p)...)
	}
	for i := range m.held {
		if r := s.held[i]; r.host == h && r.boot != 0 {
			r.host, r.id = i, id(r.id)
			b = append(b, bytesOf(&r)...)
		}
	}
	b = append(b, 255)
	for i := range s.nStores {
		if t := s.stores[i]; t.host == h {
			b = append(b, s.forkedAt[t.id])
			for k := range s.nCampaigns {
				b = append(b, bit(s.campaigns[k].running && s.campaigns[k].store == i))
			}
			t.host, t.id = 0, id(t.id)
			b = append(b, bytesOf(&t)...)
		}
	}
	return b
}

// search is a depth-first search on all cores. States are told apart by 64-bit hashes.
type search struct {
	*model
	result
	seen    []atomic.Uint64
	seed    maphash.Seed
	jobs    chan *job
	pending sync.WaitGroup
}

// job is a state whose successors are still to be visited, and the way there.
type job struct {
	state
	trace []action
}

// worker is one core's stack.
type worker struct {
	stack [400]state
	lists [400][]action
	buf   [1024]byte
	trace []action
	count int64
}

// search visits every state within the bounds, with room for 2^bits of them.
func (m *model) search(bits int) *result {
	r := &search{model: m, seen: make([]atomic.Uint64, 1<<bits), seed: maphash.MakeSeed(), jobs: make(chan *job, 256)}
	for range runtime.GOMAXPROCS(0) {
		go func() {
			w := new(worker)
			for j := range r.jobs {
				w.stack[0], w.trace, w.count = j.state, j.trace, 0
				r.visit(w, 0)
				r.states.Add(w.count)
				r.pending.Done()
			}
		}()
	}
	r.share(&job{state: m.start()})
	r.pending.Wait()
	close(r.jobs)
	return &r.result
}

func (r *search) share(j *job) {
	r.pending.Add(1)
	select {
	case r.jobs <- j:
	default:
		go func() { r.jobs <- j }()
	}
}

func (r *search) visit(w *worker, depth int) {
	s, next := &w.stack[depth], &w.stack[depth+1]
	w.lists[depth] = r.actions(s, w.lists[depth][:0])
	for _, a := range w.lists[depth] {
		if r.failed.Load() != 0 || r.full.Load() {
			return
		}
		next.counts, next.stores = s.counts, s.stores
		copy(next.entries[:], s.entries[:s.nEntries+1])
		copy(next.campaigns[:], s.campaigns[:s.nCampaigns])
		r.apply(next, a)
		if !r.isNew(r.fingerprint(next, r.seed, w.buf[:])) {
			continue
		}
		w.count++
		w.trace = append(w.trace, a)
		if v := r.check(next); v != holds {
			r.fail(v, w.trace)
		} else if len(r.jobs) < 32 || depth+2 == len(w.stack) {
			r.share(&job{*next, slices.Clone(w.trace)})
		} else {
			r.visit(w, depth+1)
		}
		w.trace = w.trace[:len(w.trace)-1]
	}
}

func (r *search) isNew(hash uint64) bool {
	for i := range uint64(4096) {
		slot := &r.seen[(hash+i)&uint64(len(r.seen)-1)]
		if slot.Load() == 0 && slot.CompareAndSwap(0, hash) {
			return true
		} else if slot.Load() == hash {
			return false
		}
	}
	r.full.Store(true)
	return false
}
