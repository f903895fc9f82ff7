package load

import (
	"math"
	"math/rand/v2"
	"time"
)

type kind uint8

const (
	add kind = iota
	balance
	set
	get
)

// request is an operation on the account, or the value, of some index.
type request struct {
	kind   kind
	index  int
	size   int   // for set
	amount int64 // for add
}

func (r request) writes() bool { return r.kind == add || r.kind == set }

// workload generates the requests and their schedule. It never sees an answer, so the load is open-loop.
type workload struct {
	options     Options
	random      *rand.Rand
	kindWeights []int
	sizeWeights []int
}

func newWorkload(o Options) *workload {
	w := &workload{
		options: o, random: rand.New(rand.NewPCG(o.Seed, 0)),
		kindWeights: []int{add: o.Mix.Add, balance: o.Mix.Balance, set: o.Mix.Set, get: o.Mix.Get},
	}
	for _, s := range o.Sizes {
		w.sizeWeights = append(w.sizeWeights, s.Weight)
	}
	return w
}

// gap returns the time from a request due at elapsed to the next.
func (w *workload) gap(elapsed time.Duration) time.Duration {
	rate, b := w.options.Rate, w.options.Burst
	if b.Every > 0 && elapsed%b.Every >= b.Every-b.For {
		rate *= b.Factor
	}
	return time.Duration(w.random.ExpFloat64() / rate * float64(time.Second))
}

func (w *workload) next() request {
	o := &w.options
	r := request{kind: kind(w.choose(w.kindWeights))}
	switch {
	case r.kind == set || r.kind == get:
		r.index, r.size = w.zipf(o.Keys), w.size()
	case w.random.Float64() < o.HotShare:
		r.index = w.random.IntN(o.HotAccounts)
	default:
		r.index = w.zipf(o.Accounts)
	}
	r.amount = 1 + w.random.Int64N(10_000)
	return r
}

func (w *workload) size() int { return w.options.Sizes[w.choose(w.sizeWeights)].Bytes }

func (w *workload) choose(weights []int) int {
	total := 0
	for _, weight := range weights {
		total += weight
	}
	i := 0
	for at := w.random.IntN(total); at >= weights[i]; i++ {
		at -= weights[i]
	}
	return i
}

// zipf draws an index below n from a Zipf distribution, by inverting its continuous form. rand.Zipf cannot be used,
// since it needs an exponent above 1.
func (w *workload) zipf(n int) int {
	u, top, power := w.random.Float64(), float64(n)+0.5, 1-w.options.Zipf
	rank := 0.5 * math.Pow(top/0.5, u)
	if math.Abs(power) > 1e-9 {
		low := math.Pow(0.5, power)
		rank = math.Pow(low+u*(math.Pow(top, power)-low), 1/power)
	}
	return min(max(int(rank-0.5), 0), n-1)
}
