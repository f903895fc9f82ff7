package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

func TestGoRedisWorksOnceItIsWrapped(t *testing.T) {
	r := newRig(t, local.Options{})
	client := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{Addrs: r.ClientAddrs()[:1]}))
	defer client.Close()
	expect := func(what string, got, want any, err error) {
		t.Helper()
		if err != nil || got != want {
			t.Fatalf("%s: %v, %v; want %v", what, got, err, want)
		}
	}
	for i := range 200 {
		key := fmt.Sprint("key-", i)
		set, err := client.SetNX(r.ctx, key, i, 0).Result()
		expect("SET NX", set, true, err)
		sum, err := client.IncrBy(r.ctx, key, 10).Result()
		expect("INCRBY", sum, int64(i+10), err)
	}

	// With a host gone, the client's map of the slots is wrong for some of the keys.
	r.check(r.Stop(r.ctx, 2))
	client.ReloadState(r.ctx)
	r.eventually("go-redis has found the new leaders", func() bool {
		replies, err := client.Pipelined(r.ctx, func(p redis.Pipeliner) error {
			for i := range 200 {
				p.Get(r.ctx, fmt.Sprint("key-", i))
			}
			return nil
		})
		for i, reply := range replies {
			if reply.Err() == nil || errors.Is(reply.Err(), redis.Nil) {
				expect("GET", reply.(*redis.StringCmd).Val(), fmt.Sprint(i+10), reply.Err())
			}
		}
		return err == nil
	})
	r.revive(2)

	for _, size := range []int{0, 1 << 20} {
		value := make([]byte, size)
		rand.Read(value)
		r.check(client.Set(r.ctx, "blob", value, 0).Err())
		got, err := client.Get(r.ctx, "blob").Bytes()
		expect("GET of a blob", bytes.Equal(got, value), true, err)
	}
	deleted, err := client.Del(r.ctx, "blob").Result()
	expect("DEL", deleted, int64(1), err)
	expect("GET of nothing", client.Get(r.ctx, "blob").Err(), error(redis.Nil), nil)
}

func TestRedisCLIWorksAsTheUserNoResend(t *testing.T) {
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not installed; `make test-full` installs it")
	}
	r := newRig(t, local.Options{Hosts: 7}) // so that some hosts hold no replica of a key
	for i, step := range [][2]string{
		{"SET a 1", "OK"}, {"SET a 2 NX", ""}, {"SET a 3 IFEQ 2", ""}, {"SET a 4 IFEQ 1", "OK"},
		{"INCRBY a 6", "10"}, {"GET a", "10"}, {"DEL a", "1"}, {"GET a", ""}, {"MSET {a}x 1 {a}y 2", "FEATURE"},
	} {
		_, port, _ := net.SplitHostPort(r.ClientAddrs()[i%7])
		args := []any{"--user", "no-resend", "-a", "any", "--no-auth-warning", "-c", "-p", port}
		for word := range strings.FieldsSeq(step[0]) {
			args = append(args, word)
		}
		if got, _, _ := strings.Cut(strings.TrimSpace(r.succeeds("redis-cli", args...)), " "); got != step[1] {
			t.Fatalf("%s: got %q, want %q", step[0], got, step[1])
		}
	}
}
