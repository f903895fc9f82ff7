package front

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

// The cluster client of redis-py 4 sends the commands of a broken pipeline again one by one. So each write of a lost pipeline is
// named too, and is refused once if it comes alone. The later ones count only once the first has come, since a killed job sends none.

const (
	// maxMembers bounds the writes that are named so.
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
	if g := &q.guard; len(g.members) < maxMembers && !r.alone {
		g.members = append(g.members, q.conn.headOfMember(r))
	}
}

// postMembers is called when the connection's pipeline is lost.
func (q *queue) postMembers() {
	members, board := q.guard.members, q.conn.front.Notices
	if q.guard.members = nil; len(members) == 0 {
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
	return board.Judge(asFirst(head), 0, false) == resend.Lost || board.Judge(head, 0, false) == resend.Lost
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
