package scenario

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAPeekAfterAnIndexSeesThatWriteOnEveryHostOrFails(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, soundBuild)
		c.Restart(3, onProbation)
		var written afloat.Result
		for want := uint64(1); want <= 30; want++ {
			var err error
			if written, err = c.Host(afloat.HostID(1+want%3)).Group(1).NewSession().Do(t.Context(), afloat.Request{}); err != nil {
				t.Fatal(err)
			}
			got, err := c.Host(afloat.HostID(1+want/3%3)).Group(1).PeekAfter(t.Context(), written.Index, nil)
			if err != nil || binary.BigEndian.Uint64(got.Data) != want || got.Index < written.Index {
				t.Fatalf("after write %d at index %d, the peek gave %+v, %v", want, written.Index, got, err)
			}
		}
		if got, err := c.Host(2).Group(1).PeekAfter(t.Context(), written.Index+1000, nil); !errors.Is(err, afloat.ErrUnavailable) {
			t.Fatalf("a peek beyond the log gave %+v, %v", got, err)
		}
	})
}

func TestAPeeksIndexCoversWhatTheMachinesFilesHeldAtItsStart(t *testing.T) {
	t.Parallel()
	for _, concurrent := range []bool{false, true} {
		testenv.Run(t, func(t *testing.T) {
			c := startOwnDisks(t)
			write(t, c.Leader(1), 4)
			written, err := c.Leader(1).NewSession().Do(t.Context(), afloat.Request{})
			check(t, err)
			wantCount(t, c.Host(3).Group(1), 8)
			for _, id := range c.IDs() {
				c.Kill(id)
			}
			c.disks[3].save(8, c.disks[3].latest)
			kind := c.disks[3].kind()
			kind.ConcurrentQueries = concurrent
			c.build.Configure = func(config *afloat.Config) { config.Kinds = []afloat.Kind{kind} }
			check(t, c.Start(3, c.build))
			if got, err := c.Host(3).Group(1).Peek(t.Context(), nil); err != nil || binary.BigEndian.Uint64(got.Data) != 8 || got.Index < written.Index {
				t.Fatalf("after the write at index %d, a peek gave %+v, %v", written.Index, got, err)
			}
		})
	}
}
