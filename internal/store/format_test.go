package store

import (
	"encoding/hex"
	"errors"
	"reflect"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

var (
	sampleRecord = &record{
		cluster: "pay", host: 3, release: "v2", id: 8, clusterID: 9, accepted: true,
		generation: 7, sequence: 300, boot: 11, priorBoot: 10, leftMarks: []mark{{boot: 3, sequence: 2, generation: 1}},
		authority: place{backend: "pebble", instance: 5, parent: "/mnt", created: true},
		mirror:    place{backend: "flat", instance: 4, created: true},
		dropping:  []place{{backend: "bolt", instance: 6}},
		kept:      []kept{{place{backend: "bolt", instance: 2, created: true}, backend.Unproven, 9, 3}},
		pending:   true, wayBack: true, mismatch: "x", checksum: "c", protocolFloor: 2, appFloors: map[string]uint16{"kv": 2, "dir": 1},
	}
	sampleMark = mark{boot: 11, sequence: 300, generation: 7, mirrored: 9}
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
	if got := hex.EncodeToString(sampleRecord.encode()); got != goldenRecord {
		t.Errorf("the record is %s", got)
	}
	if got := hex.EncodeToString(sampleMark.append(nil)); got != goldenMark {
		t.Errorf("the mark is %s", got)
	}
	if got, err := decodeRecord(sampleRecord.encode()); err != nil || !reflect.DeepEqual(got, sampleRecord) {
		t.Errorf("read back %+v, %v", got, err)
	}
	if got, _ := decodeMark(sampleMark.append(nil)); got != sampleMark {
		t.Errorf("read back %+v", got)
	}
}

func TestAnyChangedOrMissingByteOfTheRecordIsDamage(t *testing.T) {
	for i := range sampleRecord.encode() {
		b := sampleRecord.encode()
		_, short := decodeRecord(b[:i])
		b[i] ^= 1
		if _, changed := decodeRecord(b); !errors.Is(short, backend.ErrDamaged) || !errors.Is(changed, backend.ErrDamaged) {
			t.Fatalf("byte %d: %v, %v", i, short, changed)
		}
	}
}

func TestARecordInALaterFormatIsTooNewRatherThanDamaged(t *testing.T) {
	if _, err := decodeRecord(seal([]byte("AFLOATS2 anything"))); !errors.Is(err, ErrFloor) {
		t.Fatal(err)
	}
}

// The fuzz targets seal their input, or the checksum would turn nearly all of it away.
func FuzzRecord(f *testing.F) {
	b := sampleRecord.encode()
	f.Add(b[:len(b)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = decodeRecord(body)
		r, err := decodeRecord(seal(body[:len(body):len(body)]))
		if err != nil {
			return
		}
		if again, err := decodeRecord(r.encode()); err != nil || !reflect.DeepEqual(again, r) {
			t.Fatalf("%+v became %+v, %v", r, again, err)
		}
	})
}

func FuzzMark(f *testing.F) {
	f.Add(sampleMark.append(nil)[:40])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = decodeMark(body)
		b := seal(body[:len(body):len(body)])
		if m, ok := decodeMark(b); ok && string(m.append(nil)) != string(b) {
			t.Fatalf("%x became %+v", b, m)
		}
	})
}
