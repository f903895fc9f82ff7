package v2

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
	"github.com/afloat-raft/afloat/internal/wire/wiretest"
)

// connection checks every message that it passes, and returns the bytes that they took.
func connection(t *testing.T) func([]raft.Message) int {
	e, d := new(encoder), new(decoder)
	return func(msgs []raft.Message) int { return wiretest.Pass(t, e, d, msgs) }
}

func TestAnIdleRoundCostsTheSameForAnyNumberOfGroups(t *testing.T) {
	for _, groups := range []int{1, 100, 4000} {
		pass, round := connection(t), wiretest.Heartbeats(groups)
		pass(round)
		if size := pass(round); size > 12 {
			t.Errorf("%d groups took %d bytes", groups, size)
		}
	}
}

func TestRoundsThatAreSplitAndInterleavedCostByThePiece(t *testing.T) {
	all, random, pass := wiretest.Heartbeats(4000), rand.New(rand.NewPCG(1, 1)), connection(t)
	for i := range all[:2000] {
		all[i].Type, all[i].Group = raft.MsgHeartbeatReply, all[2000+i].Group
	}
	pass(all)
	const rounds = 20
	pieces, size := 0, 0
	for range rounds {
		for shards := slices.Collect(slices.Chunk(all, 1000)); len(shards) > 0; pieces++ {
			i := random.IntN(len(shards))
			n := min(1+random.IntN(1000), len(shards[i]))
			size += pass(shards[i][:n])
			shards[i] = shards[i][n:]
			shards = slices.DeleteFunc(shards, func(s []raft.Message) bool { return len(s) == 0 })
		}
	}
	if size > 24*pieces {
		t.Errorf("%d pieces took %d bytes", pieces, size)
	}
	t.Logf("%d bytes a round, in %d pieces", size/rounds, pieces/rounds)
}

func TestAGroupThatJoinsOrLeavesDisturbsOneRoundOnly(t *testing.T) {
	pass, round := connection(t), wiretest.Heartbeats(1000)
	pass(round)
	round = slices.Insert(slices.Delete(round, 700, 701), 300, raft.Message{Type: raft.MsgHeartbeat, Group: 99999})
	if disturbed, settled := pass(round), pass(round); disturbed > 60 || settled > 12 {
		t.Errorf("the rounds took %d and %d bytes", disturbed, settled)
	}
}

func TestTheHeartbeatTableIsBoundedAndStaysRightWhenItStartsAfresh(t *testing.T) {
	e, d, round := new(encoder), new(decoder), wiretest.Heartbeats(maxSlots+100)
	for _, msgs := range [][]raft.Message{round, round[:200], round[maxSlots-100:]} {
		wiretest.Pass(t, e, d, msgs)
		if n := max(len(e.slotOf), len(e.beats.slots), len(d.beats.slots)); n > maxSlots {
			t.Fatalf("%d slots", n)
		}
	}
}

func TestChunksAreCompressedOnlyWhereThatPays(t *testing.T) {
	pass := connection(t)
	if size := pass(append(wiretest.Samples(), wiretest.Chunk(true)...)); size > backend.ChunkBytes/2 {
		t.Errorf("text took %d bytes", size)
	}
	if size := pass(wiretest.Chunk(false)); size > backend.ChunkBytes+64 {
		t.Errorf("random bytes took %d", size)
	}
}

// A compressor may improve, so only the reading of this record is frozen: "ab", and then
// a copy of 10 bytes from 2 back.
var packedRecord = []byte{byte(raft.MsgChunk), 0x00, 0x80, 6, 0, 0, 0, 12, 0x04, 'a', 'b', 0x19, 2}

func TestTheBytesOfACompressedChunkAreFrozen(t *testing.T) {
	msgs, err := wire.DecodeAll(new(decoder), nil, wiretest.Frame(append(slices.Clone(packedRecord), endBare)))
	if err != nil || len(msgs) != 1 || string(msgs[0].Data) != "abababababab" {
		t.Fatalf("got %+v, %v", msgs, err)
	}
}

func TestAFewBytesCannotUnpackToMuch(t *testing.T) {
	slot := []byte{opNew, byte(raft.MsgHeartbeat), 0, 0}
	for name, body := range map[string][]byte{
		"endless repeats":     append(field.AppendUint(slices.Concat(slot, []byte{opRepeat}), maxFrameMessages), endBare),
		"repeat of nothing":   {opRepeat, 1, endBare},
		"jump past the table": slices.Concat(slot, []byte{opJump, 1, endBare}),
		"two packed chunks":   slices.Concat(packedRecord, packedRecord, []byte{endBare}),
		"a huge packed chunk": {byte(raft.MsgChunk), 0x00, 0x80, 5, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x07, endBare},
		"entries not there":   {0, 0, 0, 0, 0, 0, 1, 0, endWithPayload},
		"payload not there":   {0, 0, 1, 0, 0, 0, 0, 0, endWithPayload},
	} {
		if _, _, err := new(decoder).Decode(nil, wiretest.Frame(body)); !errors.Is(err, wire.ErrDamaged) {
			t.Errorf("%s: got %v", name, err)
		}
	}

	zeros := raft.Message{Type: raft.MsgChunk, Data: make([]byte, backend.ChunkBytes)}
	if msgs, _, err := new(decoder).Decode(nil, new(encoder).Encode(nil, []raft.Message{zeros, zeros})); err != nil || len(msgs) != 1 {
		t.Errorf("one call unpacked %d chunks: %v", len(msgs), err)
	}
	repeats := wiretest.Frame(append(field.AppendUint([]byte{opRepeat}, maxFrameMessages), endBare))
	stream := append(wiretest.Frame(append(slot, endBare)), bytes.Repeat(repeats, 100)...)
	if msgs, _, err := new(decoder).Decode(nil, stream); err != nil || len(msgs) >= 2*maxFrameMessages {
		t.Errorf("one call unpacked %d messages: %v", len(msgs), err)
	}
}
