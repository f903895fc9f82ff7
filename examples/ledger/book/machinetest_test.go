package book

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/machinetest"
)

func TestTheBookKeepsTheRulesOfAStateMachine(t *testing.T) {
	machinetest.Run(t, machinetest.Suite{
		Histories: 1, Length: 60,
		Build: func(d machinetest.Disk) (afloat.Kind, io.Closer, error) { return Kind(d.Dir), nil, nil },
		Command: func(r *rand.Rand) afloat.Request {
			entry := Entry{Debit: fmt.Sprint(r.IntN(4)), Credit: fmt.Sprint(r.IntN(4)), Cents: r.Int64N(100)}
			data, _ := json.Marshal(Command{Verb: "transfer", ID: fmt.Sprint(r.IntN(100)), Entry: entry})
			return afloat.Request{Command: data}
		},
	})
}
