package front

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

// The cluster client of redis-py 4 sends the commands of a broken pipeline again one by one. So each write of a lost pipeline is
// named too, and is refused once if it comes alone. The later ones count only once the first has come, since a killed job sends none.
// Notices name only the head of the last part of the pipeline. The door itself, which stays the client's master, follows all of it in order.

const (
	// maxMembers bounds the writes that notices name so.
	maxMembers = 8192
	// membersPerNotice is small, since a notice is sent again whenever one of its heads is used up.
	membersPerNotice = 64
)

func (c *conn) headOfMember(r *request) resend.Head { return c.headOf(r) | 1 }

func (q *queue) mayBeRedisPy() bool {
	return len(q.guard.Pieces) > 0 && q.gathers() && !q.guard.GoRedis
}

// noteMember is called for a write that may run.
func (q *queue) noteMember(r *request) {
	g := &q.guard
	open := len(g.members) - g.answered
	excess := q.chargeMembers(max(0, open-maxMembers))
	if (open < maxMembers || open < maxKept && excess < maxLostWeight) && (!r.alone || g.latest().Commands > 1) {
		g.members = append(g.members, q.conn.headOfMember(r))
		g.noteOneWrite(q.conn.commands.In.Buffered())
	}
	if len(g.members) > maxMembers && !g.freeing {
		g.freeing = true
		time.AfterFunc(resend.Life, q.freeMembers)
	}
}

// noteOneWrite is called for a new member, behind which so many bytes have come.
func (p *pipeline) noteOneWrite(behind int) {
	own := p.latest()
	if own.Commands != 1 {
		return
	}
	if own.split {
		own, behind = &p.Pieces[len(p.Pieces)-2], behind-own.Bytes
	}
	own.oneWrite = behind == p.beyondHead && own.Head%2 == 1
}

// chargeMembers sets the connection's part of the members that streams without an end hold beyond maxMembers each. It returns the front's sum.
func (q *queue) chargeMembers(excess int) int64 {
	more := int64(excess - q.guard.excess)
	q.guard.excess = excess
	return q.conn.front.excessMembers.Add(more)
}

// freeMembers keeps a connection that was once busy from holding their memory.
func (q *queue) freeMembers() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if g := &q.guard; g.stopped || q.owed == 0 && time.Since(g.LastInput) >= resend.Life && !g.midCommand() && !q.conn.hasUnsent() {
		g.dropMembers(len(g.members))
		g.members, g.freeing = nil, false
		q.chargeMembers(0)
	} else {
		time.AfterFunc(resend.Life, q.freeMembers)
	}
}

// forgetMembers drops those of the pieces that are gone. Beyond maxMembers, it also drops those of pieces that ended a notice's life ago.
func (p *pipeline) forgetMembers(now time.Time) {
	keptFrom := p.answered
	if p.dropped.Bytes > 0 { // It may turn out to lead a large command.
		keptFrom = min(keptFrom, p.dropped.firstMember)
	}
	for _, part := range p.Pieces {
		if len(p.members)-part.firstMember <= maxMembers || now.Sub(part.ended) < resend.Life {
			keptFrom = min(keptFrom, part.firstMember)
			break
		}
	}
	p.dropMembers(max(0, keptFrom))
}

func (p *pipeline) dropMembers(count int) {
	p.members, p.answered = p.members[count:], max(0, p.answered-count)
	p.dropped.firstMember -= count
	for i := range p.Pieces {
		p.Pieces[i].firstMember -= count
	}
}

// postMembers is called when the connection's pipeline is lost.
func (q *queue) postMembers() {
	g, board := &q.guard, q.conn.front.Notices
	if len(g.members) == 0 {
		return
	}
	starts := []int{g.answered}
	for _, part := range g.Pieces {
		starts = append(starts, max(0, part.firstMember))
	}
	for i, at := range starts {
		if slices.ContainsFunc(g.Pieces, func(p piece) bool { return p.oneWrite && p.firstMember == at && slices.Contains(g.lost, p.Head) }) {
			starts[i] = min(at+1, len(g.members))
		}
	}
	first := starts[0]
	q.conn.front.lostPipelines.keepInOrder(slices.Clone(g.members), starts)
	members := slices.Clone(g.members[first:min(len(g.members), first+maxMembers)])
	if g.dropMembers(len(g.members)); len(members) == 0 {
		return
	}
	post := func(behind resend.Head, heads ...resend.Head) {
		if !board.IsCrowded() {
			board.Post(resend.Notice{Connection: rand.Uint64() | 1, Version: 1, Risk: resend.Lost, Heads: heads, Life: resend.Life, Behind: behind})
		}
	}
	post(0, asFirst(members[0]))
	for heads := range slices.Chunk(members[1:], membersPerNotice) {
		post(asFirst(members[0]), heads...)
	}
}

// asFirst returns the head that a write has as the first of a pipeline.
func asFirst(member resend.Head) resend.Head { return member + 2 }

// useUpMember reports whether a write is one of those. It is for one that then gets UNKNOWN, and so stands for the run that the write may have had.
func (q *queue) useUpMember(r *request) bool {
	if !q.mayBeRedisPy() {
		return false
	}
	board, head := q.conn.front.Notices, q.conn.headOfMember(r)
	isNext := q.conn.front.lostPipelines.advance(head, !q.wrote)
	return board.Judge(asFirst(head), 0, false) == resend.Lost || board.Judge(head, 0, false) == resend.Lost || isNext
}

// isLostMember is mayBeRepeat for a write that has come alone. It may unlock the mutex for a while.
func (q *queue) isLostMember(r *request) bool {
	if !r.alone || !r.mayCountTwice() {
		return false
	}
	lost := !q.abandoned && q.useUpMember(r)
	if lost {
		q.gather(false)
		q.whileJudging(func() { q.conn.front.Backend.ShareNotices(time.Now()) })
	}
	// If each error were kept back for a second, the notice would end before the resend does.
	r.keyed, q.guard.oneByOne = !lost || !q.guard.oneByOne, lost
	return lost
}
