package store

import (
	"encoding/hex"
	"errors"
	"reflect"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/freshness"
	"github.com/afloat-raft/afloat/internal/store/record"
)

var (
	sampleRecord = &record.Record{
		Cluster: "pay", Host: 3, Release: "v2", ID: 8, ClusterID: 9, Accepted: true,
		Generation: 7, Sequence: 300, Boot: 11, PriorBoot: 10, LeftMarks: []record.Mark{{Boot: 3, Sequence: 2, Generation: 1}},
		Authority: record.Place{Backend: "pebble", Instance: 5, Parent: "/mnt", Created: true},
		Mirror:    record.Place{Backend: "flat", Instance: 4, Created: true},
		Dropping:  []record.Place{{Backend: "bolt", Instance: 6}},
		Kept:      []record.Kept{{Place: record.Place{Backend: "bolt", Instance: 2, Created: true}, Limit: backend.Unproven, Sequence: 9, Boot: 3}},
		Pending:   true, WayBack: true, Mismatch: "x", Checksum: "c", ProtocolFloor: 2, AppFloors: map[string]uint16{"kv": 2, "dir": 1},
	}
	sampleMark = record.Mark{Boot: 11, Sequence: 300, Generation: 7, Mirrored: 9}
)

const (
	goldenRecord = "41464c4f41545331" + "03706179" + "03" + "027632" + "0809" + // magic, cluster, host, release, ids
		"07ac020b0a" + "01030201" + // counters, boots, left marks
		"06706562626c6505042f6d6e7401" + "04666c6174040001" + "0104626f6c74060000" + // authority, mirror, dropping
		"01" + "04626f6c74020001" + "010903" + // kept
		"01000100000001" + "00" + "0163" + "0178" + "02" + "020364697201026b7602" + "d56ac691" // flags, evicted, checksum, mismatch, floors, CRC
	goldenMark = "41464c4f41544d31" + "000000000000000b" + "000000000000012c" + "0000000000000007" + "0000000000000009" + "9637c9d2"
)

func TestTheRecordAndTheMarkKeepTheirBytes(t *testing.T) {
	if got := hex.EncodeToString(sampleRecord.Encode()); got != goldenRecord {
		t.Errorf("the record is %s", got)
	}
	if got := hex.EncodeToString(freshness.AppendMark(nil, sampleMark)); got != goldenMark {
		t.Errorf("the mark is %s", got)
	}
	if got, err := record.Decode(sampleRecord.Encode()); err != nil || !reflect.DeepEqual(got, sampleRecord) {
		t.Errorf("read back %+v, %v", got, err)
	}
	if got, _ := freshness.DecodeMark(freshness.AppendMark(nil, sampleMark)); got != sampleMark {
		t.Errorf("read back %+v", got)
	}
}

func TestAnyChangedOrMissingByteOfTheRecordIsDamage(t *testing.T) {
	for i := range sampleRecord.Encode() {
		b := sampleRecord.Encode()
		_, short := record.Decode(b[:i])
		b[i] ^= 1
		if _, changed := record.Decode(b); !errors.Is(short, backend.ErrDamaged) || !errors.Is(changed, backend.ErrDamaged) {
			t.Fatalf("byte %d: %v, %v", i, short, changed)
		}
	}
}

func TestARecordInALaterFormatIsTooNewRatherThanDamaged(t *testing.T) {
	if _, err := record.Decode(record.Seal([]byte("AFLOATS2 anything"))); !errors.Is(err, ErrFloor) {
		t.Fatal(err)
	}
}

// The fuzz targets seal their input, or the checksum would turn nearly all of it away.
func FuzzRecord(f *testing.F) {
	b := sampleRecord.Encode()
	f.Add(b[:len(b)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = record.Decode(body)
		r, err := record.Decode(record.Seal(body[:len(body):len(body)]))
		if err != nil {
			return
		}
		if again, err := record.Decode(r.Encode()); err != nil || !reflect.DeepEqual(again, r) {
			t.Fatalf("%+v became %+v, %v", r, again, err)
		}
	})
}

func FuzzMark(f *testing.F) {
	f.Add(freshness.AppendMark(nil, sampleMark)[:40])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = freshness.DecodeMark(body)
		b := record.Seal(body[:len(body):len(body)])
		if m, ok := freshness.DecodeMark(b); ok && string(freshness.AppendMark(nil, m)) != string(b) {
			t.Fatalf("%x became %+v", b, m)
		}
	})
}
