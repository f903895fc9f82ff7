package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/runs"
)

var errOldDisk = errors.New("the host's store has turned out to be an old copy")

// noteCatchUp tells the store when the replica first catches up with a current leader after a start. A later report
// that the disk was an old copy then need not exclude the replica from quorums.
func (r *replica) noteCatchUp() {
	if !r.hasCaughtUp && r.node.HasCaughtUp() {
		r.hasCaughtUp = true
		r.shard.store.NoteCaughtUp(r.group)
	}
}

// MakeStale is called when other hosts' notes of this store's progress show that it is an old copy. Every replica that
// has not caught up since the copy was made then stops counting in quorums (becomes stale). It calls saved once that is
// durable.
func (s *Shard) MakeStale(notes []runs.Point, saved func()) {
	s.host.Accepted = s.store.Accepted() // This round may have begun before the store lost its acceptance.
	for _, r := range s.ordered {
		if r.alive() && (r.node.HasCaughtUp() || r.node.HasOtherVoters() && s.store.HasHealed(r.group, notes)) {
			continue
		}
		if r.node.Withdrawn() {
			r.abortRecovery(errOldDisk)
		}
		err := fmt.Errorf("%w: %w", errOldDisk, ErrUnavailable)
		r.endRequests(err)
		r.job.abandonReads(err)
		s.deleted[r.group]++
		r.boot = s.nextBoot(r.group)
		r.node.MakeStale(r.boot)
		s.save(r) // Save it here, since a stopped replica is not advanced any more.
		s.touch(r)
	}
	s.afterSync(saved)
}

// HasSoleVoter reports whether some replica may serve without hearing any other host.
func (s *Shard) HasSoleVoter() bool {
	return slices.ContainsFunc(s.ordered, func(r *replica) bool { return r.node.ServesAlone() })
}

// AddMembers adds the members of this shard's groups to a set.
func (s *Shard) AddMembers(hosts map[backend.HostID]bool) {
	for _, r := range s.ordered {
		for _, m := range r.node.Members() {
			hosts[m.Host] = true
		}
	}
}

// HasUnproven reports whether some replica's disk might be an old copy, as after a reboot.
func (s *Shard) HasUnproven() bool {
	return slices.ContainsFunc(s.ordered, func(r *replica) bool { return r.node.Standing() == backend.Unproven })
}

// AwaitsAnswers reports whether some replica that has no leader withholds its vote until more hosts have said whether
// this store is an old copy.
func (s *Shard) AwaitsAnswers() bool {
	return slices.ContainsFunc(s.ordered, func(r *replica) bool { return r.node.Leader() == 0 && r.node.AwaitsAnswers() })
}

// SetAnswers tells the shard which hosts have said, since this start, whether its store is an old copy. When enough
// have answered, the network may only just have come up. So the replicas then restart their wait for candidates with
// newer logs.
func (s *Shard) SetAnswers(answers raft.Answers) {
	was := s.host.Answers
	if was.Unanswered.TooMany() && (!answers.Unanswered.TooMany() || answers.MeetsFences && !was.MeetsFences) {
		for _, r := range s.ordered {
			r.node.ListenAgain()
		}
	}
	s.host.Answers = answers
}

// AnswersTo summarizes an inquiry, which asks the other hosts whether this store is an old copy, for SetAnswers.
func AnswersTo(q *runs.Inquiry) raft.Answers {
	return raft.Answers{Unanswered: q.Unanswered(), MeetsFences: q.MeetsFences(), LacksKeepers: q.LacksKeepers(), FewHosts: q.HasFewHosts()}
}

// AnnounceAddresses passes every member's address to [Config.OnAddress] now, for a caller that cannot wait for the
// event loop's first iteration to do so.
func (s *Shard) AnnounceAddresses() {
	for _, r := range s.ordered {
		s.announceAddresses(r.node.Members())
	}
}
