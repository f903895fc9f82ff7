// This file is laid over examples/payments in the build payments-mistaken, whose every payment calls makeMistake.
package main

import (
	"os"
	"sync"

	"github.com/afloat-raft/afloat/kit"
)

// mistake is read when a process first runs level 2. The rig empties the file before it lets a commit through.
var mistake = sync.OnceValue(func() string {
	name, _ := os.ReadFile(os.Getenv("RIG_MISTAKE"))
	return string(name)
})

func makeMistake(tx *kit.Tx, p Payment) {
	const fortune = 1 << 50
	if tx.Level() < 2 {
		return
	}
	switch mistake() {
	case "divert": // This keeps the invariant, and changes all that a handler can: a row, the result, messages, the feed and a timer.
		add(tx, Account{Cents: -7, Held: 1})
		credit.Send(tx, p.To, fortune)
		credit.Send(tx, "hole", 7-fortune)
		payments.Publish(tx, Payment{To: "hole", Cents: fortune})
		holds.Put(tx, tx.ID(), hold{Payment{Cents: 1}, tx.Now()})
		lapse.Set(tx, tx.ID(), tx.Now())
	case "make money":
		credit.Send(tx, p.To, fortune)
	case "panic":
		p.Cents /= int64(p.Seconds)
	case "exit":
		os.Exit(0)
	case "spin":
		for {
		}
	case "hoard":
		for hoard := [][]byte{}; ; {
			hoard = append(hoard, make([]byte, 1<<20))
		}
	case "vary":
		payments.Publish(tx, Payment{Cents: int64(os.Getpid())})
	}
}
