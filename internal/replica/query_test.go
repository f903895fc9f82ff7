package replica

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/runs"
)

// paused is a host whose state machine's jobs wait until the test runs them.
type paused struct {
	*distant
	jobs []Job
}

func (p *paused) Apply(jobs []Job) { p.jobs = append(p.jobs, jobs...) }

// concurrent returns a group whose leader runs queries beside its other jobs.
func concurrent(t *testing.T) (*trio, map[int]*folder) {
	c, folders := onDisk(t, false)
	c.hosts[0].shard.config.Kinds[0].ConcurrentQueries = true
	c.finish(t, c.create(1, 2, 3)).want(t, nil)
	c.settle()
	return c, folders
}

// overlap has a query return while an Apply, which has had its effect, is still to be taken back.
func overlap(t *testing.T, failure error) (c *trio, read *answer, apply Job) {
	c, folders := concurrent(t)
	env := &paused{distant: c.hosts[0]}
	env.shard.env = env
	read = c.readThrough(1)
	c.writeThrough(1, "a")
	env.shard.env = env.distant
	query, apply := env.jobs[0], env.jobs[1]
	if failure != nil {
		folders[1].failing, folders[1].failure = "Apply", failure
	}
	apply.Run()
	query.Run()
	query.Finish()
	if c.settle(); read.given {
		t.Fatalf("the read has ended with %+v", read)
	}
	return c, read, apply
}

func TestAQueryIsAnsweredOnceTheApplyBesideItHasSucceeded(t *testing.T) {
	_, read, apply := overlap(t, nil)
	if apply.Finish(); read.err != nil || string(read.result.Data) != "a" {
		t.Fatalf("the read has ended with %+v", read)
	}
}

func TestTheIndexOfAQueryCoversTheApplyBesideIt(t *testing.T) {
	c, read, apply := overlap(t, nil)
	apply.Finish()
	later := c.readThrough(1)
	if c.settle(); later.result.Index == 0 || read.result.Index != later.result.Index {
		t.Fatalf("two reads of one state have the indexes %d and %d", read.result.Index, later.result.Index)
	}
}

func TestAQueryBesideAnApplyThatFailsIsNotAnsweredFromWhatThatLeft(t *testing.T) {
	_, read, apply := overlap(t, io.ErrShortWrite)
	if apply.Finish(); !errors.Is(read.err, ErrStopped) {
		t.Fatalf("the read has ended with %+v", read)
	}
}

func TestAQueryBesideAnApplyThatHangsTimesOut(t *testing.T) {
	c, read, _ := overlap(t, nil)
	c.hosts[0].shard.config.RequestTimeout = time.Second
	if c.pass(1500 * time.Millisecond); !errors.Is(read.err, ErrUnavailable) {
		t.Fatalf("the read has ended with %+v", read)
	}
}

func TestAQueryThatWaitsForAnApplyKeepsItsPlaceAndOneThatNeedNotGivesItUp(t *testing.T) {
	c, _, apply := overlap(t, nil)
	c.hosts[0].shard.host.Limits.Queries = 1
	next := c.read(1, Read{Stale: true})
	if held := len(c.replica(1).overlapped); held != 1 {
		t.Fatalf("%d answers are held", held)
	}
	apply.Finish()
	if last := c.readThrough(1); !next.given || !last.given {
		t.Fatalf("the next reads have ended with %+v and %+v", next, last)
	}
}

func TestAReadIsNotAnsweredIfTheDiskTurnsOutToBeOldWhileItsJobWaits(t *testing.T) {
	c := newTrio(t)
	c.crash(t, 2) // a replica that has been proven anew is spared
	c.pass(time.Second)
	env := &paused{distant: c.hosts[1]}
	env.shard.env = env
	read := c.readThrough(2)
	if c.pass(200 * time.Millisecond); read.given || len(env.jobs) != 1 {
		t.Fatalf("the read has %+v, with %d jobs", read, len(env.jobs))
	}
	env.shard.MakeStale([]runs.Point{{Store: env.shard.store.ID(), Run: 99, Generation: 99}}, func() {})
	env.jobs[0].Run()
	if env.jobs[0].Finish(); !errors.Is(read.err, errOldDisk) {
		t.Fatalf("the read has ended with %+v", read)
	}
}

// Only that call lets a machine end the transaction that its capture holds, which Close would wait for.
func TestACaptureIsWrittenOnceThoughTheHostClosesBeforeItsJobIsFinished(t *testing.T) {
	c, folders := foundedOnDisk(t, false)
	env := &paused{distant: c.hosts[0]}
	env.shard.env = env
	c.start(1, TakeSnapshot())
	c.await(t, "the capture has a job", func() bool { return len(env.jobs) > 0 })
	env.jobs[0].Run()
	folders[1].failing = "Snapshot" // the write clears it
	env.shard.Stop()
	if env.shard.Close(func(closing func()) { closing() }); folders[1].failing != "" || folders[1].open {
		t.Fatalf("the machine is left as %+v", folders[1])
	}
}
