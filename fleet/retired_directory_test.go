//go:build known_failures

package fleet

import (
	"crypto/tls"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
)

// A retired host is refused when it calls, but it is believed when it is called. Its address stays in the cluster file,
// and in the --join of the hosts that joined through it. Whoever has that machine answers with a directory of a higher
// version, which the asking host adopts, caches and hands on. It can move slots to other groups, or retire every host.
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
			l, err := tls.Listen("tcp", retired.Admin, credential.OpenServerConfig())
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
	}
}
