package hashicorp

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/raft"
)

func TestWhatIsStoredKeepsItsGoldenBytes(t *testing.T) {
	c := command{op: opApply, term: 2, seq: 3, unixNanos: 4, extensions: []byte("e"), data: []byte("d")}
	encoded := c.encode()
	number(encoded, c.term, c.seq)
	if got, ok := decodeCommand(encoded); !ok || !reflect.DeepEqual(got, c) {
		t.Errorf("decoded %+v", got)
	}
	var header bytes.Buffer
	writeRecord(&header, snapshotHeader{view{1, 2, []raft.Server{{Suffrage: raft.Staging, ID: "a", Address: "b"}}, 3, 0}, position{4, 5}, stateInfo{6, 7, 8}})
	old, _ := cbor.Marshal(oldLog{Index: 1, Term: 2, Type: raft.LogConfiguration, Data: []byte("d"), Seconds: 3, Nanos: 4})
	for want, got := range map[string][]byte{
		"0100000000000000000200000000000000030000000000000004000000016564": encoded,
		"870102054164f60304": old,
		"ff4148310000007ca36456696577a469496e6465784261736501685465726d4261736502675365727665727381a3685375666672616765026249446161674164647265737361626c53657276657273496e6465780368506f736974696f6ea2645465726d046353657105655374617465a365496e64657806645465726d076453697a6508": header.Bytes(),
	} {
		if hex.EncodeToString(got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
	if got := hostID("a"); got != 0xaf63dc4c8601ec8c {
		t.Errorf("server a is host %x", got)
	}
}
