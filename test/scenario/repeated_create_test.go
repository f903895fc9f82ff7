package scenario

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestACallThatIsRepeatedWhileTheFirstStateIsBeingWrittenSucceedsOnlyWithItsOwn(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		began := make(chan struct{}, 9)
		go c.Host(1).CreateGroup(t.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), Snapshot: func(w io.Writer) error {
			began <- struct{}{}
			time.Sleep(time.Second) // it is large
			return firstCount(7)(w)
		}})
		<-began
		_, err := c.Host(1).CreateGroup(c.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), Snapshot: firstCount(1000)})
		if !errors.Is(err, afloat.ErrExists) {
			check(t, err)
			wantCount(t, c.Host(1).Group(1), 1000)
		}
	})
}
