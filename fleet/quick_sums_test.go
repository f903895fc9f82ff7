package fleet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Each of four replicas has one of two states, and gives one kind of sum, the other, both, or an error.
func TestSumsOfTwoKindsAreNeverTakenForADifferenceOrAMatch(t *testing.T) {
	const replicas, cases = 4, 8
	for code := range cases * cases * cases * cases {
		answers, states, kinds := make([]markedChecksum, replicas), make([]int, replicas), map[int]bool{}
		for i, rest := 0, code; i < replicas; i, rest = i+1, rest/cases {
			kind := rest % cases / 2
			states[i], kinds[kind] = rest%2, true
			if kind&1 != 0 {
				answers[i].Checksum = fmt.Sprint(states[i])
			}
			if kind&2 != 0 {
				answers[i].Quick = fmt.Sprint(1 - states[i]) // It looks like the other state's SHA-256.
			}
			if kind == 0 {
				answers[i].Error, states[i] = "down", 0
			}
		}
		given := slices.Clone(answers)
		if !toOneKind(answers) {
			if !kinds[1] || !kinds[2] || kinds[3] && !slices.Contains(states, 1) {
				t.Fatalf("%+v can be compared", given)
			}
			continue
		}
		for i, a := range answers {
			for j, b := range answers {
				if a.Error == "" && b.Error == "" && (a.Checksum == "" || (a.Checksum == b.Checksum) != (states[i] == states[j])) {
					t.Fatalf("%+v has become %+v", given, answers)
				}
			}
		}
	}
}

// countHashes makes the fleet's replicas count how often they are hashed.
func (f *testFleet) countHashes() *atomic.Int32 {
	hashes := new(atomic.Int32)
	f.amend = func(k *afloat.Kind) {
		k.Checksum = func(sm afloat.StateMachine, at afloat.Point) func(io.Writer) error {
			hashes.Add(1)
			return sm.Snapshot(at)
		}
	}
	return hashes
}

// comparerOnProbation compares as a controller does after it has restarted a host, and knows which hosts heed plans.
func (f *testFleet) comparerOnProbation(c *Client, subject afloat.HostID) *comparer {
	f.awaitHealth()
	must(c.Checksum(f.ctx, 1))
	comparer := c.comparerFor(subject)
	comparer.calm = must(c.surveyAll(f.ctx))
	return comparer
}

var fiveHosts = Placement{Group: 1, Hosts: []afloat.HostID{1, 2, 3, 4, 5}}

func TestAHostIsComparedWithTwoPeersAndWithEveryOneOnTheNewBuild(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 1, 5)
		hashes := f.countHashes()
		f.up("v1")
		for i, want := range []int{3, 3, 4, 5, 3} {
			subject := afloat.HostID(i + 1)
			f.must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{subject}}))
			comparer := f.comparerOnProbation(f.Client, subject)
			hashes.Store(0)
			c := must(comparer.compare(f.ctx, fiveHosts, nil))
			asked := sortedKeys(c.builds)
			if len(asked) != want || int(hashes.Load()) != want || c.state.agreement != agreed || c.complete != (want == 5) {
				t.Fatalf("for host %d, %d replicas have hashed, want %d: %+v", subject, hashes.Load(), want, c)
			}
			if subject < 5 && (!slices.ContainsFunc(asked, c.isOld) || len(except(fiveHosts.Hosts[:i], asked...)) > 0) {
				t.Fatalf("host %d was compared with hosts %v", subject, asked)
			}
		}
	})
}

func TestADifferenceFromTwoPeersIsJudgedByAll(t *testing.T) {
	t.Parallel()
	for skewed, dissenters := range map[afloat.HostID][]afloat.HostID{1: {1}, 4: {4}} {
		t.Run(fmt.Sprint("host ", skewed), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 5, 1, 5)
				f.skewed = skewed
				f.up("v1").awaitHealth()
				comparer := f.comparerFor(1)
				comparer.calm = must(f.surveyAll(f.ctx))
				for _, id := range fiveHosts.Hosts {
					f.heedsPlans.Store(id, true)
				}
				if spared := comparer.spared(comparer.calm.leads[1]); len(spared) != 2 || slices.Contains(spared, skewed) {
					t.Fatalf("hosts %v are spared", spared)
				}
				c := must(comparer.compare(f.ctx, fiveHosts, nil))
				if !c.complete || c.state.agreement != diverged || !slices.Equal(c.state.dissenters, dissenters) || len(c.state.reference) != 4 {
					t.Fatalf("%+v", c)
				}
			})
		})
	}
}

// Only the first host of the new build has run the rare command. The next one starts from a snapshot after it.
func TestAnEarlierHostsWrongStateIsFoundThoughTheNextHostIsRight(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 1, 5)
		f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
		f.up("v1").must(f.Forward(f.ctx, Rollout{To: toV2, Hosts: []afloat.HostID{1}}))
		must(f.add(1, afloat.RequestID{}))
		must(f.agent(2).Host().Group(1).Read(f.ctx, nil))
		f.must(f.agent(2).Host().Group(1).Snapshot(f.ctx))
		f.mustFail(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{2}}), ErrDiffers, "in group 1, host 1 (v2/")
	})
}

// withOldHosts returns a client to which some hosts give checksums as version 0.1.0 does, which knows no plans.
func (f *testFleet) withOldHosts(old func(afloat.HostID) bool) *Client {
	return f.clientBehind(10*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		if r.URL.Path != "/v1/group/checksum" {
			return next.RoundTrip(r)
		}
		r = r.Clone(r.Context())
		query, toOld := r.URL.Query(), false
		for _, h := range f.file.Hosts {
			if old(h.ID) {
				query.Add("both", fmt.Sprint(h.ID))
				toOld = toOld || f.isFor(r, h.ID)
			}
		}
		if toOld || !r.URL.Query().Has("quick") && !r.URL.Query().Has("both") {
			query.Del("quick")
			query.Del("both")
		}
		r.URL.RawQuery = query.Encode()
		response, err := next.RoundTrip(r)
		if err != nil || !toOld || response.StatusCode != http.StatusOK {
			return response, err
		}
		defer response.Body.Close()
		var answer markedChecksum
		if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
			return nil, err
		}
		answer.Quick, answer.HeedsPlans = "", false
		body := must(json.Marshal(answer))
		response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		return response, nil
	})
}

func TestHostsThatKnowNoPlansAreComparedWithThoseThatDo(t *testing.T) {
	t.Parallel()
	for _, skewed := range []afloat.HostID{0, 1, 3, 5} {
		t.Run(fmt.Sprint("skewed host ", skewed), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 5, 1, 5)
				f.skewed = skewed
				f.up("v1").leadFrom(2)
				var old atomic.Pointer[[]afloat.HostID]
				c := f.withOldHosts(func(id afloat.HostID) bool { return slices.Contains(*old.Load(), id) })
				must(c.Directory(f.ctx))
				// Each host's build changes behind the client's back. The last but one set includes the leader.
				for _, hosts := range [][]afloat.HostID{nil, nil, {5}, {5}, {1, 4}, {1, 4}, {2, 3}, {1, 2, 3, 4, 5}} {
					old.Store(&hosts)
					result := must(c.comparerFor(1).compare(f.ctx, fiveHosts, nil))
					if want := except([]afloat.HostID{skewed}, 0); !result.complete || !slices.Equal(result.state.dissenters, want) || len(result.state.reference) != 5-len(want) {
						t.Fatalf("with the old hosts %v: %+v", hosts, result)
					}
					sums := must(c.checksumFromLeader(f.ctx, nil, fiveHosts, true))
					if sums.Equal != (skewed == 0) || sums.Differ() != (skewed != 0) {
						t.Fatalf("with the old hosts %v, the commit finds %+v", hosts, sums)
					}
				}
			})
		})
	}
}

func TestAHostThatRestartsInMidComparisonIsComparedAfresh(t *testing.T) {
	t.Parallel()
	for _, restarted := range []afloat.HostID{1, 4} { // The subject, and a peer that is not spared.
		t.Run(fmt.Sprint("host ", restarted), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startFleet(t, 5, 1, 5, "v1")
				f.leadFrom(2)
				var armed atomic.Bool
				var once testenv.Once
				c := f.clientBehind(20*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
					if armed.Load() && f.isFor(r, 1) && r.URL.Query().Has("results_from") {
						once.Do(func() {
							must(f.agent(restarted).Host().Group(1).Read(f.ctx, nil)) // It has the marker.
							f.stop(restarted)
							f.skewed = restarted // It comes back with another state, which a sum from before would hide.
							f.must(f.start(restarted, "v1"))
						})
					}
					return next.RoundTrip(r)
				})
				comparer := f.comparerOnProbation(c, 1)
				armed.Store(true)
				if result := must(comparer.compare(f.ctx, fiveHosts, nil)); !slices.Equal(result.state.dissenters, []afloat.HostID{restarted}) {
					t.Fatalf("%+v", result)
				}
			})
		})
	}
}
