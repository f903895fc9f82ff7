package kit

import (
	"fmt"
	"reflect"
	"testing"
	"time"
	"unsafe"

	"pgregory.net/rapid"
)

type (
	Fee   struct{ Cents int64 }
	Gross struct{ Cents int64 }
	Note  struct {
		Text string `json:"A"`
	}
	Wrapped struct{ Fee }
	// Money is zero in any currency.
	Money struct {
		Units    int64
		Currency string
	}
	// Receipt encodes all of itself, in place of the time that it embeds.
	Receipt struct {
		time.Time
		Paid bool
	}
	Units  int64
	Day    struct{ time.Time }
	ledger struct{ Cents int64 }
	Chain  struct{ *Chain }
)

func (u Units) IsZero() bool { return u == 0 }
func (m Money) IsZero() bool { return m.Units == 0 }

func (r Receipt) MarshalBinary() ([]byte, error) {
	return r.AppendBinary(map[bool][]byte{false: {0}, true: {1}}[r.Paid])
}

func (r *Receipt) UnmarshalBinary(data []byte) error {
	r.Paid = data[0] == 1
	return r.Time.UnmarshalBinary(data[1:])
}

// Stamped encodes all of itself, and Marked only the time that it embeds.
type (
	Stamped[T any] struct {
		time.Time
		Value T
	}
	Marked[T any] struct {
		time.Time
		Value T
	}
)

func (s Stamped[T]) MarshalBinary() ([]byte, error) {
	return fmt.Append(nil, s.Unix(), " ", s.Value), nil
}

func (s *Stamped[T]) UnmarshalBinary(data []byte) error {
	var seconds int64
	_, err := fmt.Sscan(string(data), &seconds, &s.Value)
	s.Time = time.Unix(seconds, 0)
	return err
}

func isStorable[T any]() (is bool) {
	defer func() { is = recover() == nil }()
	newCodec[T]()
	return true
}

func TestATypeThatWouldLoseAFieldCannotBeDeclared(t *testing.T) {
	type (
		hidden struct {
			Held int64 `json:"-"`
		}
		dated struct {
			time.Time
			Cents int64
		}
		datedWithin struct{ dated }
		maybeDated  struct{ *time.Time }
		twoDates    struct {
			Day
			Receipt
		}
		twoEmbedded struct {
			Fee
			Gross
		}
		shadowed struct {
			Wrapped
			Cents int64
		}
		renamed struct {
			A int64
			B int64 `json:"A"`
		}
		noLimit struct {
			Limit *Units `cbor:",omitzero"`
		}
		unpaid struct {
			Receipt Receipt `cbor:",omitzero"`
		}
		zeroEuros struct {
			Price Money `cbor:",omitzero"`
		}
	)
	for name, is := range map[string]bool{
		"hidden": isStorable[hidden](), "dated": isStorable[dated](), "datedWithin": isStorable[datedWithin](), "maybeDated": isStorable[maybeDated](),
		"twoDates": isStorable[twoDates](), "twoEmbedded": isStorable[twoEmbedded](), "shadowed": isStorable[[]shadowed](), "renamed": isStorable[renamed](),
		"Marked": isStorable[Marked[int]](), "noLimit": isStorable[noLimit](), "unpaid": isStorable[unpaid](),
		"zeroEuros": isStorable[zeroEuros](), "Chain": isStorable[Chain](), "shouted": isStorable[shouted](), "byTime": isStorable[map[time.Time]int64](),
	} {
		if is {
			t.Errorf("%s is accepted", name)
		}
	}
	type (
		kept struct {
			ledger
			Held  int64     `cbor:"Held"      json:"-"`
			Until time.Time `cbor:",omitzero"`
			Price Money
			Fee   Units  `cbor:",omitzero"`
			Limit *Units `cbor:",omitempty"`
		}
		tree struct{ Branches []tree }
	)
	if !isStorable[kept]() || !isStorable[tree]() || !isStorable[Receipt]() || !isStorable[Day]() || !isStorable[Stamped[int]]() {
		t.Error("a type that is stored whole is refused")
	}
}

func drawType(t *rapid.T, depth int) reflect.Type {
	leaves := []reflect.Type{
		reflect.TypeFor[int64](), reflect.TypeFor[uint8](), reflect.TypeFor[bool](), reflect.TypeFor[string](), reflect.TypeFor[float64](),
		reflect.TypeFor[time.Time](), reflect.TypeFor[Money](), reflect.TypeFor[Receipt](), reflect.TypeFor[Day](),
	}
	if depth == 0 {
		return rapid.SampledFrom(leaves).Draw(t, "leaf")
	}
	switch rapid.IntRange(0, 7).Draw(t, "kind") {
	case 4:
		return reflect.SliceOf(drawType(t, depth-1))
	case 5:
		return reflect.ArrayOf(2, drawType(t, depth-1))
	case 6:
		return reflect.PointerTo(drawType(t, depth-1))
	case 7:
		return reflect.MapOf(rapid.SampledFrom(leaves[:7]).Draw(t, "key"), drawType(t, depth-1))
	}
	var fields []reflect.StructField
	embeddable := []reflect.Type{reflect.TypeFor[Fee](), reflect.TypeFor[Gross](), reflect.TypeFor[Note](), reflect.TypeFor[Wrapped]()}
	tags := []reflect.StructTag{
		``, ``, ``, `cbor:",omitzero"`, `json:",omitempty"`, `json:"A"`, `cbor:"B"`, `json:"-"`, `json:"-,"`, `cbor:"-"`, `cbor:"C" json:"-"`,
		`cbor:"1,keyasint"`, `cbor:"01,keyasint"`, `cbor:"1"`, `cbor:",keyasint"`,
	}
	for _, name := range rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"A", "B", "Cents", "Fee", "Gross", "Note", "Wrapped"}), 1, 3, rapid.ID).Draw(t, "names") {
		f := reflect.StructField{Name: name, Tag: rapid.SampledFrom(tags).Draw(t, "tag")}
		for _, e := range embeddable {
			if e.Name() == name {
				f.Type, f.Anonymous = rapid.SampledFrom([]reflect.Type{e, reflect.PointerTo(e)}).Draw(t, "embedded"), true
			}
		}
		if f.Type == nil {
			f.Type = drawType(t, rapid.IntRange(0, depth-1).Draw(t, "depth"))
		}
		fields = append(fields, f)
	}
	return reflect.StructOf(fields)
}

// fill gives a value random contents. It makes no empty slice or map, which may come back as nil, and points to no nil.
func fill(t *rapid.T, v reflect.Value) {
	switch v.Kind() {
	case reflect.Struct:
		if at, is := reflect.TypeAssert[*time.Time](v.Addr()); is {
			*at = time.Unix(rapid.Int64Range(0, 1<<36).Draw(t, "seconds"), 5).UTC()
			return
		}
		for _, f := range v.Fields() {
			fill(t, f)
		}
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		fill(t, v.Index(0))
		fill(t, v.Index(1))
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(t, v.Elem())
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for range 2 {
			key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
			fill(t, key)
			fill(t, value)
			v.SetMapIndex(key, value)
		}
	case reflect.Int64:
		v.SetInt(rapid.Int64().Draw(t, "int"))
	case reflect.Uint8:
		v.SetUint(uint64(rapid.Uint8().Draw(t, "byte")))
	case reflect.Bool:
		v.SetBool(rapid.Bool().Draw(t, "bool"))
	case reflect.Float64:
		v.SetFloat(rapid.Float64().Draw(t, "float"))
	default:
		v.SetString(string(rapid.SliceOfN(rapid.Byte(), 1, 3).Draw(t, "string")))
	}
}

// printed shows all that a value holds. A nil pointer shows as the zero value, which omitzero and omitempty make it
// stand for.
func printed(v reflect.Value) (text string) {
	switch v.Kind() {
	case reflect.Pointer:
		if v.IsNil() {
			return printed(reflect.Zero(v.Type().Elem()))
		}
		return printed(v.Elem())
	case reflect.Struct:
		if at, is := reflect.TypeAssert[time.Time](v); is {
			return at.UTC().String()
		}
		for _, f := range v.Fields() {
			text += printed(f) + " "
		}
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			text += printed(v.Index(i)) + " "
		}
	case reflect.Map:
		entries := map[string]string{}
		for key, value := range v.Seq2() {
			entries[printed(key)] = printed(value)
		}
		text = fmt.Sprint(v.Len(), entries)
	case reflect.Float64:
		text = fmt.Sprint(v.Float() + 0) // Minus zero is zero.
	default:
		text = fmt.Sprintf("%#v", v)
	}
	return "{" + text + "}"
}

func TestAValueComesBackEqualOrItsTypeIsRefused(t *testing.T) {
	accepted := 0
	rapid.Check(t, func(t *rapid.T) {
		for range 10 {
			of := drawType(t, 3)
			if storable(of, map[reflect.Type]bool{}) != nil {
				continue
			}
			accepted++
			s, put, got, gotByLibrary := shapeOf(of, 0), reflect.New(of), reflect.New(of), reflect.New(of)
			fill(t, put.Elem())
			at := func(v reflect.Value) unsafe.Pointer { return v.UnsafePointer() }
			data, err := s.appendTo(nil, at(put), at(put))
			if err == nil {
				err = decoder.Unmarshal(data, gotByLibrary.Interface())
			}
			s.read(data, at(got), at(got))
			if want := printed(put); err != nil || printed(got) != want || printed(gotByLibrary) != want {
				t.Fatalf("%v: %s comes back as %s and %s: %v", of, want, printed(got), printed(gotByLibrary), err)
			}
		}
	})
	if accepted < 100 {
		t.Fatalf("only %d types were accepted", accepted)
	}
}
