package e2e

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/kv"
)

// initToken returns the token that `afloat init --dry-run` prints, or "" if it prints none.
func (s shell) initToken(flags ...any) string {
	s.Helper()
	_, token, _ := strings.Cut(s.succeeds(newProgram, append([]any{"init", "--dry-run"}, flags...)...), "\ntoken: ")
	return strings.TrimSpace(token)
}

// found takes both steps of a founding, and returns what the second prints.
func (s shell) found(flags ...any) string {
	s.Helper()
	return s.succeeds(newProgram, append([]any{"init", "--token", s.initToken(flags...)}, flags...)...)
}

func TestEmptyHostsWaitForInitAndHostsWithoutVolumesForThose(t *testing.T) {
	s := newShell(t)
	dir, cluster := s.handMade(3)
	file, runtimeDir := dir+"/cluster.json", afloattest.RuntimeDir(t)
	var hosts []process
	restartAll := func(meanwhile func(data string) error) {
		for _, p := range hosts {
			p.kill()
		}
		hosts = nil
		for _, h := range cluster.Hosts {
			s.check(meanwhile(h.Data))
			hosts = append(hosts, s.spawn("--cluster", file, "--id", h.ID, "--runtime-dir", runtimeDir))
		}
		for _, p := range hosts {
			s.awaitLine([]string{p.log}, "msg=serving")
		}
	}
	expectWaiting := func(why, advice string) {
		s.awaitLine([]string{hosts[0].log}, "msg=waiting", why)
		stock := goredis.Wrap(redis.NewClient(&redis.Options{Addr: cluster.Hosts[0].Client, MaxRetries: -1}))
		defer stock.Close()
		if sum, err := stock.IncrBy(s.ctx, "balance", 1).Result(); err == nil || !strings.HasPrefix(err.Error(), "ERR not run") || !strings.Contains(err.Error(), why) {
			t.Fatalf("a client is told %d, %v", sum, err)
		}
		if code, body := fetch(http.DefaultClient, "http://"+cluster.Hosts[0].Admin+"/healthz", ""); code != http.StatusOK || !strings.Contains(body, why) {
			t.Fatalf("/healthz says %d %s", code, body)
		}
		if said := s.succeeds(newProgram, "status", "--cluster", file, "--json"); !strings.Contains(said, advice) || !strings.Contains(said, `"healthy": false`) {
			t.Fatalf("status says %s", said)
		}
	}
	add := func(amount, want int64) {
		s.eventually("the fleet is healthy", func() bool {
			return strings.Contains(s.succeeds(newProgram, "status", "--cluster", file, "--json"), `"healthy": true`)
		})
		client, err := kv.Dial(s.ctx, kv.ClientOptions{Addrs: []string{cluster.Hosts[0].Client}})
		s.check(err)
		defer client.Close()
		if sum, err := client.IncrBy(s.ctx, "balance", amount); err != nil || sum != want {
			t.Fatalf("the balance is %d (%v), want %d", sum, err, want)
		}
	}

	restartAll(func(string) error { return nil })
	expectWaiting("afloat init", "afloat init")
	for _, outcome := range []string{"is founded", "exists already"} {
		if said := s.found("--cluster", file); !strings.Contains(said, outcome) {
			t.Fatalf("init says %q, want %q", said, outcome)
		}
	}
	add(100, 100)

	restartAll(func(data string) error { return errors.Join(os.Rename(data, data+"-volume"), os.Mkdir(data, 0o700)) })
	expectWaiting("check that this host's volume is mounted", "mount the hosts' volumes")

	restartAll(func(data string) error { return errors.Join(os.RemoveAll(data), os.Rename(data+"-volume", data)) })
	add(1, 101)
}

// The hosts have no trace of the cluster, and a start script repeats the command that founded it.
func TestInitDoesNotFoundASecondClusterAfterEveryHostHasRebootedWithoutItsVolume(t *testing.T) {
	s := newShell(t)
	dir, cluster := s.handMade(3)
	file := dir + "/cluster.json"
	boot := func() (hosts []process) {
		runtimeDir := afloattest.RuntimeDir(t)
		for _, h := range cluster.Hosts {
			hosts = append(hosts, s.spawn("--cluster", file, "--id", h.ID, "--runtime-dir", runtimeDir))
		}
		for _, p := range hosts {
			s.awaitLine([]string{p.log}, "msg=serving")
		}
		return hosts
	}
	hosts := boot()
	token := s.initToken("--cluster", file)
	s.succeeds(newProgram, "init", "--cluster", file, "--token", token)
	for i, h := range cluster.Hosts {
		hosts[i].kill()
		s.check(errors.Join(os.Rename(h.Data, h.Data+"-volume"), os.Mkdir(h.Data, 0o700)))
	}
	boot()
	if said, _ := s.command(newProgram, "init", "--cluster", file).CombinedOutput(); strings.Contains(string(said), "is founded") {
		t.Fatalf("the second init says: %s", said)
	}
	s.refuses("not that of these stores", newProgram, "init", "--cluster", file, "--token", token)
}

func TestTheServiceIsNotFoundedWithoutGroups(t *testing.T) {
	s := newShell(t)
	dir, cluster := s.handMade(1)
	file := dir + "/cluster.json"
	cluster.Groups = 0
	s.check(cluster.Save(file))
	host := s.spawn("--cluster", file, "--id", 1, "--runtime-dir", afloattest.RuntimeDir(t))
	s.awaitLine([]string{host.log}, "msg=serving")
	s.refuses(`has no "groups"`, newProgram, "init", "--cluster", file, "--dry-run")
	s.refuses(`has no "groups"`, newProgram, "init", "--cluster", file, "--token", "any")
}

func TestInitCommitsAClusterThatItFoundsOnTheNewReleaseUnlessItIsToldNotTo(t *testing.T) {
	for flag, level := range map[string]string{"--no-commit=false": "3", "--no-commit": "1"} {
		t.Run(flag, func(t *testing.T) {
			s := newShell(t)
			dir, cluster := s.handMade(3)
			file, runtimeDir := dir+"/cluster.json", afloattest.RuntimeDir(t)
			for _, h := range cluster.Hosts {
				s.spawn("--cluster", file, "--id", h.ID, "--runtime-dir", runtimeDir)
			}
			s.found("--cluster", file, flag)
			said, _ := s.command(newProgram, "status", "--cluster", file, "--json").Output() // it may not be healthy yet
			if !strings.Contains(string(said), `"min_protocol_level": `+level) {
				t.Errorf("status says:\n%s", said)
			}
		})
	}
}
