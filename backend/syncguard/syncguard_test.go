package syncguard

import (
	"bytes"
	"encoding/hex"
	"testing"
)

// The rest of this package is tested through the backends that use it.

func TestAStampKeepsItsBytes(t *testing.T) {
	const want = "41464c53544d5031" + "0000000000000007" + "0000000000000109" + "bd93c981"
	if got := hex.EncodeToString(AppendStamp(nil, 7, 265)); got != want {
		t.Fatalf("got %s", got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(AppendStamp(nil, 7, 265))
	f.Add([]byte(StampMagic))
	f.Fuzz(func(t *testing.T, b []byte) {
		if instance, commits, ok := DecodeStamp(b); ok && !bytes.HasPrefix(b, AppendStamp(nil, instance, commits)) {
			t.Fatalf("%x is not a stamp", b)
		}
	})
}
