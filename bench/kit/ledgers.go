package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	bolt "github.com/afloat-raft/afloat/examples/ledger/book"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit"
)

// These types make up the transfer of examples/payments, except that an account may be overdrawn, as in the bbolt
// ledger.
type (
	account struct{ Cents, Held int64 }
	payment struct {
		To    string
		Cents int64
	}
)

var (
	bank     = &kit.Service{Name: "payments"}
	holdings = kit.NewValue[account](bank, "account")
	credit   = kit.NewMessage(bank, "credit", func(tx *kit.Tx, cents int64) { add(tx, cents) })
	transfer = kit.NewCommand(bank, "transfer", func(tx *kit.Tx, p payment) (account, error) {
		credit.Send(tx, p.To, p.Cents)
		return add(tx, -p.Cents), nil
	})
	balance = kit.NewQuery(bank, "balance", func(v kit.View, _ struct{}) (int64, error) {
		a, _ := holdings.Get(v)
		return a.Cents, nil
	})
)

func add(tx *kit.Tx, cents int64) account {
	a, _ := holdings.Get(tx)
	a.Cents += cents
	holdings.Put(tx, a)
	return a
}

// leaderOf returns the index of the host that leads an account's group, as far as one host knows.
func leaderOf(h *afloat.Host, name string) int {
	return int(max(h.Group(groupOf(name)).Leader(), 1)) - 1
}

type kitLedger struct {
	hosts []*kit.Host
	// dialed is nil unless the hosts are in other processes.
	dialed *kit.Client
}

func (*kitLedger) connect(context.Context, fleet.Cluster) error { return nil }

func (l *kitLedger) clientFor(name string) *kit.Client {
	if l.dialed != nil {
		return l.dialed
	}
	return l.hosts[leaderOf(l.hosts[0].Agent().Host(), name)].Client()
}

func (l *kitLedger) start(spec hostSpec, listeners [2]net.Listener) error {
	config, options := spec.settings(listeners)
	h, err := kit.Start(bank, spec.storage(), config, options)
	if err == nil {
		l.hosts = append(l.hosts, h)
	}
	return err
}

func (l *kitLedger) transfer(ctx context.Context, from, to, id string) error {
	_, err := transfer.Do(ctx, l.clientFor(from), from, id, payment{to, 1})
	return err
}

func (l *kitLedger) settle(ctx context.Context) error {
	for ; ; time.Sleep(10 * time.Millisecond) {
		if n, err := l.clientFor("").Undelivered(ctx); n == 0 || err != nil {
			return err
		}
	}
}

func (l *kitLedger) balance(ctx context.Context, name string) (int64, error) {
	return balance.Ask(ctx, l.clientFor(name), name, struct{}{})
}

// auditFor adds up all accounts at one cut after another, without pause.
func (l *kitLedger) auditFor(ctx context.Context, duration time.Duration) error {
	audits, began := 0, time.Now()
	for ; time.Since(began) < duration; audits++ {
		cut, err := l.clientFor("").Cut(ctx)
		if err != nil {
			return err
		}
		var sum int64
		err = errors.Join(
			holdings.Scan(ctx, cut, func(_ string, a account) error { sum += a.Cents; return nil }),
			credit.InFlight(ctx, cut, func(_ string, cents int64) error { sum += cents; return nil }),
			cut.Close())
		if err != nil || sum != 0 {
			return errors.Join(fmt.Errorf("an audit adds up to %d", sum), err)
		}
	}
	fmt.Printf("%d audits added up, in %.2f s each\n", audits, time.Since(began).Seconds()/float64(audits))
	return nil
}

func (l *kitLedger) close() {
	for _, h := range l.hosts {
		_ = h.Close()
	}
}

type boltLedger struct {
	agents []*fleet.Agent
	// books has the accounts of each group that the audit has read.
	books [groups + 1]map[string]bolt.Account
	mu    sync.Mutex
}

func (*boltLedger) connect(context.Context, fleet.Cluster) error { return nil }

func (l *boltLedger) start(spec hostSpec, listeners [2]net.Listener) error {
	dir := spec.stateDir()
	config, options := spec.settings(listeners)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	config.Kinds, config.RequestTimeout = []afloat.Kind{bolt.Kind(dir)}, time.Minute
	agent, err := fleet.Start(config, options)
	if err == nil {
		l.agents = append(l.agents, agent)
	}
	return err
}

func (l *boltLedger) transfer(ctx context.Context, from, to, id string) error {
	command, _ := json.Marshal(bolt.Command{Verb: "transfer", ID: id, Entry: bolt.Entry{Debit: from, Credit: to, Cents: 1}})
	for ; ; time.Sleep(20 * time.Millisecond) {
		refusal, err := l.agents[leaderOf(l.agents[0].Host(), from)].Host().Group(groupOf(from)).Propose(ctx, command)
		if len(refusal) > 0 {
			return errors.New(string(refusal))
		} else if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (*boltLedger) settle(context.Context) error { return nil }

func (l *boltLedger) balance(ctx context.Context, name string) (int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	group := groupOf(name)
	if l.books[group] == nil {
		all, err := l.agents[0].Host().Group(group).Read(ctx, nil)
		if err = errors.Join(err, json.Unmarshal(all, &l.books[group])); err != nil {
			return 0, err
		}
	}
	return l.books[group][name].Credits - l.books[group][name].Debits, nil
}

func (l *boltLedger) close() {
	for _, agent := range l.agents {
		_ = agent.Close()
	}
}
