package kit

import (
	"bytes"
	"reflect"
	"testing"
	"time"
	"unsafe"

	"pgregory.net/rapid"
)

type (
	cents  int64
	simple struct {
		Z     bool
		Cents cents `json:"cents"`
		Small int8
		Count uint16 `cbor:",omitzero"`
		Big   uint64
		Name  string              `cbor:"a name of more than 23 letters,omitzero"`
		Inner struct{ B, AA int } `cbor:",omitzero"`
		Empty struct{}
	}
	mixed struct {
		Simple simple
		List   []string
		Bytes  []byte
		Maybe  *int
		Rates  map[string]float32
		Odd    struct {
			A int `cbor:"1,keyasint"`
			B int `cbor:"-,"`
			C int `json:",omitempty"`
		}
		N int
	}
	shouted string
)

func (s shouted) MarshalBinary() ([]byte, error) { return bytes.ToUpper([]byte(s)), nil }

// agreesWithTheLibrary compares the bytes of values, and what is made of those bytes, whole or spoilt.
func agreesWithTheLibrary[T any](t *testing.T, values *rapid.Generator[T]) {
	c := newCodec[T]()
	rapid.Check(t, func(t *rapid.T) {
		value := values.Draw(t, "value")
		data := must(encoder.Marshal(&value))
		if got := c.encode(nil, value); !bytes.Equal(got, data) {
			t.Fatalf("the bytes are %x, and the library's %x", got, data)
		}
		into := unsafe.Pointer(new(T))
		if rest := c.shape.read(data, into, into); rest == nil || len(rest) > 0 {
			t.Fatalf("a shape cannot read its own %x", data)
		}
		for range 50 {
			var want T
			wantErr := decoder.Unmarshal(data, &want)
			got, err := c.decode(data)
			if (err == nil) != (wantErr == nil) || err == nil && !bytes.Equal(must(encoder.Marshal(&got)), must(encoder.Marshal(&want))) {
				t.Fatalf("%x gives %+v, %v, and in the library %+v, %v", data, got, err, want, wantErr)
			}
			data = must(encoder.Marshal(&value))
			data[rapid.IntRange(0, len(data)-1).Draw(t, "place")] = rapid.Byte().Draw(t, "byte")
			data = append(data, 0)[:len(data)+rapid.SampledFrom([]int{0, 0, 0, -1, 1}).Draw(t, "length")]
		}
	})
}

func TestShapesWriteAndReadAsTheLibraryDoes(t *testing.T) {
	agreesWithTheLibrary(t, rapid.Make[int64]())
	agreesWithTheLibrary(t, rapid.Make[uint8]())
	agreesWithTheLibrary(t, rapid.Make[string]())
	agreesWithTheLibrary(t, rapid.Make[simple]())
	agreesWithTheLibrary(t, rapid.Make[mixed]())
	type timed struct {
		At time.Time
		N  int
	}
	agreesWithTheLibrary(t, rapid.Map(rapid.Int32(), func(n int32) timed { return timed{time.Unix(int64(n), 5), int(n)} }))
	if newCodec[mixed]().shape.kind != reflect.Struct || shapeOf(reflect.TypeFor[shouted](), 0).kind != reflect.Invalid {
		t.Fatal("a struct has no shape, or a type that encodes itself has one")
	}
}
