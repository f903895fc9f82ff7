package kit

import (
	"encoding"
	"fmt"
	"math"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

// Equal values have equal bytes. All that can be encoded can be decoded, and nothing is dropped silently.
var (
	encoder = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339NanoUTC}.EncMode())
	decoder = must(cbor.DecOptions{
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField, FieldNameMatching: cbor.FieldNameMatchingCaseSensitive, UTF8: cbor.UTF8DecodeInvalid,
		MaxNestedLevels: 1024, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32,
	}.DecMode())
	// clientDecoder lets a client that is older than the hosts read their results and events.
	clientDecoder = func() cbor.DecMode {
		o := decoder.DecOptions()
		o.ExtraReturnErrors = cbor.ExtraDecErrorNone
		return must(o.DecMode())
	}()
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Errorf("kit: %w", err))
	}
	return value
}

func marshal[T any](b []byte, value T) ([]byte, error) {
	return shapeFor[T]().appendTo(b, reflect.ValueOf(&value).Elem())
}

func unmarshal[T any](library cbor.DecMode, data []byte) (T, error) {
	var value T
	into := reflect.ValueOf(&value).Elem()
	if s := shapeFor[T](); s.kind != reflect.Invalid {
		if rest := s.read(data, into); rest != nil && len(rest) == 0 {
			return value, nil
		}
		into.SetZero()
	}
	err := library.Unmarshal(data, &value)
	return value, err
}

// smallValueBytes is the room that an encoding begins with.
const smallValueBytes = 48

func encode[T any](value T) []byte { return must(marshal(make([]byte, 0, smallValueBytes), value)) }

func decode[T any](data []byte) (value T, err error) {
	if value, err = unmarshal[T](decoder, data); err != nil {
		err = fmt.Errorf("this build's %T cannot hold what another has written: %w", value, err)
	}
	return value, err
}

// checkType panics unless every value of a type comes back whole from its encoding.
func checkType[T any]() {
	if err := storable(reflect.TypeFor[T](), map[reflect.Type]bool{}); err != nil {
		panic(fmt.Sprintf("kit: %v cannot be stored: %v", reflect.TypeFor[T](), err))
	}
}

type selfEncoding interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

func storable(t reflect.Type, seen map[reflect.Type]bool) error {
	if seen[t] || reflect.PointerTo(t).Implements(reflect.TypeFor[selfEncoding]()) {
		return nil
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Interface, reflect.Func, reflect.Chan, reflect.UnsafePointer, reflect.Uintptr, reflect.Complex64, reflect.Complex128:
		return fmt.Errorf("it holds a %v", t)
	case reflect.Map:
		if err := storable(t.Key(), seen); err != nil {
			return err
		}
		return storable(t.Elem(), seen)
	case reflect.Slice, reflect.Array, reflect.Pointer:
		return storable(t.Elem(), seen)
	case reflect.Struct:
		for f := range t.Fields() {
			if !f.IsExported() && (!f.Anonymous || f.Type.Kind() != reflect.Struct) {
				return fmt.Errorf("the field %s of %v is not exported", f.Name, t)
			}
			if err := storable(f.Type, seen); err != nil {
				return err
			}
		}
	}
	return nil
}
