package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/runs"
)

var sampleHello = Hello{
	Cluster: "pay", From: 300, To: 2, Lane: 1, Release: "v2", Advertise: "h:1",
	Dialects: []uint16{1, 2}, Protocol: 2, AppLevels: map[string]uint16{"kv": 3, "dir": 1}, Refusal: "no",
	ClusterID: 9, Founding: true, Boot: 5,
}

func TestHandshakeAndKeepaliveBytesAreFrozen(t *testing.T) {
	const want = "41464c4f41540d0a" + "aed0741c" + "23000000" + // magic, checksum, length
		"03706179" + "ac02" + "02" + "01" + "027632" + "03683a31" + // cluster, from, to, lane, release, address
		"020102" + "02" + "02" + "0364697201" + "026b7603" + "026e6f" + // dialects, protocol, levels, refusal
		"09" + "01" + "05" // cluster id, flags, boot
	if got := hex.EncodeToString(AppendHello(nil, &sampleHello)); got != want {
		t.Errorf("handshake:\n got %s\nwant %s", got, want)
	}
	if got := AppendHello(nil, &Hello{Idle: true}); got[len(got)-2] != 2 {
		t.Errorf("the handshake of an idle host: got %x", got)
	}
	if got := hex.EncodeToString(AppendKeepalive(nil)); got != "c74b674800000000" {
		t.Errorf("keepalive: got %s", got)
	}
}

func TestTheLineageAndItsEchoesFollowAllThatEarlierBuildsRead(t *testing.T) {
	h := sampleHello
	h.Lineage, h.Echoes = 7, []Echo{{Lineage: 6, Read: 300}}
	b := AppendHello(nil, &h)
	const tail = "09" + "11" + "05" + "07" + "01" + "06" + "ac02" // cluster id, flags, boot, lineage, and one echo
	if got, err := ReadHello(bytes.NewReader(b)); err != nil || !reflect.DeepEqual(*got, h) || !strings.HasSuffix(hex.EncodeToString(b), tail) {
		t.Fatalf("%x came back as %+v, %v", b, got, err)
	}
}

func TestTheFlagsOfAQuestionAndOfAStoreThatIsNotAcceptedAreFrozen(t *testing.T) {
	for flags, h := range map[string]Hello{"8001": {Unaccepted: true}, "8002": {OnlyAsks: true}} {
		b := AppendHello(nil, &h)
		if got, err := ReadHello(bytes.NewReader(b)); err != nil || !reflect.DeepEqual(*got, h) || !strings.HasSuffix(hex.EncodeToString(b), flags+"00") {
			t.Errorf("%x came back as %+v, %v", b, got, err)
		}
	}
}

func TestTheNumbersOfFramesThatAnEarlierBuildSendsAreNotTakenForALineage(t *testing.T) {
	b := AppendHello(nil, &sampleHello)
	b[len(b)-2] |= 8
	b = append(b, 7, 1, 6, 1, 0xac, 2) // frames, and one process that was heard
	SealFrame(b[len(magic):])
	if got, err := ReadHello(bytes.NewReader(b)); err != nil || !reflect.DeepEqual(*got, sampleHello) {
		t.Fatalf("%x came back as %+v, %v", b, got, err)
	}
}

func TestAnEchoIsFrozenAndIsFoundAmongOtherFrames(t *testing.T) {
	if got := hex.EncodeToString(AppendEcho(nil, 300)[4:]); got != "09000000"+"2c01000000000000"+"ec" {
		t.Errorf("echo: got %s", got)
	}
	if got := LastEcho(AppendKeepalive(AppendEcho(AppendKeepalive(AppendEcho(nil, 5)), 300))); got != 300 {
		t.Errorf("the last echo is %d", got)
	}
}

func TestNotesAndPointsAreFrozen(t *testing.T) {
	h, point := sampleHello, runs.Point{Store: 1, Run: 2, Generation: 3, Sequence: 300}
	h.Lineage, h.KeepsNotes, h.Notes = 7, true, []runs.Point{point}
	b := AppendHello(nil, &h)
	const tail = "09" + "31" + "05" + "07" + "00" + "01" + "010203ac02" // cluster id, flags, boot, lineage, no echo, and one note
	if got, err := ReadHello(bytes.NewReader(b)); err != nil || !reflect.DeepEqual(*got, h) || !strings.HasSuffix(hex.EncodeToString(b), tail) {
		t.Errorf("%x came back as %+v, %v", b, got, err)
	}
	frame := AppendPoint(nil, point)
	if got := hex.EncodeToString(frame[4:]); got != "21000000"+"0100000000000000"+"0200000000000000"+"0300000000000000"+"2c01000000000000"+"ed" {
		t.Errorf("point: got %s", got)
	}
	if got, _ := LastPoint(AppendEcho(frame, 5)); got != point {
		t.Errorf("the last point is %v", got)
	}
}

func TestTheElectionTimeoutFollowsTheNotes(t *testing.T) {
	h := sampleHello
	h.KeepsNotes, h.ElectionTimeout = true, 1_000_000
	b := AppendHello(nil, &h)
	const tail = "09" + "61" + "05" + "00" + "c0843d" // cluster id, flags, boot, no note, and the nanoseconds
	if got, err := ReadHello(bytes.NewReader(b)); err != nil || got.ElectionTimeout != h.ElectionTimeout || !strings.HasSuffix(hex.EncodeToString(b), tail) {
		t.Errorf("%x came back as %+v, %v", b, got, err)
	}
}

func TestHandshakeSkipsALaterReleasesFieldsAndReadsNoFurther(t *testing.T) {
	b := append(AppendHello(nil, &sampleHello), "a field from the future"...)
	SealFrame(b[len(magic):])
	r := bytes.NewReader(append(b, "next"...))
	got, err := ReadHello(r)
	if err != nil || !reflect.DeepEqual(*got, sampleHello) || r.Len() != len("next") {
		t.Fatalf("got %+v, %v, with %d bytes left", got, err, r.Len())
	}
}

func TestABadHandshakeGetsAClearError(t *testing.T) {
	good := string(AppendHello(nil, &sampleHello))
	for input, want := range map[string]error{
		"GET / HTTP/1.1\r\nHost: x\r\n":      ErrNotAfloat,
		magic + "0000\xff\xff\xff\xff":       ErrDamaged,
		good[:len(good)-1] + "!":             ErrDamaged,
		good[:len(good)-1]:                   io.ErrUnexpectedEOF,
		magic + string(AppendKeepalive(nil)): ErrDamaged,
	} {
		if _, err := ReadHello(strings.NewReader(input)); !errors.Is(err, want) {
			t.Errorf("%q: got %v, want %v", input, err, want)
		}
	}
}

func TestAPeerReadsWhatItAnnouncedAndTheFirstLevel(t *testing.T) {
	for _, c := range []struct {
		kind          string
		protocol, app uint16
		want          bool
	}{
		{"", 0, 0, true}, {"kv", 2, 3, true}, {"kv", 3, 1, false}, {"kv", 1, 4, false},
		{"dir", 1, 2, false}, {"unknown", 2, 1, true}, {"unknown", 1, 2, false},
	} {
		if got := sampleHello.Reads(c.kind, backend.Level{Protocol: c.protocol, App: c.app}); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func FuzzReadHello(f *testing.F) {
	f.Add(AppendHello(nil, &sampleHello)[len(magic)+FrameHeaderBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = ReadHello(bytes.NewReader(append([]byte(magic), body...)))
		sealed := append(BeginFrame([]byte(magic)), body...)
		SealFrame(sealed[len(magic):])
		h, err := ReadHello(bytes.NewReader(sealed))
		if err != nil {
			return
		}
		if again, err := ReadHello(bytes.NewReader(AppendHello(nil, h))); err != nil || !reflect.DeepEqual(h, again) {
			t.Fatalf("%+v came back as %+v, %v", h, again, err)
		}
	})
}

func TestTheDetailsOfNotesAreFrozen(t *testing.T) {
	ancestry := runs.Forgotten(runs.Point{Generation: 9}).Begin(0x10102, 9, 0).Ancestry()
	hello := &Hello{KeepsNotes: true, Ancestry: ancestry, Notes: []runs.Point{{Store: 1, Ancestry: ancestry, WentBack: true}}}
	encoded := AppendHello(nil, hello)
	got, err := ReadHello(bytes.NewReader(encoded))
	if err != nil || got.Ancestry != ancestry || got.Notes[0] != hello.Notes[0] || !bytes.HasSuffix(encoded, []byte{2, 2, 1, 9, 2, 2, 1, 9, 1}) {
		t.Errorf("%x came back as %+v, %v", encoded, got, err)
	}
}
