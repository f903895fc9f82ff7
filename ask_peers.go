package afloat

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/internal/replica"
)

// The hosts that know a store to be an old copy may be in none of its logs, and may not know where it now is. So its host asks all that it knows.

// longestAskPause bounds the wait before a silent host is asked again.
const longestAskPause = time.Minute

// inquiry is the state of the questions that a start has asked.
type inquiry struct {
	unanswered atomic.Int64
	// contact is closed at the first message from any peer.
	contact     chan struct{}
	contactOnce sync.Once
}

// askPeers gives each known host that can be reached the chance to show that this store is an old copy.
// If one does, every shard has that news ahead of any later call.
func (h *Host) askPeers(ctx context.Context) error {
	return h.askEach(ctx, func(peer HostID) { h.transport.AskForNotes(peer) })
}

// askEach asks every known host at once. The questions outlast ctx.
func (h *Host) askEach(ctx context.Context, ask func(HostID)) error {
	if h.startedEmpty { // or the founding of a cluster would have every host dial every other
		return nil
	}
	peers := h.transport.Known()
	asked := make(chan struct{}, len(peers))
	for _, peer := range peers {
		go func() {
			ask(peer)
			asked <- struct{}{}
		}()
	}
	for range peers {
		select {
		case <-asked:
		case <-ctx.Done():
			return fmt.Errorf("afloat: ask the other hosts whether this store is an old copy: %w", ctx.Err())
		}
	}
	return nil
}

// askPeersAtStart asks whenever a replica could come to serve from an old disk. The first round waits for the answers only if
// a replica could serve at once. One that is unproven listens for longer than a host within reach takes to answer.
func (h *Host) askPeersAtStart() {
	servesAtOnce, unproven := h.store.TakenOnTrust(), false
	for _, l := range h.loops {
		servesAtOnce, unproven = servesAtOnce || l.shard.HasSoleVoter(), unproven || l.shard.HasUnproven()
	}
	if !servesAtOnce && !unproven {
		return
	}
	for _, l := range h.loops {
		l.shard.AnnounceAddresses()
	}
	var patience time.Duration
	if servesAtOnce {
		patience = 2 * h.config.ElectionTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_ = h.askEach(ctx, func(peer HostID) { // a host that is down must not keep this one from serving
		tried := make(chan struct{})
		go h.keepAsking(peer, sync.OnceFunc(func() { close(tried) }))
		<-tried
	})
}

// keepAsking asks a host until it has answered, and calls tried after each attempt. No attempt waits for an earlier one, whose packets may have been lost.
func (h *Host) keepAsking(peer HostID, tried func()) {
	h.inquiry.unanswered.Add(1)
	defer h.inquiry.unanswered.Add(-1)
	answered, contact := make(chan struct{}), h.inquiry.contact
	noteAnswer := sync.OnceFunc(func() { close(answered) })
	for pause := h.config.ElectionTimeout; ; pause = min(2*pause, longestAskPause) {
		go func() {
			defer tried()
			if h.transport.Address(peer) == "" || h.transport.AskForNotesPatiently(peer) { // a banned host has no address
				noteAnswer()
			}
		}()
		select {
		case <-answered:
			return
		case <-h.stopped:
			return
		case <-contact:
			contact = nil
		case <-time.After(pause):
		}
	}
}

// noteContact comes ahead of each message from a peer. The network may only just have come up at the first, so the
// silent hosts are asked again, and the time for which the replicas have listened so far does not count.
func (h *Host) noteContact() {
	h.inquiry.contactOnce.Do(func() {
		silent := h.inquiry.unanswered.Load()
		if close(h.inquiry.contact); silent > 0 {
			// This waits, since a round takes its messages before its calls. It fails only if the host is stopping.
			_ = h.eachShard(context.Background(), (*replica.Shard).ListenAgain)
		}
	})
}
