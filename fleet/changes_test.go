package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func foundedDirectory(hosts, groups int) *Directory {
	dir := Cluster{Hosts: hostsIn(hosts, 5), Groups: groups}.draft().next()
	dir.Own.Founded = true
	for i := range dir.Groups {
		dir.Groups[i].Founded = true
	}
	return dir
}

func firstEdition(dir *Directory) *edition {
	return draftEdition(Cluster{}, nil, 1).followedBy(dir, 1)
}

// changesFor returns what an edition sends to a caller that has base, or nil if that is a whole copy.
func changesFor(e *edition, base *Directory) []byte {
	c := e.changesSince(base.revision())
	if c == nil {
		return nil
	}
	data, _ := json.Marshal(c) //nolint:errchkjson // plain values
	return data
}

func applyChanges(data []byte, base *Directory) (*Directory, error) {
	var c changes
	if err := json.Unmarshal(data, &c); err != nil {
		return nil, err
	}
	return c.applyTo(base)
}

// rotated returns the next version, in which a group has another preferred leader.
func rotated(dir *Directory, group int) *Directory {
	next := dir.next()
	next.Groups[group] = next.Groups[group].preferring(next.Groups[group].Hosts[1])
	return next
}

func TestChangesLeadFromEveryEarlierVersionToTheSendersCopy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		versions := []*Directory{Cluster{Hosts: hostsIn(5, 5), Groups: rapid.IntRange(1, 10).Draw(t, "groups")}.draft().next()}
		e := firstEdition(versions[0])
		for step := range rapid.IntRange(1, 30).Draw(t, "steps") {
			next, group := e.dir.next(), rapid.IntRange(0, len(e.dir.Groups)-1).Draw(t, "group")
			switch rapid.IntRange(0, 5).Draw(t, "change") {
			case 0:
				next.Groups[group].Founded = true
			case 1:
				next = rotated(e.dir, group)
			case 2:
				next.Hosts = slices.Insert(next.Hosts, 5, Host{ID: afloat.HostID(100 - step), Admin: "new"})
			case 3:
				if len(next.Hosts) > 5 {
					next.Retired = append(next.Retired, next.Hosts[5].ID)
					next.Hosts = slices.Delete(next.Hosts, 5, 6)
				}
			case 4:
				next.Groups = append(next.Groups, Placement{Group: afloat.GroupID(len(next.Groups) + 1), Hosts: next.Own.Hosts, Founded: true})
			case 5:
				next.Version--
				next.noteRecovery(1, afloat.Incarnation(step+1)<<40)
			}
			e, versions = e.followedBy(next, 1), append(versions, next)
		}
		for _, base := range versions {
			if got, err := applyChanges(changesFor(e, base), base); err != nil || !reflect.DeepEqual(got, e.dir) {
				t.Fatalf("from version %d the changes give %+v, %v; want %+v", base.Version, got, err, e.dir)
			}
		}
	})
}

func TestAChangeIsNoLargerInALargerFleet(t *testing.T) {
	size := func(hosts int) int {
		dir := foundedDirectory(hosts, hosts*20/3)
		return len(changesFor(firstEdition(dir).followedBy(rotated(dir, 0), 1), dir))
	}
	if small, large := size(10), size(1000); small == 0 || large != small {
		t.Errorf("one change takes %d bytes with 10 hosts, and %d with 1,000", small, large)
	}
}

// The digest and the index of changes name the fields of these types one by one.
func TestEveryFieldOfAHostAndAPlacementIsInTheDigestAndTheChanges(t *testing.T) {
	dir := foundedDirectory(5, 2)
	for _, entry := range []func(*Directory) reflect.Value{
		func(d *Directory) reflect.Value { return reflect.ValueOf(&d.Hosts[0]).Elem() },
		func(d *Directory) reflect.Value { return reflect.ValueOf(&d.Groups[0]).Elem() },
	} {
		for i := 1; i < entry(dir).NumField(); i++ { // the first field is the id
			next := dir.next()
			field := entry(next).Field(i)
			if field.Kind() == reflect.String {
				field.SetString("other")
			} else {
				field.SetZero()
			}
			got, err := applyChanges(changesFor(firstEdition(dir).followedBy(next, 1), dir), dir)
			sent := err == nil && reflect.DeepEqual(got, next)
			if next.Version--; !sent || next.tag() == dir.tag() {
				t.Errorf("a change to %s is not sent (%v), or leaves the tag as it is", entry(dir).Type().Field(i).Name, err)
			}
		}
	}
}

// standIn serves the admin API of a host on a real socket.
func standIn(t *testing.T, id afloat.HostID, serve http.HandlerFunc) Host {
	t.Helper()
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	return Host{ID: id, Admin: server.Listener.Addr().String()}
}

func serving(t *testing.T, e *edition) http.HandlerFunc {
	t.Helper()
	a := &Agent{ctx: t.Context()}
	a.edition.Store(e)
	return a.serveDirectory
}

func TestChangesThatDoNotFitAreFollowedByAWholeCopy(t *testing.T) {
	first := foundedDirectory(100, 600) // which is large enough to be compressed
	between := rotated(first, 0)
	last := rotated(between, 0)
	e := firstEdition(first).followedBy(last, 1) // so the sender has seen no change
	if _, err := applyChanges(changesFor(e, between), between); !errors.Is(err, errChangesMisfit) {
		t.Fatalf("changes that lack a group give %v", err)
	}
	c := newClient(Cluster{}, nil, ClientOptions{Timeout: time.Minute})
	if heard := c.hear(t.Context(), standIn(t, 1, serving(t, e)), question{base: between}); !reflect.DeepEqual(heard.dir, last) {
		t.Errorf("the caller has version %d, %v", heard.dir.revision().version, heard.err)
	}
}

func TestAHostCannotPassOffItsCopyAsThatOfOthers(t *testing.T) {
	dir := foundedDirectory(5, 2)
	forged := dir.next()
	forged.Retired = []afloat.HostID{9}
	honest, fetched := serving(t, firstEdition(dir)), make(chan struct{})
	hosts := []Host{
		standIn(t, 1, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get(preferHeader) == tagOnly {
				honest(w, r)
				return
			}
			close(fetched)
			reply(w, forged, nil)
		}),
		standIn(t, 2, func(w http.ResponseWriter, r *http.Request) { <-fetched; honest(w, r) }),
	}
	answers := newClient(Cluster{}, nil, ClientOptions{Timeout: time.Minute}).hearAll(t.Context(), hosts)
	if !answers[0].dismisses(9) || !reflect.DeepEqual(answers[1], answer{by: 2, dir: dir}) {
		t.Errorf("the liar is heard to say %+v, and the honest host %+v", answers[0], answers[1])
	}
}

func TestHostsAreSentChangesAndAnEmptyOneASingleCopy(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, seen := newWatched(t, 12, 8)
		clear(f.up("v1").options)
		f.stop(12)
		seen.whole.Store(0)
		p := f.known.Load().Groups[0]
		h, err := f.submit(f.ctx, command{Op: opPrefer, Groups: []afloat.GroupID{1}, Host: Host{ID: p.Hosts[1]}})
		f.must(err)
		for id := range afloat.HostID(11) {
			f.awaitVersion(id+1, h.Version)
		}
		// The directory's own hosts have that version from their replicas, and may still be sent it for their polls.
		for first := true; seen.copies.Swap(0) > 0 || first; first = false {
			time.Sleep(time.Second)
		}
		f.must(f.start(12, "v1"))
		if got := f.agent(12).Directory(); !reflect.DeepEqual(got, f.agent(1).Directory()) || seen.copies.Load() != 1 || seen.whole.Load() != 0 {
			t.Errorf("a host that was away was sent %d copies, and has %+v; the fleet was sent %d whole ones", seen.copies.Load(), got, seen.whole.Load())
		}

		answers := f.newClient(ClientOptions{}).hearAll(f.ctx, f.file.Hosts[:11])
		if seen.whole.Load() != 1 || slices.ContainsFunc(answers, func(a answer) bool { return a.dir.revision() != h.revision() }) {
			t.Errorf("a caller without a copy was sent %d, and heard %+v", seen.whole.Load(), answers)
		}
	})
}

func (f *testFleet) awaitVersion(id afloat.HostID, version uint64) {
	f.t.Helper()
	f.must(retry(f.ctx, forever, func() error {
		if has := f.agent(id).Directory().Version; has < version {
			return fmt.Errorf("host %d has version %d", id, has)
		}
		return nil
	}))
}

func TestOnlyRoutingHintsWaitToBeSaved(t *testing.T) {
	const self = 10
	saved := foundedDirectory(15, 3)
	own := slices.IndexFunc(saved.Groups, func(p Placement) bool { return p.Has(self) })
	hint := func() *Directory { return rotated(saved, (own+1)%3) }
	waits := func(dir *Directory, id afloat.HostID) bool {
		return firstEdition(saved).followedBy(dir, id).onlyHints(saved, id)
	}
	if !waits(hint(), self) || waits(hint(), saved.Own.Hosts[0]) {
		t.Error("the move of another host's group must wait, except on the directory's hosts")
	}
	for name, change := range map[string]func(*Directory){
		"a move of its own group": func(d *Directory) { d.Groups[own] = d.Groups[own].without(self) },
		"a retirement":            func(d *Directory) { d.Retired = append(d.Retired, 99) },
		"a recovery":              func(d *Directory) { d.noteRecovery(1, 1<<60) },
		"another history":         func(d *Directory) { d.Incarnation++ },
		"a new host":              func(d *Directory) { d.Hosts = append(d.Hosts, Host{ID: 99}) },
		"a move of the directory": func(d *Directory) { d.Own = d.Own.with(15) },
		"a commit":                func(d *Directory) { d.Commit = &Commit{} },
		"a new group":             func(d *Directory) { d.Added++ },
	} {
		next := hint()
		if change(next); waits(next, self) {
			t.Errorf("%s is not saved at once", name)
		}
	}
}

func TestRoutingHintsAreSavedInTheEnd(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 6, 1, 3, "v1")
		h, err := f.submit(f.ctx, command{Op: opPrefer, Groups: []afloat.GroupID{1}, Host: Host{ID: 2}})
		f.must(err)
		f.must(retry(f.ctx, hintDelay+time.Second, func() error {
			data, err := f.agent(6).Host().Storage().Note(cacheNote)
			f.must(err)
			dir, err := parseDirectory(data, f.file.Name)
			f.must(err)
			if saved := dir.revision(); saved != h.revision() {
				return fmt.Errorf("version %d is saved", saved.version)
			}
			return nil
		}))
	})
}

func TestABootstrapMakesFewVersionsHoweverManyHostsSendMarks(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 24, 24, 3, "v1")
		if version := f.known.Load().Version; version > 8 && !testenv.RealClock { // on a real clock, a slow machine spreads the marks out
			t.Errorf("24 hosts have made %d versions", version)
		}
		errs := make([]error, 2)
		fanOut(2, func(i int) { _, errs[i] = f.agent(1).proposeMarks(f.ctx, []afloat.GroupID{afloat.GroupID(24 + i)}) })
		if errs[0] != nil || !errors.Is(errs[1], ErrRefused) {
			t.Errorf("a good mark and one of an unknown group, sent together, give %v", errs)
		}
	})
}

// BenchmarkDirectory times the work that still grows with the fleet, since every host keeps the whole directory.
func BenchmarkDirectory(b *testing.B) {
	for _, hosts := range []int{50, 400, 1000, 10_000} {
		dir := foundedDirectory(hosts, hosts*20/3)
		e := firstEdition(dir)
		change, whole := changesFor(e.followedBy(rotated(dir, 0), 1), dir), e.encoded()
		run := func(name string, work func()) {
			b.Run(fmt.Sprint(name, "/hosts=", hosts), func(b *testing.B) {
				for b.Loop() {
					work()
				}
				b.ReportMetric(float64(len(whole)), "B/copy")
				b.ReportMetric(float64(len(e.compressed())), "B/compressed")
			})
		}
		run("follow", func() {
			next, err := applyChanges(change, dir)
			if err != nil || next.validate() != nil || !e.followedBy(next, 10).onlyHints(dir, 10) {
				b.Fatal(err)
			}
		})
		run("encode", func() { firstEdition(dir).encoded() })
		run("parse", func() { _, _ = parseDirectory(whole, dir.Cluster) })
		run("draft", func() { foundedDirectory(hosts, hosts*20/3) })
	}
}

func TestAHostWithoutADirectoryHasNothingToSave(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.must(f.start(1, "v1"))
		time.Sleep(hintDelay + time.Second)
		if _, err := f.agent(1).Host().Storage().Note(cacheNote); err == nil || !errors.Is(f.agent(1).Waiting(), errNoCluster) {
			t.Errorf("reading the cache gives %v, and the host waits because %v", err, f.agent(1).Waiting())
		}
	})
}
