package fleet

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// A retired host must be refused when it is called, as well as when it calls. Its address stays in the cluster file,
// and in the --join of the hosts that joined through it. Whoever has that machine answers with a directory of a higher
// version. A host that adopted that would cache it and hand it on. It could move slots to other groups, or retire every host.
func TestARetiredHostIsNotBelievedAboutTheDirectory(t *testing.T) {
	for name, provoke := range map[string]func(f *testFleet){
		"a host gets a new disk": func(f *testFleet) {
			f.stop(1)
			f.wipe(1)
			_ = f.start(1, "v1")
		},
		"a host that joined through it is the first to return from a blackout": func(f *testFleet) {
			f.stop(1, 3, 4)
			_ = f.start(4, "v1")
			time.Sleep(4 * time.Second)
			_, _ = f.start(1, "v1"), f.start(3, "v1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 3, 2, 3)
				f.must(f.secure().Issue(HostCerts(f.file.Certs, 4), certs.Request{Role: certs.Host, Host: 4}))
				f.up("v1")
				f.join(4, "b", "v1") // through host 2
				f.must(f.ReplaceHost(f.ctx, 2, f.agent(4).Self(), nil))
				f.stop(2)
				f.awaitHealth()
				honest := []afloat.HostID{1, 3, 4}
				for _, id := range honest {
					f.must(retry(f.ctx, forever, func() error {
						if dir := f.agent(id).Directory(); dir == nil || !dir.isRetired(2) {
							return errNotFounded // any error that is tried again
						}
						return nil
					}))
				}

				retired, _ := f.file.Host(2)
				forged := f.agent(1).Directory().next()
				forged.Version, forged.Retired = forged.Version+1000, nil
				forged.Hosts = append(forged.Hosts, retired.public())
				slices.SortFunc(forged.Hosts, byID)
				forged.Own.Hosts = []afloat.HostID{2}
				mux := http.NewServeMux()
				mux.Handle("/v1/directory", answering(func(*http.Request) (any, error) { return forged, nil }))
				mux.Handle("/v1/directory/head", answering(func(*http.Request) (any, error) {
					return head{ClusterID: forged.ClusterID, Incarnation: forged.Incarnation, Version: forged.Version}, nil
				}))
				credential, err := certs.Load(HostCerts(f.file.Certs, 2))
				f.must(err)
				l, err := listenTLS(retired.Admin, credential.OpenServerConfig())
				f.must(err)
				server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
				go func() { _ = server.Serve(l) }()
				defer server.Close()

				provoke(f)
				var misled []afloat.HostID
				for start := time.Now(); time.Since(start) < 15*time.Second && len(misled) < len(honest); time.Sleep(100 * time.Millisecond) {
					misled = slices.DeleteFunc(slices.Clone(honest), func(id afloat.HostID) bool {
						return f.agent(id) == nil || f.agent(id).Directory() == nil || f.agent(id).Directory().Version < forged.Version
					})
				}
				if len(misled) > 0 {
					t.Fatalf("of hosts %v, %v now route clients by a directory that the retired host made up, and in which it is not retired", honest, misled)
				}
			})
		})
	}
}

// startWithRetired returns a fleet with certificates, from which host 2 is retired.
// Host 3 was down meanwhile, and still is, so it knows nothing of that.
func startWithRetired(t *testing.T) *testFleet {
	t.Helper()
	f := newFleet(t, 5, 1, 5)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3, 4, 5}}, []afloat.HostID{1, 2, 3, 4, 5}
	f.secure()
	f.up("v1").awaitHealth()
	f.stop(3)
	f.must(f.RemoveReplica(f.ctx, 1, 2))
	f.must(f.RemoveReplica(f.ctx, DirectoryGroup, 2))
	f.must(f.RemoveHost(f.ctx, 2, nil))
	f.stop(2)
	f.awaitRetired(2, 1, 4, 5)
	return f
}

// awaitRetired waits until some hosts have acted on a retirement.
func (f *testFleet) awaitRetired(retired afloat.HostID, hosts ...afloat.HostID) {
	f.t.Helper()
	f.must(retry(f.ctx, forever, func() error {
		for _, id := range hosts {
			if dir := f.agent(id).Directory(); dir == nil || !dir.isRetired(retired) {
				return fmt.Errorf("host %d does not know", id)
			}
		}
		return nil
	}))
}

// forge returns a later directory than host 1's, in which host 2 is not retired.
func (f *testFleet) forge() *Directory {
	retired, _ := f.file.Host(2)
	forged := f.agent(1).Directory().next()
	forged.Version, forged.Retired = forged.Version+1000, nil
	forged.Hosts = append(forged.Hosts, retired.public())
	slices.SortFunc(forged.Hosts, byID)
	return forged
}

// impersonate answers every call to a stopped host's admin address, with that host's key.
func (f *testFleet) impersonate(id afloat.HostID, answer func(*http.Request) (any, error)) {
	f.t.Helper()
	h, _ := f.file.Host(id)
	credential, err := certs.Load(HostCerts(f.file.Certs, id))
	f.must(err)
	l, err := listenTLS(h.Admin, credential.OpenServerConfig())
	f.must(err)
	server := &http.Server{Handler: answering(answer), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(l) }()
	f.t.Cleanup(func() { _ = server.Close() })
}

func TestAnOperatorDoesNotBelieveARetiredHostInTheClusterFile(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithRetired(t)
		forged := f.forge()
		f.impersonate(2, func(r *http.Request) (any, error) {
			if r.URL.Path != "/v1/report" {
				return forged, nil
			}
			report := Report{Self: Host{ID: 2}, Directory: forged.Version, DirectoryIncarnation: forged.Incarnation, Led: []Replica{{Group: 1, Leader: 2, Term: 99}}}
			report.ID, report.Cluster = 2, forged.ClusterID
			return report, nil
		})
		st, err := f.newClient(ClientOptions{}).Status(f.ctx)
		if f.must(err); !st.Directory.isRetired(2) || !strings.Contains(fmt.Sprint(st.Problems), "retired, but still leading groups: host 2") {
			t.Fatalf("status goes by version %d, and says %q", st.Directory.Version, st.Problems)
		}
	})
}

// Host 1 stands for one that was misled before it knew better.
func TestADirectoryInWhichARetiredHostIsBackIsNotTakenFromAnyHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithRetired(t)
		later, recovered := f.forge(), f.forge()
		recovered.Incarnation = recovered.Incarnation.Recovered(1)
		misled := f.agent(1).Self()
		f.stop(1)
		var shown atomic.Pointer[Directory]
		shown.Store(f.agent(4).Directory())
		f.impersonate(1, func(r *http.Request) (any, error) {
			if r.URL.Path != "/v1/directory" {
				return nil, errNotFounded
			}
			return shown.Load(), nil
		})
		for _, forged := range []*Directory{later, recovered} {
			shown.Store(forged)
			err := f.agent(4).Client().hear(f.ctx, misled, question{}).err
			f.mustFail(err, nil, "lacks the retirement of host 2")
		}
	})
}
