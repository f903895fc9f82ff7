package kit

import (
	"cmp"
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

// This file is a fast path for CBOR. Most of what a service stores is numbers, strings and structs of them, and on
// those the CBOR library spends several times as long on reflection as on the bytes. So each type gets a shape when it
// is declared: a precomputed plan that writes exactly the bytes that the library would. A shape reads only that exact
// encoding. Any other type, and any other input, is left to the library.

// These are the major types of CBOR, and its two booleans.
const (
	cborUint, cborNegative, cborText, cborMap = 0x00, 0x20, 0x60, 0xa0
	cborFalse, cborTrue                       = 0xf4, 0xf5
)

// shape says where one part of a value lies in memory, and how it is encoded. Its kind is Bool, Int, Uint, String or
// Struct, or Invalid for a part that is left to the library.
//
// Its methods take the address of the whole value, as whole. They pass it to no reflection, so the value can stay on
// the stack. Unless the shape is plain, they also need the same address as onHeap, which they pass to the library.
type shape struct {
	kind         reflect.Kind
	of           reflect.Type
	offset, size uintptr
	// plain means that no part is left to the library.
	plain bool
	// fields are in the order of their encoded names.
	fields []shapedField
}

type shapedField struct {
	shape
	// name is the field's name, encoded as a CBOR text string.
	name     string
	omitZero bool
}

func partOf[T any](whole unsafe.Pointer, s *shape) *T { return (*T)(unsafe.Add(whole, s.offset)) }

func (s *shape) reflected(onHeap unsafe.Pointer) reflect.Value {
	return reflect.NewAt(s.of, unsafe.Add(onHeap, s.offset))
}

// bits returns the bits of a number or a boolean, shifted to the top of the result.
func (s *shape) bits(whole unsafe.Pointer) uint64 {
	switch s.size {
	case 8:
		return *partOf[uint64](whole, s)
	case 4:
		return uint64(*partOf[uint32](whole, s)) << 32
	case 2:
		return uint64(*partOf[uint16](whole, s)) << 48
	default:
		return uint64(*partOf[uint8](whole, s)) << 56
	}
}

// setNumber stores n in a number or a boolean, truncated to that part's size.
func (s *shape) setNumber(whole unsafe.Pointer, n uint64) {
	switch s.size {
	case 8:
		*partOf[uint64](whole, s) = n
	case 4:
		*partOf[uint32](whole, s) = uint32(n)
	case 2:
		*partOf[uint16](whole, s) = uint16(n)
	default:
		*partOf[uint8](whole, s) = uint8(n)
	}
}

// spareBits returns 64 minus the width of the number in bits.
func (s *shape) spareBits() uintptr { return 64 - 8*s.size }

// ownWays are the methods by which a type customises its encoding. A type with any of them is left to the library.
var ownWays = []string{"MarshalCBOR", "UnmarshalCBOR", "MarshalBinary", "UnmarshalBinary", "IsZero"}

func shapeOf(t reflect.Type, offset uintptr) shape {
	hasMethod := func(name string) bool {
		_, has := reflect.PointerTo(t).MethodByName(name)
		return has
	}
	s := shape{of: t, offset: offset, size: t.Size()}
	switch zero := reflect.Zero(t); {
	case slices.ContainsFunc(ownWays, hasMethod) || strings.Contains(t.PkgPath(), "fxamacker/cbor"):
	case zero.CanInt():
		s.kind = reflect.Int
	case zero.CanUint():
		s.kind = reflect.Uint
	case t.Kind() == reflect.Bool || t.Kind() == reflect.String:
		s.kind = t.Kind()
	case t.Kind() == reflect.Struct:
		s.kind, s.fields = fieldsOf(t, offset)
	}
	s.plain = s.kind != reflect.Invalid && !slices.ContainsFunc(s.fields, func(f shapedField) bool { return !f.plain })
	return s
}

func fieldsOf(t reflect.Type, offset uintptr) (_ reflect.Kind, fields []shapedField) {
	for f := range t.Fields() {
		name, option, _ := strings.Cut(cmp.Or(f.Tag.Get("cbor"), f.Tag.Get("json")), ",")
		name = cmp.Or(name, f.Name)
		field := shapedField{shapeOf(f.Type, offset+f.Offset), string(appendHead(nil, cborText, uint64(len(name)))) + name, option == "omitzero"}
		isTaken := slices.ContainsFunc(fields, func(other shapedField) bool { return other.name == field.name })
		if isTaken || f.Anonymous || !f.IsExported() || name == "-" || option != "" && (!field.omitZero || field.kind == reflect.Invalid) {
			return reflect.Invalid, nil
		}
		fields = append(fields, field)
	}
	slices.SortFunc(fields, func(a, b shapedField) int { return strings.Compare(a.name, b.name) })
	return reflect.Struct, fields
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

// readHead reads the head of a CBOR item: its major type and its argument. rest is nil if b does not begin with a
// complete head that has an argument.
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

func (s *shape) appendTo(b []byte, whole, onHeap unsafe.Pointer) (_ []byte, err error) {
	switch s.kind {
	case reflect.Bool:
		if s.bits(whole) != 0 {
			return append(b, cborTrue), nil
		}
		return append(b, cborFalse), nil
	case reflect.Int:
		n := int64(s.bits(whole)) >> s.spareBits()
		if n < 0 {
			return appendHead(b, cborNegative, uint64(^n)), nil
		}
		return appendHead(b, cborUint, uint64(n)), nil
	case reflect.Uint:
		return appendHead(b, cborUint, s.bits(whole)>>s.spareBits()), nil
	case reflect.String:
		text := *partOf[string](whole, s)
		return append(appendHead(b, cborText, uint64(len(text))), text...), nil
	case reflect.Struct:
		var count uint64
		for i := range s.fields {
			if f := &s.fields[i]; !f.omitZero || !f.isZero(whole, onHeap) {
				count++
			}
		}
		b = appendHead(b, cborMap, count)
		for i := 0; i < len(s.fields) && err == nil; i++ {
			if f := &s.fields[i]; !f.omitZero || !f.isZero(whole, onHeap) {
				b, err = f.appendTo(append(b, f.name...), whole, onHeap)
			}
		}
		return b, err
	default:
		encoded, err := encoder.Marshal(s.reflected(onHeap).Interface())
		return append(b, encoded...), err
	}
}

func (s *shape) isZero(whole, onHeap unsafe.Pointer) bool {
	switch {
	case !s.plain:
		return s.reflected(onHeap).Elem().IsZero()
	case s.kind == reflect.String:
		return *partOf[string](whole, s) == ""
	case s.kind != reflect.Struct:
		return s.bits(whole) == 0
	}
	for i := range s.fields {
		if !s.fields[i].isZero(whole, onHeap) {
			return false
		}
	}
	return true
}

// read decodes one part, which must be zero beforehand, and returns the bytes that follow it. It returns nil if the
// input is not in the form that appendTo writes.
func (s *shape) read(b []byte, whole, onHeap unsafe.Pointer) (rest []byte) {
	if s.kind == reflect.Invalid {
		rest, err := decoder.UnmarshalFirst(b, s.reflected(onHeap).Interface())
		if err != nil {
			return nil
		}
		return b[len(b)-len(rest):]
	}
	switch major, n, rest := readHead(b); {
	case rest == nil:
	case s.kind == reflect.Int && major <= cborNegative && n <= math.MaxInt64>>s.spareBits():
		s.setNumber(whole, n^-uint64(major/cborNegative))
		return rest
	case s.kind == reflect.String && major == cborText && n <= uint64(len(rest)):
		*partOf[string](whole, s) = string(rest[:n])
		return rest[n:]
	case s.kind == reflect.Struct && major == cborMap:
		return s.readFields(rest, whole, onHeap, n)
	case s.kind == reflect.Uint && major == cborUint && n <= math.MaxUint64>>s.spareBits():
		s.setNumber(whole, n)
		return rest
	case s.kind == reflect.Bool && (b[0] == cborFalse || b[0] == cborTrue):
		s.setNumber(whole, uint64(b[0]-cborFalse))
		return rest
	}
	return nil
}

func (s *shape) readFields(b []byte, whole, onHeap unsafe.Pointer, count uint64) []byte {
	for i := 0; i < len(s.fields) && count > 0; i++ {
		if f := &s.fields[i]; len(b) >= len(f.name) && string(b[:len(f.name)]) == f.name {
			b, count = f.read(b[len(f.name):], whole, onHeap), count-1
		}
	}
	if count > 0 {
		return nil
	}
	return b
}
