package main

import (
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/kit"
)

// Account is what one key holds. Held cents are part of Cents, and cannot be spent.
type Account struct {
	Cents int64 `json:"cents"`
	Held  int64 `json:"held"`
}

// Payment moves cents to another account. As a hold, it lapses after Seconds unless it is captured.
type Payment struct {
	To      string `json:"to"`
	Cents   int64  `json:"cents"`
	Seconds uint32 `json:"seconds,omitzero"`
}

type hold struct {
	Payment
	Until time.Time
}

// All money comes from the mint, the one account that may be overdrawn. So the accounts add up to 0, and none can overflow.
const mint, maxMinted = "mint", 1 << 62

// While the switch fee is on, the receiver of a payment gets feeCents less, which go to the account fees.
const fees, feeCents = "fees", 1

const (
	errInvalid = kit.Refusal("a payment needs a receiver and a positive amount")
	errFunds   = kit.Refusal("insufficient funds")
	errNoHold  = kit.Refusal("there is no such hold: it was captured, has lapsed, or was never placed")
	errHeld    = kit.Refusal("there is a hold with that id already")
)

var (
	bank     = &kit.Service{Name: "payments", Level: 2}
	account  = kit.NewValue[Account](bank, "account")
	holds    = kit.NewTable[hold](bank, "holds")
	payments = kit.NewFeed[Payment](bank, "payments")
	// Level 2 brings a fee, which is off until an operator turns it on.
	fee = kit.NewSwitch(bank, "fee", 2)

	transfer = kit.NewCommand(bank, "transfer", func(tx *kit.Tx, p Payment) (Account, error) {
		pay(tx, p) // A refusal takes this back too.
		return spend(tx, p, Account{Cents: -p.Cents})
	})
	credit = kit.NewMessage(bank, "credit", func(tx *kit.Tx, cents int64) { add(tx, Account{Cents: cents}) })

	placeHold = kit.NewCommand(bank, "hold", func(tx *kit.Tx, p Payment) (Account, error) {
		if _, taken := holds.Get(tx, tx.ID()); taken { // A hold may outlast the memory of its command.
			return Account{}, errHeld
		}
		h := hold{p, tx.Now().Add(time.Duration(p.Seconds) * time.Second)}
		holds.Put(tx, tx.ID(), h)
		lapse.Set(tx, tx.ID(), h.Until)
		return spend(tx, p, Account{Held: p.Cents})
	})
	lapse = kit.NewTimer(bank, "lapse", func(tx *kit.Tx, id string) {
		h, _ := holds.Get(tx, id)
		holds.Delete(tx, id)
		add(tx, Account{Held: -h.Cents})
	})
	capture = kit.NewCommand(bank, "capture", func(tx *kit.Tx, id string) (Account, error) {
		h, found := holds.Get(tx, id)
		if !found || !tx.Now().Before(h.Until) {
			return Account{}, errNoHold
		}
		holds.Delete(tx, id)
		lapse.Stop(tx, id)
		pay(tx, h.Payment)
		return add(tx, Account{Cents: -h.Cents, Held: -h.Cents}), nil
	})

	balance = kit.NewQuery(bank, "balance", func(v kit.View, _ struct{}) (Account, error) {
		a, _ := account.Get(v)
		return a, nil
	})

	// The commit of a rollout first rehearses the next level on live payments, and is refused if this invariant breaks
	// there.
	_ = kit.NewInvariant(bank, "no money is made or lost", func(t *kit.Trace) error {
		before, after := account.Change(t)
		arrived, _ := credit.Received(t)
		made := after.Cents - before.Cents - arrived
		for _, sent := range credit.Sent(t) {
			made += sent
		}
		if made != 0 {
			return fmt.Errorf("%d cents are made", made)
		}
		return nil
	})
)

func pay(tx *kit.Tx, p Payment) {
	charged := int64(0)
	if fee.On(tx) && tx.Key() != mint {
		charged = feeCents
		credit.Send(tx, fees, charged)
	}
	credit.Send(tx, p.To, p.Cents-charged)
	payments.Publish(tx, p)
}

func add(tx *kit.Tx, change Account) Account {
	a, _ := account.Get(tx)
	a = Account{a.Cents + change.Cents, a.Held + change.Held}
	account.Put(tx, a)
	return a
}

// spend applies change to the account if it can afford the payment, and otherwise refuses.
func spend(tx *kit.Tx, p Payment, change Account) (Account, error) {
	a, _ := account.Get(tx)
	available := a.Cents - a.Held
	if tx.Key() == mint {
		available += maxMinted
	}
	switch {
	case p.To == "" || p.Cents <= 0:
		return a, errInvalid
	case p.Cents > available:
		return a, errFunds
	}
	return add(tx, change), nil
}
