package scenario

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// transcript keeps a copy of every command. It is deterministic, and keeps none of the bytes that it is given.
type transcript struct {
	text []byte
	// decodes has it turn each command into upper case where that lies, as one decrypts with aead.Open(data[:0], ...).
	decodes bool
}

func (m *transcript) Apply(batch []*afloat.Command) error {
	for _, c := range batch {
		for i := 0; m.decodes && i < len(c.Data); i++ {
			c.Data[i] ^= 'a' ^ 'A'
		}
		m.text, c.Result = append(m.text, c.Data...), c.Data
	}
	return nil
}

func (m *transcript) Query(context.Context, []byte) ([]byte, error) {
	return append([]byte(nil), m.text...), nil
}

func (m *transcript) Snapshot(afloat.Point) func(io.Writer) error {
	text := string(m.text)
	return func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	}
}

func (m *transcript) Restore(_ afloat.Point, r io.Reader) (err error) {
	m.text, err = io.ReadAll(r)
	return err
}

// lateSyncs is a disk whose syncs wait while a test holds its lock.
type lateSyncs struct {
	disk.FS
	hold *testenv.RWMutex
}

type lateSyncFile struct {
	disk.File
	hold *testenv.RWMutex
}

func (d lateSyncs) Create(path string) (disk.File, error) { return d.wrap(d.FS.Create(path)) }
func (d lateSyncs) Edit(path string) (disk.File, error)   { return d.wrap(d.FS.Edit(path)) }

func (d lateSyncs) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return lateSyncFile{f, d.hold}, nil
}

func (f lateSyncFile) Sync() error {
	f.hold.RLock()
	defer f.hold.RUnlock()
	return f.File.Sync()
}

// A command may be applied before it is on this host's disk. No rule forbids
// Apply to change its bytes, or to return them as the result, which the proposer then holds.
func TestWhatBecomesOfACommandsBytesInApplyDoesNotChangeTheLog(t *testing.T) {
	t.Parallel()
	for name, decodes := range map[string]bool{"Apply decodes in place": true, "the proposer reuses an echoed result": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				var hold testenv.RWMutex
				build := afloattest.Build{
					Kinds: []afloat.Kind{{Name: "transcript", New: func(afloat.GroupID) afloat.StateMachine { return &transcript{decodes: decodes} }}},
					Configure: func(c *afloat.Config) {
						if c.ElectionTimeout = 4 * time.Second; c.ID == 1 {
							c.FS = lateSyncs{disk.OS(), &hold}
						}
					},
				}
				c := startCluster(t, 3, build)
				c.Create(1, "transcript")
				hold.Lock() // host 1's disk is a moment behind the others
				for _, word := range []string{"one", "two", "six"} {
					result, err := c.Host(1).Group(1).Propose(c.Context(), []byte(word))
					if err != nil {
						t.Error(err)
					}
					if !decodes {
						copy(result, "???")
					}
				}
				hold.Unlock()
				want, err := c.Host(2).Group(1).Read(c.Context(), nil)
				check(t, err)
				c.Restart(1, build)
				got, err := c.Host(1).Group(1).Read(c.Context(), nil)
				if check(t, err); string(got) != string(want) {
					t.Errorf("after a restart host 1 answers %q, and host 2 answers %q", got, want)
				}
			})
		})
	}
}

// register holds the last command. It hands out its state itself, overwrites that in place, and scribbles on its queries.
type register struct{ transcript }

func (m *register) Apply(batch []*afloat.Command) error {
	for _, c := range batch {
		m.text = append(m.text[:0], c.Data...)
		c.Result = m.text
	}
	return nil
}

func (m *register) Query(_ context.Context, query []byte) ([]byte, error) {
	clear(query)
	return m.text, nil
}

func TestAStateMachineAndItsCallersShareNoBytes(t *testing.T) {
	t.Parallel()
	for name, concurrent := range map[string]bool{"queries in turn": false, "concurrent queries": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c := startCluster(t, 3, afloattest.Build{Kinds: []afloat.Kind{{
					Name: "register", ConcurrentQueries: concurrent, New: func(afloat.GroupID) afloat.StateMachine { return new(register) },
				}}})
				c.Create(1, "register")
				for _, id := range c.IDs() { // a leader, and followers that forward
					g := c.Host(id).Group(1)
					want := func(what string, got []byte, text string) {
						t.Helper()
						if string(got) != text {
							t.Errorf("on host %d, %s is %q, and not %q", id, what, got, text)
						}
					}
					read := func() []byte {
						t.Helper()
						state, err := g.Read(c.Context(), nil)
						check(t, err)
						return state
					}
					session := g.NewSession()
					first, err := session.Prepare(c.Context(), afloat.Request{Command: []byte("one")})
					check(t, err)
					one, err := session.Do(c.Context(), first)
					check(t, err)
					early := read()
					two, err := g.Propose(c.Context(), []byte("two"))
					check(t, err)
					clear(two)
					clear(read())
					want("the state, after its callers have reused their answers", read(), "two")
					want("an earlier write's answer", one.Data, "one")
					want("an earlier read's answer", early, "one")
					clear(one.Data)
					retried, err := session.Do(c.Context(), first)
					check(t, err)
					want("the answer to a retry", retried.Data, "one")

					query, answered := []byte("query"), make(chan error, 1)
					g.SubmitRead(query, func(_ afloat.Result, err error) { answered <- err })
					check(t, <-answered)
					want("the caller's query", query, "query")
				}
			})
		})
	}
}
