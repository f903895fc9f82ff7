package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat"
)

// TestComparePlacements prints the figures of journal/design/cells.md, for 600 hosts in five zones and 4,000 groups of five.
func TestComparePlacements(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("it only measures; set AFLOAT_LONG=1, and use -v")
	}
	for _, size := range []int{5, 10, 600} {
		for _, leaders := range []string{LeadersSpread, LeadersConcentrated} {
			dir := Cluster{Hosts: hostsIn(600, 5), Groups: 4000, Placement: InitialPlacement{Policy: Policy{size, leaders}}}.draft()
			s := shapeOf(dir.Groups)
			_, peers := spread(s.peers)
			_, leads := spread(s.leads)
			t.Logf("cells of %d, %s: %d peers, %d hosts lead up to %d groups, %d waves\n%s\n%s\n%s", size, leaders, peers, len(s.leads), leads,
				len(splitWaves(dir.Hosts, dir.all())), compareHotKeys(dir), compareRefill(dir), compareFailures(dir))
		}
	}
}

// compareHotKeys gives the busiest host's work as a multiple of the mean, in the median of some draws of which keys are where.
// A write costs its leader four messages out and four in, and each follower one of each, so it counts four times on the leader.
func compareHotKeys(dir *Directory) (text string) {
	const keys, draws, leaderCost = 1_000_000, 41, 4
	for _, exponent := range []float64{0, 0.7, 0.99} {
		weights := make([]float64, keys)
		for i := range weights {
			weights[i] = math.Pow(float64(i+1), -exponent)
		}
		random := rand.New(rand.NewPCG(1, 1))
		var ratios []float64
		for range draws {
			rates, work, total := make([]float64, len(dir.Groups)), make([]float64, len(dir.Hosts)+1), 0.0
			for _, weight := range weights {
				rates[random.IntN(len(rates))] += weight
			}
			for i, p := range dir.Groups {
				work[p.Hosts[0]] += (leaderCost - 1) * rates[i]
				for _, id := range p.Hosts {
					work[id] += rates[i]
				}
				total += float64(leaderCost-1+len(p.Hosts)) * rates[i]
			}
			ratios = append(ratios, slices.Max(work)/total*float64(len(dir.Hosts)))
		}
		slices.Sort(ratios)
		text += fmt.Sprintf("  Zipf %v: %.2f", exponent, ratios[draws/2])
	}
	return text
}

// compareRefill gives the most replicas that one host must send, and take, when some host is lost and there is no spare.
func compareRefill(dir *Directory) string {
	var sends, takes float64
	const lostHosts = 60
	for lost := range afloat.HostID(lostHosts) {
		sent, taken := map[afloat.HostID]int{}, map[afloat.HostID]int{}
		for i, p := range succeed(dir, lost+1)[:len(dir.Groups)] {
			if was := dir.Groups[i]; was.Has(lost + 1) {
				leader := was.Hosts[0]
				if leader == lost+1 { // any other may be elected
					leader = was.Hosts[1+i%(len(was.Hosts)-1)]
				}
				sent[leader]++
				taken[except(p.Hosts, was.Hosts...)[0]]++
			}
		}
		_, mostSent := spread(sent)
		_, mostTaken := spread(taken)
		sends += float64(mostSent) / lostHosts
		takes += float64(mostTaken) / lostHosts
	}
	return fmt.Sprintf("  refill: the busiest sender has %.1f replicas, the busiest taker %.1f", sends, takes)
}

// compareFailures gives the chance that some group loses its quorum when hosts fail at once, and how many groups do then.
func compareFailures(dir *Directory) (text string) {
	const draws = 100_000
	held := map[afloat.HostID][]afloat.GroupID{}
	for _, p := range dir.Groups {
		for _, id := range p.Hosts {
			held[id] = append(held[id], p.Group)
		}
	}
	for _, c := range []struct{ zones, hosts int }{{0, 6}, {0, 20}, {1, 2}, {1, 6}} {
		random, struck, lost := rand.New(rand.NewPCG(1, 1)), 0, 0
		others := slices.DeleteFunc(slices.Clone(dir.Hosts), func(h Host) bool { return c.zones > 0 && h.Zone == "0" })
		for range draws {
			down, before := map[afloat.GroupID]int{}, lost
			for _, i := range random.Perm(len(others))[:c.hosts] {
				for _, group := range held[others[i].ID] {
					if down[group]++; down[group]+c.zones == 3 {
						lost++
					}
				}
			}
			struck += min(1, lost-before)
		}
		text += fmt.Sprintf("  %d zones and %d hosts: %.2f%%, %.1f groups", c.zones, c.hosts, 100*float64(struck)/draws, float64(lost)/float64(max(1, struck)))
	}
	return text
}
