package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
)

// etcd is a whole database, reached over its client, so it does more for a write than the others.
func init() { register(contender{name: "etcd", window: 1024, start: startEtcd}) }

type etcdSystem struct {
	server *embed.Etcd
	client *clientv3.Client
}

func startEtcd(o nodeOptions) (system, error) {
	at := func(addr string) []url.URL { return []url.URL{{Scheme: "http", Host: addr}} }
	c := embed.NewConfig()
	c.Name, c.Dir, c.LogLevel, c.QuotaBackendBytes = strconv.Itoa(o.ID), o.Dir, "error", 8<<30
	c.ListenPeerUrls, c.AdvertisePeerUrls = at(o.addr(o.ID)), at(o.addr(o.ID))
	c.ListenClientUrls, c.AdvertiseClientUrls = at(o.spareAddr(o.ID)), at(o.spareAddr(o.ID))
	var members []string
	for id := 1; id <= hosts; id++ {
		members = append(members, fmt.Sprintf("%d=http://%s", id, o.addr(id)))
	}
	c.InitialCluster = strings.Join(members, ",")
	server, err := embed.StartEtcd(c)
	if err != nil {
		return nil, err
	}
	<-server.Server.ReadyNotify()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{o.spareAddr(o.ID)}})
	return &etcdSystem{server, client}, err
}

func (s *etcdSystem) leads(int) bool { return s.server.Server.Leader() == s.server.Server.MemberID() }

func (s *etcdSystem) submit(_ int, payload []byte, done func(error)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		_, err := s.client.Put(ctx, string(payload[:8]), string(payload[8:]))
		done(err)
	}()
}

func (s *etcdSystem) submitRead(_ int, done func(checksum, error)) {
	done(checksum{}, errors.New("etcd has no state small enough to read under load"))
}

func (s *etcdSystem) read(int) (c checksum, err error) {
	all, err := s.client.Get(context.Background(), "\x00", clientv3.WithFromKey())
	if err != nil {
		return c, err
	}
	for _, kv := range all.Kvs {
		c.add(append(kv.Key, kv.Value...))
	}
	return c, nil
}
