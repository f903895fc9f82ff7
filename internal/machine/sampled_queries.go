package machine

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/backend"
)

// A prototype. A leader keeps its last few queries, and writes them into the log before each checksum. Every replica
// runs them there, and adds the answers to its results, which the comparison already covers.

const (
	queryPrefix                = "query "
	mostSampled, largestSample = 16, 4 << 10
)

type sample struct {
	mu      sync.Mutex
	queries [][]byte
}

func (s *sample) add(q []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(q) <= largestSample && !slices.ContainsFunc(s.queries, func(old []byte) bool { return bytes.Equal(old[len(queryPrefix):], q) }) {
		s.queries = append(s.queries[max(0, len(s.queries)+1-mostSampled):], append([]byte(queryPrefix), q...))
	}
}

// SampledQueries returns the data of the entries that have every replica run this one's last queries.
func (m *Machine) SampledQueries() [][]byte {
	m.sample.mu.Lock()
	defer m.sample.mu.Unlock()
	return slices.Clone(m.sample.queries)
}

func (m *Machine) runSampled(b *commandBatch, e *backend.Entry) error {
	q, ok := bytes.CutPrefix(e.Data, []byte(queryPrefix))
	if e.Kind != backend.EntryNoop || !ok || e.Index <= m.kept.Index {
		return nil
	}
	if err := m.flush(b); err != nil {
		return err
	}
	result, _, fault := query(context.Background(), m.sm, slices.Clone(q))
	m.results.add(e.Index, result)
	return fault
}
