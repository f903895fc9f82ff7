package kv

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// Hosts gossip about moves, since a stock client asks any host where the slots are. Safety does not depend on that,
// because a group refuses every slot that it does not serve. It only saves clients a redirection.
//
// Each host calls a few fixed peers. In a call, each side sends what it has learned since their last one. So a move
// costs each host a few small messages, however many hosts and moves there are. See
// journal/design/gossip-of-moves.md.

const (
	movesEndpoint = "/v1/kv/moves"
	// gossipPeers is how many hosts each host calls. Each is also called by about as many.
	gossipPeers = 4
	// gossipGap is the least time between two calls that bring a peer news. Without news, a call follows after quietGap,
	// which finds a peer that has restarted. After each failure in a row that doubles, up to longestGossipGap.
	gossipGap, quietGap, longestGossipGap = time.Second, 4 * time.Second, 32 * time.Second
	gossipTimeout                         = 5 * time.Second
	// maxGossipBytes is the largest gossip message. It has room for a separate move of every slot.
	maxGossipBytes = 2 << 20
)

// gossipReply has the moves that the caller has not had yet, and how much of the host's log it has had with those.
type gossipReply struct {
	Moves route.Moves `json:"moves,omitempty"`
	UpTo  logPosition `json:"up_to"`
}

// UnmarshalJSON also reads the reply of a host of version 0.1.0, which is its whole list of moves.
func (r *gossipReply) UnmarshalJSON(text []byte) error {
	if bytes.HasPrefix(text, []byte("[")) {
		return json.Unmarshal(text, &r.Moves)
	}
	type fields gossipReply
	return json.Unmarshal(text, (*fields)(r))
}

// ServeHTTP answers a peer's gossip. The body has moves, and the query says how much of this log the peer has had. A
// host of version 0.1.0 sends no query, and takes a bare list for the reply.
func (l *moveLog) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var heard route.Moves
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxGossipBytes)).Decode(&heard); err != nil {
		http.Error(w, "the moves cannot be read", http.StatusBadRequest)
		return
	}
	l.learn(heard)
	query, ours := r.URL.Query(), l.latest.Load()
	length, _ := strconv.Atoi(query.Get("length")) // With 0, the peer gets more than it needs.
	_, lacking := heard.Update(ours.since(logPosition{query.Get("log"), length}))
	w.Header().Set("Content-Type", "application/json")
	if query.Has("log") {
		_ = json.NewEncoder(w).Encode(gossipReply{lacking, ours.end()}) //nolint:errchkjson // It fails only if the caller has gone away.
	} else {
		_ = json.NewEncoder(w).Encode(lacking) //nolint:errchkjson // Likewise.
	}
}

// adminCall is [fleet.Client.Call].
type adminCall func(ctx context.Context, to fleet.Host, timeout time.Duration, path string, request, reply any) error

// gossip is a host's calls of one peer.
type gossip struct {
	moves     *moveLog
	call      adminCall
	directory func() *fleet.Directory
	// choose returns the peer in a version of the fleet directory, or the zero Host if there is none to call.
	choose func(*fleet.Directory) fleet.Host

	dir  *fleet.Directory // the version in which peer was chosen
	peer fleet.Host
	// told is how much of this host's log the peer has had, and heard is how much of the peer's this host has had.
	told, heard logPosition
}

// newGossips returns a host's gossip with each of its peers. Those are the first in a random order of the hosts, which
// stays the same when hosts join and leave.
func newGossips(moves *moveLog, self afloat.HostID, directory func() *fleet.Directory, call adminCall) (all []*gossip) {
	seed := maphash.MakeSeed()
	byRank := func(a, b fleet.Host) int {
		return cmp.Compare(maphash.Comparable(seed, a.ID), maphash.Comparable(seed, b.ID))
	}
	for rank := range gossipPeers {
		all = append(all, &gossip{moves: moves, call: call, directory: directory, choose: func(dir *fleet.Directory) fleet.Host {
			if len(dir.Hosts) <= rank+1 || len(move.GroupsIn(dir)) <= len(dir.InitialGroups()) { // No slot moves until a group is added.
				return fleet.Host{}
			}
			others := slices.DeleteFunc(slices.Clone(dir.Hosts), func(h fleet.Host) bool { return h.ID == self })
			slices.SortFunc(others, byRank)
			return others[rank]
		}})
	}
	return all
}

func (g *gossip) run(ctx context.Context) {
	for afterFailure := gossipGap; ctx.Err() == nil; {
		ours, pause := g.moves.latest.Load(), time.Duration(0)
		if dir := g.directory(); dir != nil && dir != g.dir {
			g.dir, g.peer = dir, g.choose(dir)
		}
		wake, bringsNews := ours.outdated, g.told != ours.end()
		switch {
		case g.peer.ID == 0:
			pause = gossipGap
		case g.exchange(ctx, ours) != nil:
			pause, afterFailure = afterFailure, min(2*afterFailure, longestGossipGap)
		case g.heard.Log == "": // A host of version 0.1.0 is sent the whole list each time, and spreads news at once.
			wake, afterFailure = nil, gossipGap
		case bringsNews:
			pause, afterFailure = gossipGap, gossipGap
		default:
			afterFailure = gossipGap
		}
		quiet := time.After(quietGap)
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
		select {
		case <-ctx.Done():
		case <-wake:
		case <-quiet:
		}
	}
}

// exchange sends the peer what it has not had of ours, and learns what this host has not had of the peer's log.
func (g *gossip) exchange(ctx context.Context, ours *loggedMoves) error {
	sentAll := g.told.Log != ours.log
	if sentAll { // This host may have forgotten moves, and the peer leaves out those that it is sent.
		g.heard = logPosition{}
	}
	var reply gossipReply
	path := fmt.Sprintf("%s?log=%s&length=%d", movesEndpoint, g.heard.Log, g.heard.Length)
	if err := g.call(ctx, g.peer, gossipTimeout, path, ours.since(g.told), &reply); err != nil {
		return err
	}
	g.moves.learn(reply.Moves)
	if g.told = ours.end(); reply.UpTo.Log == "" || reply.UpTo.Log != g.heard.Log && !sentAll { // It is another process than before.
		g.told = logPosition{}
	}
	g.heard = reply.UpTo
	return nil
}
