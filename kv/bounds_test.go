package kv

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

func TestAnOpThatIsRefusedAtOnceIsNotAppliedAndKeepsNoPlace(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.dial(ClientOptions{MaxInFlight: 1})
	for _, op := range []Op{{}, MSet(nil), Set(keyOne, make([]byte, resp.MaxCommandBytes))} {
		s.fails(background(t.Context(), c, op), afloat.ErrInvalid)
	}
	for range 3 {
		call := background(t.Context(), c, Del(keyOne))
		a := s.next()
		s.fails(background(t.Context(), c, Del(keyOne)), afloat.ErrBusy)
		a.answer(":1\r\n")
		s.succeeds(call)
	}
}

// A host that has gone silent is owed every request that was moved away from it.
func TestALinkWhoseBacklogIsFullTakesNoMoreAndForgetsNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		op          Op
		maxInFlight int
	}{"requests": {Del(keyOne), 10}, "bytes": {Set(keyOne, make([]byte, MaxValueBytes)), 1000}} {
		s := &session{wake: make(chan struct{}, 1)}
		l := &link{client: &Client{options: ClientOptions{MaxInFlight: c.maxInFlight}}, session: s}
		taken := 0
		for taken < 50 && l.Send(&c.op, afloat.RequestID{}, waiterFunc(func(answer) {})) == nil {
			taken++
		}
		if taken < 20 || taken == 50 || s.waiting.count != taken || strings.Count(string(s.unsent), "TAG") != taken {
			t.Errorf("by %s: %d were taken, %d wait, and %d bytes are unsent", name, taken, s.waiting.count, len(s.unsent))
		}
	}
}

func TestOnlyTheStateMachinesOwnRefusalSettlesAWriteThatWasInDoubt(t *testing.T) {
	t.Parallel()
	for reply, want := range map[string]error{
		string(command.ReplyNotInteger): afloat.ErrInvalid, string(command.ReplyOverflow): afloat.ErrInvalid,
		string(replyDiskFull): afloat.ErrUnknown, "-ERR anything else\r\n": afloat.ErrUnknown, "-NOAUTH\r\n": afloat.ErrUnknown,
	} {
		s := newStage(t, ServerOptions{})
		call := background(t.Context(), s.dial(ClientOptions{}), IncrBy(keyOne, 1))
		s.next().fail(afloat.ErrUnknown)
		s.next().answer(reply)
		s.fails(call, want)
	}
}

func TestOnlyAWriteWhoseReplyGoesWithoutSayingSucceedsWithoutItsResult(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.dial(ClientOptions{})
	for i, op := range []Op{Set(keyOne, nil), MSet(map[string][]byte{keyOne: nil}), SetNX(keyOne, nil), CompareAndSwap(keyOne, nil, nil), Del(keyOne), IncrBy(keyOne, 1)} {
		call := background(t.Context(), c, op)
		s.next().fail(afloat.ErrResultLost)
		if o := receive(t, call); (i < 2) != (o.err == nil && o.OK) || (i >= 2) != errors.Is(o.err, afloat.ErrResultLost) {
			t.Errorf("op %d ended with %+v", i, o)
		}
	}
}

func TestAFullDiskRefusesAWriteForGoodAndSendsAReadElsewhere(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	call := background(t.Context(), s.dial(ClientOptions{}), Set(keyOne, nil))
	s.next().fail(afloat.ErrDiskFull)
	s.fails(call, afloat.ErrDiskFull)

	c := s.terminal(1).send("GET b")
	s.next().fail(afloat.ErrDiskFull)
	c.expect("-MOVED ")

	c = s.terminal(1).send("SET b 1", "DEL b", "DEL a")
	set, other := s.next(), s.next()
	set.fail(afloat.ErrDiskFull)
	other.answer(":1\r\n")
	c.expect("-DISKFULL ", "-ERR an earlier", ":1")

	// The delete is what makes room, so it runs once its caller knows of the refusal.
	c = s.terminal(1).send("SET b 1")
	s.next().fail(afloat.ErrDiskFull)
	c.expect("-DISKFULL ").send("DEL b")
	del := s.next()
	del.answer(":1\r\n")
	if c.expect(":1"); set.Frees || !del.Frees {
		t.Errorf("the write frees room: %v; the delete does: %v", set.Frees, del.Frees)
	}
}

// Its reply goes to the client as the state machine gave it, so a pooled request must bring nothing along from its last use.
func TestARequestIsNotColouredByTheOneBeforeIt(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(1)
	for range 20 {
		for _, step := range []struct {
			command, result, reply string
			id                     afloat.RequestID
			level                  uint16
		}{
			{"SETNX b 1", "+OK", ":1", afloat.RequestID{}, 0},
			{"ONCE 5 6 3 4 SET b 1", "+OK", "+OK", afloat.RequestID{Client: 5, Seq: 6, Done: 3, After: 4}, 0},
			{"MSET b 1", "+OK", "+OK", afloat.RequestID{}, LevelMSet},
			{"SETNX b 1", "$-1", ":0", afloat.RequestID{}, 0},
			{"GET b", "$-1", "$-1", afloat.RequestID{}, 0},
		} {
			c.send("TAG 1 " + step.command)
			a := s.next()
			if a.answer(step.result + "\r\n"); a.ID != step.id || max(a.Level, 1) != max(step.level, 1) {
				t.Fatalf("%s was submitted as %+v", step.command, a.Request)
			}
			c.expect("*4", ":1", ":7", ":1", step.reply)
		}
	}
}

func TestCommandsTellAnEmptyValueFromNoneAndTakeEffectWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	m := Kind(2).New(1).(*machine)
	for _, step := range []struct {
		op           byte
		args, result string
	}{
		{command.SetIfEq, "a,1,", "$-1"}, {command.Set, "a,", "+OK"}, {command.SetNX, "a,1", "$-1"}, {command.IncrBy, "a,1", "-ERR value"},
		{command.SetIfEq, "a,007,", "+OK"}, {command.IncrBy, "a,1", "-ERR value"}, {command.Del, "a,a,b", ":1"},
		{command.IncrBy, "n,+1", "-ERR value"}, {command.IncrBy, "n," + strings.Repeat("1", 30), "-ERR value"},
		{command.IncrBy, "n,9223372036854775806", ":9223372036854775806"}, {command.IncrBy, "n,1", ":9223372036854775807"}, {command.IncrBy, "n,1", "-ERR incr"},
		{command.IncrBy, "m,-9223372036854775807", ":-9223372036854775807"}, {command.IncrBy, "m,-1", ":-9223372036854775808"}, {command.IncrBy, "m,-1", "-ERR incr"},
		{command.MSet, "x,1,y", "-ERR the command"}, {command.Set, "x,1,y,2", "-ERR the command"}, {99, "x,1", "-ERR the command"}, {command.Del, "x,y", ":0"},
	} {
		entry := []byte{step.op}
		for arg := range strings.SplitSeq(step.args, ",") {
			entry = appendString(entry, []byte(arg))
		}
		if got := m.apply(afloat.Command{Data: entry, Level: 2}); !strings.HasPrefix(string(got), step.result) {
			t.Errorf("op %d of %q gave %q, want %q", step.op, step.args, got, step.result)
		}
	}
}

func TestASnapshotOfAnotherFormatIsRefused(t *testing.T) {
	t.Parallel()
	for _, data := range []string{"afloat kv 2\n\x00", snapshotMagic + "\x02\x01a\x01b\x00"} {
		if err := Kind(2).New(1).Restore(afloat.Point{}, strings.NewReader(data)); !errors.Is(err, errBadSnapshot) {
			t.Errorf("%q gave %v", data, err)
		}
	}
}

// full takes so many bytes, and then fails.
type full int

func (f *full) Write(p []byte) (int, error) {
	if *f -= full(len(p)); *f < 0 {
		return 0, afloat.ErrDiskFull
	}
	return len(p), nil
}

func TestASnapshotThatIsCutShortAnywhereFailsAndLeavesTheStateWhole(t *testing.T) {
	t.Parallel()
	m := Kind(2).New(1).(*machine)
	for i := range 100 {
		m.table.set(fmt.Append(nil, i), make([]byte, 1000))
	}
	whole := snapshotOf(t, m)
	for _, room := range []full{0, full(len(whole) / 2), full(len(whole) - 1)} {
		if err := m.Snapshot(afloat.Point{})(&room); !errors.Is(err, afloat.ErrDiskFull) || snapshotOf(t, m) != whole {
			t.Errorf("it gave %v", err)
		}
	}
}

func TestEveryRequestOnABrokenConnectionIsSentAgainAndTheHostIsTrustedOnceItAnswers(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.dial(ClientOptions{})
	var calls []<-chan outcome
	var lost []asked
	for range 3 {
		calls = append(calls, background(t.Context(), c, Del(keyOne)))
		lost = append(lost, s.next())
	}
	cut(s.servers[1])
	for range calls {
		s.next().answer(":1\r\n")
	}
	for i, call := range calls {
		s.succeeds(call)
		lost[i].fail(afloat.ErrUnknown)
	}
	eventually(t, "host 1 is used again", c.linkTo(s.topology.Hosts[1]).Usable)
}

// The client may by then have sent them again on another connection, which they must not overtake.
func TestCommandsThatWaitInThePipelineOfAClientThatWasDroppedAreNeverStarted(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.terminal(1).send("SET b 1", "SET b 2", "SET a 3")
		first, third := s.next(), s.next()
		cut(s.servers[1])
		time.Sleep(100 * time.Millisecond) // The reader finds the connection broken meanwhile.
		first.answer("+OK\r\n")
		third.answer("+OK\r\n")
		eventually(t, "the connection has ended", func() bool { return len(s.asked) > 0 || s.servers[1].Stats().Connections == 0 })
		if len(s.asked) > 0 {
			t.Fatalf("%q was started", s.next().Command)
		}
	})
}
