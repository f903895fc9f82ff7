package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv"
)

// Options describe a load. The zero value is a light load of payments.
type Options struct {
	// Rate is in requests a second, which arrive at random. The default is 1,000.
	Rate  float64
	Burst Burst
	Mix   Mix
	// Sizes are the sizes of the values that are written. The default is 256 bytes.
	Sizes []Size

	// Keys and Accounts are how many values and counters there are. Each defaults to 10,000.
	Keys, Accounts int
	// Zipf is the exponent that skews the choice of keys and accounts: 0 is uniform, and 0.99 is a common choice.
	Zipf float64
	// HotShare, from 0 to 1, of the requests for accounts go to the first HotAccounts.
	HotShare    float64
	HotAccounts int

	// Preload sets every key before the load begins.
	Preload bool
	// Name is the prefix of every key. The default is random. A later run may reuse a name and its values, but two
	// generators must never use the same name at once.
	Name string
	// Seed decides the requests and their schedule. The default is random.
	Seed uint64
	// Timeout is how long after its due time a request is abandoned. The default is 30 s.
	Timeout time.Duration

	// Watch, if set, is polled for what is being done to the fleet. WatchEvery defaults to 250 ms.
	Watch      func(context.Context) (Situation, error)
	WatchEvery time.Duration
	// OnSecond is given each second's figures, in order, soon after its end.
	OnSecond func(Second)
	// SecondHistograms fills Second.Latencies, from which merged reports give the percentiles of any span. It is off because it keeps
	// some 4 kB for each second. Turn it on for a run of several generators that lasts hours at most. See journal/testing/full-size.md.
	SecondHistograms bool
}

// Mix gives the relative weights of the operations. The default is 6 for Add, 1 for Balance, 2 for Set and 1 for Get.
type Mix struct {
	// Add adds to an account, and Balance reads one.
	Add, Balance int
	// Set writes a value, and Get reads one.
	Set, Get int
}

// Size is a size of value, and how often it is chosen.
type Size struct{ Bytes, Weight int }

// Burst multiplies the rate by Factor during the last For of each Every.
type Burst struct {
	Every, For time.Duration
	Factor     float64
}

// Situation is what is being done to the fleet.
type Situation struct {
	// Phase names the row of the report. The default is Rest.
	Phase string
	// Hosts are being worked on. A group with a replica on one of them is touched.
	Hosts []afloat.HostID
	// Elections is a cumulative count of elections, from any starting value. Leave it 0 if there is no such count.
	Elections uint64
}

// Rest names the phase in which nothing is being done to the fleet. Any phase whose name begins with it counts as rest
// too.
const Rest = "rest"

func (o Options) withDefaults() (Options, error) {
	o.Rate = cmp.Or(o.Rate, 1000)
	o.Mix = cmp.Or(o.Mix, Mix{Add: 6, Balance: 1, Set: 2, Get: 1})
	o.Keys, o.Accounts = cmp.Or(o.Keys, 10_000), cmp.Or(o.Accounts, 10_000)
	o.HotAccounts = min(cmp.Or(o.HotAccounts, 10), o.Accounts)
	o.Name = cmp.Or(o.Name, fmt.Sprintf("%08x", rand.Uint32()))
	o.Seed = cmp.Or(o.Seed, rand.Uint64())
	o.Timeout = cmp.Or(o.Timeout, 30*time.Second)
	o.WatchEvery = cmp.Or(o.WatchEvery, 250*time.Millisecond)
	if len(o.Sizes) == 0 {
		o.Sizes = []Size{{Bytes: 256, Weight: 1}}
	}
	if o.OnSecond == nil {
		o.OnSecond = func(Second) {}
	}
	for _, s := range o.Sizes {
		if s.Bytes < stampBytes || s.Bytes > kv.MaxValueBytes || s.Weight < 1 {
			return o, fmt.Errorf("load: a value needs %d to %d bytes, and a weight of 1 or more", stampBytes, kv.MaxValueBytes)
		}
	}
	switch m, b := o.Mix, o.Burst; {
	case !(o.Rate > 0 && o.Zipf >= 0) || min(o.Timeout, o.WatchEvery) < 0 ||
		min(o.Keys, o.Accounts, o.HotAccounts, m.Add, m.Balance, m.Set, m.Get) < 0:
		return o, errors.New("load: no setting may be negative")
	case !(o.HotShare >= 0 && o.HotShare <= 1):
		return o, errors.New("load: the share of the hot accounts must be from 0 to 1")
	case b.Every != 0 && !(b.For > 0 && b.For <= b.Every && b.Factor > 0):
		return o, errors.New("load: a burst needs a factor above 0, and a length within its period")
	}
	return o, nil
}

func (o Options) largestSize() (bytes int) {
	for _, s := range o.Sizes {
		bytes = max(bytes, s.Bytes)
	}
	return bytes
}
