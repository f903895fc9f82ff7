// Package resend keeps the notices of pipelines that their clients may send again, and passes them between processes.
//
// Only the door that holds a connection writes that connection's notice, so the highest version is the true one, and boards
// may exchange notices in any order. They are kept in memory. Lives are sent as durations, so clocks need not agree.
package resend

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// Life is how long a notice holds. go-redis may wait 1 s before its next attempt, 6 s for its pool, and 5 s each to dial and to greet.
	Life = 20 * time.Second
	// maxWeight bounds some news, so that they fit in one argument of a command. A board shortens notices to stay below it.
	maxWeight = 32 << 10
	// maxBoardWeight has room for a shortened notice of each connection of two full doors.
	maxBoardWeight = 8 * maxWeight
	// A notice that is shortened keeps one head for every crowdedShare of the room that is left, and leastHeads more.
	crowdedShare, leastHeads = 512, 4
)

// Risk says what is known of the replies to a pipeline. The numbers pass between builds.
type Risk uint8

const (
	// None says that they have arrived, or still have time.
	None Risk = iota
	// Possible says that only the end of the connection would show that the client has given up.
	Possible
	// Overdue says that they have not arrived, though the client is about to time out.
	Overdue
	// Lost says that the connection has ended without them.
	Lost
)

// Head is a digest of a client's machine and of a pipeline's first bytes. It is odd if those are the whole pipeline.
type Head uint64

// Notice is what a door says of one of its connections.
type Notice struct {
	Connection uint64        `json:"connection"`
	Version    uint64        `json:"version"`
	Risk       Risk          `json:"risk"`
	Heads      []Head        `json:"heads,omitempty"`
	Life       time.Duration `json:"life_ns"`
	// Rest, unless 0, lets a crowded board keep only the last heads, and stands for the others.
	Rest Head `json:"rest,omitempty"`
	// Behind, unless 0, is a head that must be used up before this notice counts.
	Behind Head `json:"behind,omitempty"`
}

func (n *Notice) weight() int { return 6 + len(n.Heads) }

type entry struct {
	Notice
	until  time.Time
	change uint64 // the board's count of changes when this came
	// dismissed says that a pipeline has waited for this Possible notice in vain, so that no other need wait.
	dismissed bool
}

// Board holds one process's notices. It is safe for concurrent use.
type Board struct {
	id uint64

	mu           sync.Mutex
	changes      uint64
	byConnection map[uint64]*entry
	mentions     map[Head]int // spares most pipelines a search
	weight       int
	swept        time.Time

	rounds      uint64            // that its door has begun
	claims      map[uint64]*Claim // of other doors
	claimWeight int
}

// NewBoard returns an empty board.
func NewBoard() *Board {
	return &Board{id: rand.Uint64() | 1, byConnection: map[uint64]*entry{}, mentions: map[Head]int{}, claims: map[uint64]*Claim{}}
}

// Post replaces a connection's notice by a later one. A full board drops it.
func (b *Board) Post(n Notice) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sweep()
	b.post(n)
}

func (b *Board) post(n Notice) {
	old, room := b.byConnection[n.Connection], maxWeight-b.weight
	if old != nil {
		room += old.weight()
	}
	if keep := leastHeads + max(room, 0)/crowdedShare; n.Rest != 0 && room-n.weight() < maxWeight/2 && len(n.Heads) > keep+1 {
		n.Heads = append([]Head{n.Rest}, n.Heads[len(n.Heads)-keep:]...)
	}
	if n.weight() > min(maxWeight, room+maxBoardWeight-maxWeight) || old != nil && old.Version >= n.Version {
		return
	}
	if old != nil {
		b.remove(old)
	}
	b.changes++
	b.weight += n.weight()
	b.byConnection[n.Connection] = &entry{Notice: n, until: time.Now().Add(min(n.Life, Life)), change: b.changes}
	for _, h := range n.Heads {
		b.mentions[h]++
	}
}

func (b *Board) remove(e *entry) {
	delete(b.byConnection, e.Connection)
	b.weight -= e.weight()
	for _, h := range e.Heads {
		if b.mentions[h]--; b.mentions[h] == 0 {
			delete(b.mentions, h)
		}
	}
}

func (b *Board) sweep() {
	if time.Since(b.swept) < time.Second {
		return
	}
	b.swept = time.Now()
	for _, e := range b.byConnection {
		if e.until.Before(b.swept) {
			b.remove(e)
		}
	}
	for door, c := range b.claims {
		if b.swept.Sub(c.made) > Life {
			b.claimWeight -= c.weight()
			delete(b.claims, door)
		}
	}
}

// Mentions reports whether any notice may name a head.
func (b *Board) Mentions(h Head) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.mentions[h] > 0
}

// IsCrowded reports whether the board has begun to shorten notices.
func (b *Board) IsCrowded() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sweep()
	return b.weight >= maxWeight/2
}

// LostWith returns all heads of the lost connections that have one head, in order, and when the last of their notices ends.
func (b *Board) LostWith(h Head) (heads []Head, until time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.mentions[h] == 0 {
		return nil, until
	}
	for _, e := range b.byConnection {
		if e.Risk == Lost && time.Now().Before(e.until) && slices.Contains(e.Heads, h) {
			if heads = append(heads, e.Heads...); e.until.After(until) {
				until = e.until
			}
		}
	}
	slices.Sort(heads)
	return slices.Compact(heads), until
}

// Judge returns the highest risk that another connection's notice gives to a pipeline. If waited is set, it dismisses the Possible ones.
//
// A whole pipeline that was lost once is reported once. If that hits another caller, and the resend then runs, the two callers
// have sent the same writes twice, and they have run twice. That does not hold for pipelines that only begin alike.
func (b *Board) Judge(h Head, connection uint64, waited bool) Risk {
	b.mu.Lock()
	defer b.mu.Unlock()
	risk := None
	if b.mentions[h] == 0 {
		return risk
	}
	b.sweep()
	for _, e := range b.byConnection {
		switch {
		case e.Connection == connection || e.dismissed || e.Behind != 0 && b.mentions[e.Behind] > 0 || !slices.Contains(e.Heads, h) || time.Now().After(e.until):
		case e.Risk == Lost && h%2 == 1:
			at := slices.Index(e.Heads, h)
			b.post(Notice{Connection: e.Connection, Version: e.Version + 1, Risk: Lost, Heads: slices.Concat(e.Heads[:at], e.Heads[at+1:]), Life: time.Until(e.until)})
			return Lost
		case e.Risk == Possible && waited:
			e.dismissed = true
		default:
			risk = max(risk, e.Risk)
		}
	}
	return risk
}

// Position names a board, and counts its changes.
type Position struct {
	Board   uint64 `json:"board"`
	Changes uint64 `json:"changes"`
}

// News is what a door sends to a host, and what the host answers. The position is always on the host's board:
// how far the door has heard it, and in the answer how far it goes.
type News struct {
	Position
	Notices []Notice `json:"notices,omitempty"`
	// Claims has the door's own, and in the answer those of the doors that claim one of its heads, or that it has named as Rivals.
	Claims []Claim  `json:"claims,omitempty"`
	Rivals []uint64 `json:"rivals,omitempty"`
	// Deaf says that the door wants no news in return.
	Deaf bool `json:"deaf,omitempty"`
	// More says that later changes did not fit.
	More bool `json:"more,omitempty"`
}

// ParseNews refuses more than a board holds before it decodes any, since that would take many times the text's memory.
func ParseNews(text []byte) (news News, ok bool) {
	const ownCommas = 2
	ok = bytes.Count(text, []byte(",")) <= maxWeight+maxClaimWeight+ownCommas && json.Unmarshal(text, &news) == nil
	return news, ok
}

// Position returns how far the board goes.
func (b *Board) Position() Position {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Position{b.id, b.changes}
}

// Since returns what has changed since a position, or everything if that is another board's. If that is too much, it returns the oldest changes.
func (b *Board) Since(p Position) News {
	b.mu.Lock()
	defer b.mu.Unlock()
	news := News{Position: Position{b.id, b.changes}}
	if p == news.Position {
		return news
	}
	var changed []*entry
	for _, e := range b.byConnection {
		if p.Board != b.id || e.change > p.Changes {
			changed = append(changed, e)
		}
	}
	slices.SortFunc(changed, func(a, b *entry) int { return cmp.Compare(a.change, b.change) })
	weight := 0
	for _, e := range changed {
		if e.Life = time.Until(e.until); e.Life <= 0 {
			continue
		}
		if weight += e.weight(); weight > maxWeight {
			news.Changes, news.More = e.change-1, true
			break
		}
		news.Notices = append(news.Notices, e.Notice)
	}
	return news
}

// Hear posts another board's notices, and only then its claims, so that no claim ends before the notice that replaces it is there.
func (b *Board) Hear(news News) {
	for _, n := range news.Notices {
		b.Post(n)
	}
	for _, c := range news.Claims {
		b.hearClaim(c, news.Board)
	}
}

// Answer hears a door's news, and returns the host's.
func (b *Board) Answer(news News) News {
	if b.Hear(news); news.Deaf {
		return News{}
	}
	claims := b.claimsFor(news) // first, for the reason that Hear takes them last
	answer := b.Since(news.Position)
	answer.Claims = claims
	return answer
}
