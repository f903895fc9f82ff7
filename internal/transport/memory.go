package transport

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/wire"
)

// A machine that is put back together with its memory cannot notice that by itself, and its replicas have forgotten what they
// acknowledged since. But its peers have heard it since, if only its signs of life. So a process numbers the frames that it writes
// to each host on each lane, and every handshake tells it the highest numbers that the other end has read. It has been put back if
// it has yet to write one of those. Its connections do not survive that, so the handshake comes before any vote.
//
// No clock is involved, and no delay, loss or pause can look the same: a frame is counted before it is written, and a reader's
// number is never above the writer's. A process can be missed, if it writes as many frames to dead connections as it has forgotten.

// rememberedBoots is for how many of a host's processes its peer keeps the numbers. The one that is put back may not be the last.
const rememberedBoots = 4

// heardBoot is how far one process has been heard on each lane.
type heardBoot struct {
	boot   uint64
	frames [laneCount]atomic.Uint64
}

// heardOf returns the record of a process that has just connected. It needs the lock.
func (p *peer) heardOf(boot uint64) *heardBoot {
	record := &heardBoot{boot: boot}
	if i := slices.IndexFunc(p.heardBoots, func(h *heardBoot) bool { return h.boot == boot }); i >= 0 {
		record = p.heardBoots[i]
		p.heardBoots = slices.Delete(p.heardBoots, i, i+1)
	}
	p.heardBoots = append(p.heardBoots[max(0, len(p.heardBoots)+1-rememberedBoots):], record)
	return record
}

// countRead notes some whole frames. The handshake said how many its sender had written before any on this connection.
func (c *conn) countRead(frames []byte) {
	c.framesRead += wire.CountFrames(frames)
	if heard, number := &c.heardBoot.frames[c.lane], c.hello.Frames+c.framesRead; number > heard.Load() {
		heard.Store(number) // a race with the lane's other reader can only leave it too low
	}
}

// addFrames fills in what a handshake says of frames.
func (p *peer) addFrames(ours *wire.Hello) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ours.Frames = p.framesWritten[ours.Lane].Load()
	for _, h := range p.heardBoots {
		for lane := range laneCount {
			if frames := h.frames[lane].Load(); frames > 0 {
				ours.Heard = append(ours.Heard, wire.Heard{Boot: h.boot, Lane: uint8(lane), Frames: frames})
			}
		}
	}
}

// checkMemory fails for good once a peer has read a frame that this process does not remember. The peer must have passed every other check.
func (t *Transport) checkMemory(theirs *wire.Hello) error {
	p := t.peer(theirs.From)
	forgotten := func(h wire.Heard) bool {
		return h.Boot == t.hello.Boot && laneID(h.Lane) < laneCount && (p == nil || h.Frames > p.framesWritten[h.Lane].Load())
	}
	if slices.ContainsFunc(theirs.Heard, forgotten) {
		err := fmt.Errorf("host %d has forgotten what it sent to host %d, so its machine was put back together with its memory", t.opts.Host, theirs.From)
		if t.putBack.CompareAndSwap(nil, &err) && t.opts.PutBack != nil {
			t.opts.PutBack(err)
		}
	}
	if err := t.putBack.Load(); err != nil {
		return *err
	}
	return nil
}
