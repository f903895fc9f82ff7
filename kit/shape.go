package kit

import (
	"cmp"
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"strings"
)

// Most of what a service stores is numbers, strings and structs of them. The CBOR library spends several times as long on finding
// its way through such a value as on its bytes. So each type gets a shape when it is declared, which writes the very bytes that the
// library would. A shape reads only those bytes. Whatever else there is, in a type or in some input, is left to the library.

// These are the major types of CBOR, and its two booleans.
const (
	cborUint, cborNegative, cborText, cborMap = 0x00, 0x20, 0x60, 0xa0
	cborFalse, cborTrue                       = 0xf4, 0xf5
)

// shape says how the values of one type are encoded. Its kind is Bool, Int, Uint, String or Struct, or else Invalid for the library's.
type shape struct {
	kind reflect.Kind
	// fields are in the order of their encoded names.
	fields []shapedField
}

type shapedField struct {
	shape
	index int
	// name is encoded.
	name     string
	omitZero bool
}

// ownWays are the methods by which a type takes a hand in its encoding.
var ownWays = []string{"MarshalCBOR", "UnmarshalCBOR", "MarshalBinary", "UnmarshalBinary", "IsZero"}

func shapeOf(t reflect.Type) shape {
	hasMethod := func(name string) bool {
		_, has := reflect.PointerTo(t).MethodByName(name)
		return has
	}
	switch zero := reflect.Zero(t); {
	case slices.ContainsFunc(ownWays, hasMethod) || strings.Contains(t.PkgPath(), "fxamacker/cbor"):
	case zero.CanInt():
		return shape{kind: reflect.Int}
	case zero.CanUint():
		return shape{kind: reflect.Uint}
	case t.Kind() == reflect.Bool || t.Kind() == reflect.String:
		return shape{kind: t.Kind()}
	case t.Kind() == reflect.Struct:
		return shapeOfStruct(t)
	}
	return shape{}
}

func shapeOfStruct(t reflect.Type) shape {
	s := shape{kind: reflect.Struct}
	for f := range t.Fields() {
		name, option, _ := strings.Cut(cmp.Or(f.Tag.Get("cbor"), f.Tag.Get("json")), ",")
		name = cmp.Or(name, f.Name)
		field := shapedField{shapeOf(f.Type), f.Index[0], string(appendHead(nil, cborText, uint64(len(name)))) + name, option == "omitzero"}
		isTaken := slices.ContainsFunc(s.fields, func(other shapedField) bool { return other.name == field.name })
		if isTaken || f.Anonymous || !f.IsExported() || name == "-" || option != "" && (!field.omitZero || field.kind == reflect.Invalid) {
			return shape{}
		}
		s.fields = append(s.fields, field)
	}
	slices.SortFunc(s.fields, func(a, b shapedField) int { return strings.Compare(a.name, b.name) })
	return s
}

func appendHead(b []byte, major byte, n uint64) []byte {
	switch {
	case n < 24:
		return append(b, major|byte(n))
	case n <= math.MaxUint8:
		return append(b, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(b, major|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(b, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(b, major|27), n)
}

// readHead returns a nil rest if there is no head with a number.
func readHead(b []byte) (major byte, n uint64, rest []byte) {
	if len(b) == 0 {
		return 0, 0, nil
	}
	major, info := b[0]&0xe0, b[0]&0x1f
	if info < 24 {
		return major, uint64(info), b[1:]
	}
	size := 1 << (info - 24)
	if info > 27 || len(b) <= size {
		return 0, 0, nil
	}
	for _, next := range b[1 : 1+size] {
		n = n<<8 | uint64(next)
	}
	return major, n, b[1+size:]
}

// appendTo appends a value, which must be addressable.
func (s *shape) appendTo(b []byte, v reflect.Value) (_ []byte, err error) {
	switch s.kind {
	case reflect.Bool:
		if v.Bool() {
			return append(b, cborTrue), nil
		}
		return append(b, cborFalse), nil
	case reflect.Int:
		if v.Int() < 0 {
			return appendHead(b, cborNegative, uint64(^v.Int())), nil
		}
		return appendHead(b, cborUint, uint64(v.Int())), nil
	case reflect.Uint:
		return appendHead(b, cborUint, v.Uint()), nil
	case reflect.String:
		return append(appendHead(b, cborText, uint64(v.Len())), v.String()...), nil
	case reflect.Struct:
		var count uint64
		for i := range s.fields {
			if !s.fields[i].isOmitted(v) {
				count++
			}
		}
		b = appendHead(b, cborMap, count)
		for i := 0; i < len(s.fields) && err == nil; i++ {
			if f := &s.fields[i]; !f.isOmitted(v) {
				b, err = f.appendTo(append(b, f.name...), v.Field(f.index))
			}
		}
		return b, err
	default:
		encoded, err := encoder.Marshal(v.Addr().Interface())
		return append(b, encoded...), err
	}
}

func (f *shapedField) isOmitted(parent reflect.Value) bool {
	return f.omitZero && parent.Field(f.index).IsZero()
}

// read sets a value that was zero, and returns the bytes that follow it. It returns nil unless it has found what it would have written.
func (s *shape) read(b []byte, v reflect.Value) (rest []byte) {
	if s.kind == reflect.Invalid {
		rest, err := decoder.UnmarshalFirst(b, v.Addr().Interface())
		if err != nil {
			return nil
		}
		return b[len(b)-len(rest):]
	}
	major, n, rest := readHead(b)
	switch signed := int64(n) ^ -int64(major/cborNegative); {
	case rest == nil:
	case s.kind == reflect.Int && major <= cborNegative && n <= math.MaxInt64 && !v.OverflowInt(signed):
		v.SetInt(signed)
	case s.kind == reflect.String && major == cborText && n <= uint64(len(rest)):
		v.SetString(string(rest[:n]))
		return rest[n:]
	case s.kind == reflect.Struct && major == cborMap:
		return s.readFields(rest, v, n)
	case s.kind == reflect.Uint && major == cborUint && !v.OverflowUint(n):
		v.SetUint(n)
	case s.kind == reflect.Bool && (b[0] == cborFalse || b[0] == cborTrue):
		v.SetBool(b[0] == cborTrue)
	default:
		return nil
	}
	return rest
}

func (s *shape) readFields(b []byte, v reflect.Value, count uint64) []byte {
	for i := 0; i < len(s.fields) && count > 0; i++ {
		if f := &s.fields[i]; len(b) >= len(f.name) && string(b[:len(f.name)]) == f.name {
			b, count = f.read(b[len(f.name):], v.Field(f.index)), count-1
		}
	}
	if count > 0 {
		return nil
	}
	return b
}
