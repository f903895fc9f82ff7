package main

import (
	"context"
	"maps"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
	admin "github.com/afloat-raft/afloat/fleet"
)

// This file has the code that runs only with -fleet.

func (s settings) cluster() admin.Cluster {
	c, addresses := admin.Cluster{Groups: s.groups}, strings.Split(s.peers, ",")
	for i := range s.hosts {
		c.Hosts = append(c.Hosts, admin.Host{ID: afloat.HostID(i + 1), Zone: string(rune('a' + i)), Raft: addresses[i], Admin: addresses[s.hosts+i]})
	}
	return c
}

// startInFleet starts a host of a fleet, whose groups are bootstrapped at the chosen protocol level. Their kind has a
// second application level, so that the commit has a level to raise.
func startInFleet(s settings, config afloat.Config) (*afloat.Host, error) {
	config.Kinds[0].MinProtocol, config.Kinds[0].Level = uint16(s.level), 2
	agent, err := admin.Start(config, admin.Options{Cluster: s.cluster()})
	if err != nil {
		return nil, err
	}
	return agent.Host(), nil
}

// operate times what an operator does.
func (f *fleet) operate(do func(context.Context, *admin.Client) error) figures {
	ctx, cancel := context.WithTimeout(f.ctx, f.limit)
	defer cancel()
	client, err := admin.NewClient(f.cluster(), admin.ClientOptions{})
	if f.fail(err); err != nil {
		return figures{}
	}
	defer client.Close()
	before := cpuSeconds()
	if f.profiles != "" {
		f.fail(profile(filepath.Join(f.profiles, "operator.pprof")))
		defer pprof.StopCPUProfile()
	}
	return figures{"s": seconds(func() { f.fail(do(ctx, client)) }), "driver_cpu_s": cpuSeconds() - before}
}

func initFleet(f *fleet) figures {
	return f.operate(func(ctx context.Context, c *admin.Client) error {
		plan, err := c.PlanInit(ctx)
		if err == nil {
			_, err = c.Init(ctx, plan.Token)
		}
		return err
	})
}

// commit times the commit of a rollout, and also gives the second at which each of its phases began. The groups are
// compared before the first phase.
func commit(f *fleet) figures {
	phases, began := figures{}, time.Now()
	note := func(e admin.Event) {
		if name := string(e.Phase) + "_at_s"; phases[name] == 0 {
			phases[name] = time.Since(began).Seconds()
		}
	}
	maps.Copy(phases, f.operate(func(ctx context.Context, c *admin.Client) error {
		return c.Commit(ctx, admin.Rollout{OnEvent: note, NoRehearsal: true})
	}))
	return phases
}
