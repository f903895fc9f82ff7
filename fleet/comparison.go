package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// A state machine may write different snapshots of equal states, as when it iterates over a Go map. If the state is
// small, most replicas can then agree by chance, so that one seems to have diverged. A really wrong state stays wrong,
// though. So a difference between states counts only if more than three quarters of repeated checksums show exactly the
// same difference. Large states take long to hash and do not agree by chance, so they get fewer repeats.
const (
	mostChecksums, fewestChecksums = 12, 3
	repeatTime                     = 3 * time.Second
)

// comparison is the outcome of comparing one group's replicas.
type comparison struct {
	group afloat.GroupID
	kind  string
	panel
	state, results verdict
	index          uint64
	trails         trails
	// scattered means that replicas which all run the old build, or the only build, have different states, and none of
	// those states can be taken as the right one.
	scattered bool
	// doubtful means that a replica was busy with a snapshot, and that its checksum might have changed the verdict.
	doubtful bool
	// participants counts the replicas that were compared. complete means that every member has taken part.
	participants int
	complete     bool
	// varies means that a replica declares [afloat.Kind.SnapshotsVary], so that only results were compared. contested
	// means that a replica is in a dispute.
	varies, contested bool
	// entries is how many log entries the replica of the host under test has applied commands from since it started.
	entries uint64
	// otherReplies has the replicas of the old build, if the host under test keeps other replies for retries than they.
	otherReplies []afloat.HostID
}

// worst returns the more serious of the verdicts on the states and on the results.
func (c *comparison) worst() verdict {
	if c.results.agreement > c.state.agreement {
		return c.results
	}
	return c.state
}

// String describes which replicas differ, and where.
func (c *comparison) String() string {
	v, what := c.worst(), "computed another state"
	if v.agreement > c.state.agreement {
		what = "gave other results"
	}
	text := fmt.Sprintf("in %s, %s %s than %s, %s", groupName(c.group), c.describe(v.dissenters), what, c.describe(v.reference), c.trails.firstDifference(v, c.index))
	if v.agreement == disputed && len(v.reference) == 1 {
		text += ", and one replica alone is no reference"
	}
	if len(c.inDispute()) > 0 && c.differsOnlyInResults() {
		text += ", so only the old build answers"
	} else if len(c.inDispute()) > 0 {
		text += ", so the group answers nothing"
	}
	return text
}

// discountChance changes a difference to "incomparable" if, in another group of the same state machine type, replicas
// of a single build also differ. That state machine's output then varies by chance, so the difference proves nothing.
func discountChance(all []*comparison) {
	states, results := map[string]bool{}, map[string]bool{}
	for _, c := range all {
		states[c.kind] = states[c.kind] || c.scattered
		results[c.kind] = results[c.kind] || c.results.agreement == incomparable && c.state.agreement <= incomparable
	}
	for _, c := range all {
		if states[c.kind] && c.state.agreement > incomparable {
			c.state = verdict{agreement: incomparable}
		}
		if results[c.kind] && c.results.agreement > incomparable {
			c.results = verdict{agreement: incomparable}
		}
	}
}

// comparer compares groups on behalf of one host, the subject, whose replica must take part. It is safe for concurrent use.
type comparer struct {
	*Client
	subject afloat.HostID
	// persistence is how long a failing checksum is retried.
	persistence time.Duration
	// returned lists the hosts that are known to have run the new build, whatever they report, so that their states are
	// not taken as the old build's. See [panel].
	returned []afloat.HostID
	// skipsProbation leaves out the replicas of hosts that are on probation, whose new build is not yet trusted.
	skipsProbation bool
	// asksReplies has the replies that are kept for retries compared too.
	asksReplies bool
	// calm, unless nil, is a recent survey, by which peers may be spared the hashing: see [comparer.spared].
	calm *survey

	mu sync.Mutex
	// builds caches the identities of hosts of version 0.0.6 (4e5f285d), whose checksums do not name their build.
	builds map[afloat.HostID]string
	// silent has the hosts that are no longer asked, since every request to them would time out.
	silent map[afloat.HostID]bool
	// asksAll means that sparing some peers has proved to leave too little evidence.
	asksAll bool
}

func (c *Client) comparerFor(subject afloat.HostID) *comparer {
	return &comparer{Client: c, subject: subject, persistence: c.patience, builds: map[afloat.HostID]string{}, silent: map[afloat.HostID]bool{}}
}

// errAlone means that no replica but that of the host under test has given a checksum.
var errAlone = errors.New("no other replica gives a checksum")

// compare compares a group's replicas, and repeats that as often as is needed to be sure of a difference. lead is a
// recent report of the group's leader, or nil.
func (c *comparer) compare(ctx context.Context, p Placement, lead *Replica) (*comparison, error) {
	seen, began := map[string]int{}, time.Now()
	var commonest *comparison
	way := firstLook{quick: true, spares: true}
	for n, most := 1, 0; ; n++ {
		var last *comparison
		asked := time.Now()
		err := c.insist(ctx, c.persistence, func() (err error) {
			if last, err = c.compareOnce(ctx, p, lead, &way); err != nil {
				lead = nil
			} else if last.doubtful && time.Since(asked) < c.persistence/2 {
				return errMissed
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("%s could not be compared: %w", groupName(p.Group), err)
		}
		if n == 1 && way.differed && last.state.agreement == agreed {
			n++ // The look that could not be judged counts as one that came out otherwise.
		}
		if last.state.agreement == incomparable || n == 1 && last.state.agreement == agreed {
			return last, nil
		}
		way = firstLook{} // A difference is confirmed by every replica's SHA-256.
		key := fmt.Sprint(last.state.agreement, last.state.dissenters)
		if seen[key]++; seen[key] > most {
			if most++; commonest == nil || key != fmt.Sprint(commonest.state.agreement, commonest.state.dissenters) {
				commonest = last // The earliest says best where the difference began.
			}
		}
		if n == mostChecksums || n >= fewestChecksums && time.Since(began) >= repeatTime {
			if 4*most <= 3*n {
				commonest.state = verdict{agreement: incomparable}
			}
			return commonest, nil
		}
	}
}

// compareOnce compares a group's replicas at one index. If the cheap way that it is given settles nothing, it changes that
// to a fuller one, and compares again.
func (c *comparer) compareOnce(ctx context.Context, p Placement, lead *Replica, way *firstLook) (*comparison, error) {
	if lead == nil || lead.Leader == 0 {
		st, err := c.leaderOf(ctx, p.Group, c.worthAsking(p.Hosts))
		if err != nil {
			return nil, err
		}
		lead = new(briefly(&st))
	}
	var spared []afloat.HostID
	if way.spares {
		spared = c.spared(lead)
	}
	hosts := append([]afloat.HostID{c.subject}, except(c.worthAsking(except(lead.members(), c.subject)), spared...)...)
	answers, errs, err := c.gatherChecksums(ctx, p.Group, lead.Leader, hosts, way.quick, c.asksReplies)
	if err != nil {
		return nil, err
	}
	if !toOneKind(answers) {
		*way = firstLook{differed: way.differed || someDiffer(answers)}
		return c.compareOnce(ctx, p, lead, way)
	}
	result, err := c.judgeAnswers(ctx, p.Group, lead, answers, errs)
	if len(spared) > 0 && (err != nil || !c.sufficesAlone(result, len(hosts))) {
		way.spares, way.differed = false, someDiffer(answers)
		return c.compareOnce(ctx, p, lead, way)
	}
	return result, err
}

// judgeAnswers makes a comparison of the hosts' checksums, which are of one kind. The subject's comes first.
func (c *comparer) judgeAnswers(ctx context.Context, group afloat.GroupID, lead *Replica, answers []markedChecksum, errs []error) (*comparison, error) {
	result := &comparison{group: group, kind: lead.Kind, index: answers[0].Index, panel: panel{
		voters: lead.Voters, builds: map[afloat.HostID]string{}, ends: c.known.Load().rolloutWithBuilds(), returned: slices.Clone(c.returned),
		teachers: map[afloat.HostID]afloat.HostID{},
	}}
	var sums []markedChecksum
	for i, sum := range answers {
		if errs[i] == nil {
			result.builds[sum.Host], errs[i] = c.buildOf(ctx, sum)
		}
		if errs[i] == nil {
			sums = append(sums, sum)
			result.note(sum.ReplicaChecksum)
		} else if i > 0 && errors.Is(errs[i], context.DeadlineExceeded) {
			c.giveUpOn(sum.Host)
		}
	}
	switch {
	case errs[0] != nil:
		return nil, errs[0]
	case len(sums) < 2:
		return nil, errors.Join(errAlone, errors.Join(errs...))
	}
	sums = slices.DeleteFunc(sums, func(sum markedChecksum) bool { return c.skipsProbation && sum.OnProbation && sum.Host != c.subject })
	if result.complete = len(sums) == len(lead.members()); len(sums) < 2 {
		return nil, final(errAlone)
	}
	sums = slices.DeleteFunc(sums, func(sum markedChecksum) bool { return sum.Waived != answers[0].Waived })
	result.participants = len(sums)
	result.trails, result.otherReplies = sharedTrails(sums), result.keptOtherReplies(sums)
	result.state, result.results = result.judgeStates(sums), result.judgeResults(result.trails)
	result.contested = slices.ContainsFunc(sums, func(sum markedChecksum) bool { return sum.Disputed })
	if result.varies = slices.ContainsFunc(sums, func(sum markedChecksum) bool { return sum.Varies }); result.varies {
		result.state = verdict{agreement: incomparable}
	}
	result.scattered = result.state.agreement == incomparable && result.trustedBuildDiffers(sums)
	if own := sums[0].Results; len(own) > 0 {
		result.entries = own[len(own)-1].Index - own[0].Index
	}
	withoutOld := result.mayHaveOld() && !slices.ContainsFunc(result.state.reference, result.isOld)
	result.doubtful = errors.Is(errors.Join(errs...), errMissed) && (result.worst().agreement != agreed || withoutOld)
	return result, nil
}

func (c *comparer) giveUpOn(hosts ...afloat.HostID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	mark(c.silent, hosts)
}

// worthAsking leaves out the silent hosts, unless that leaves none to compare with.
func (c *comparer) worthAsking(hosts []afloat.HostID) []afloat.HostID {
	c.mu.Lock()
	defer c.mu.Unlock()
	if left := except(hosts, sortedKeys(c.silent)...); len(except(left, c.subject)) > 0 {
		return left
	}
	return hosts
}

// buildOf returns the identity of the program that has computed a checksum.
func (c *comparer) buildOf(ctx context.Context, sum markedChecksum) (string, error) {
	c.mu.Lock()
	build := cmp.Or(sum.Build, c.builds[sum.Host])
	c.mu.Unlock()
	if build != "" {
		return build, nil
	}
	s := c.surveyOf(ctx, []afloat.HostID{sum.Host})
	r := s.reports[sum.Host]
	if r == nil {
		return "", fmt.Errorf("host %d does not say which build it runs", sum.Host)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.builds[sum.Host] = r.identity()
	return r.identity(), nil
}
