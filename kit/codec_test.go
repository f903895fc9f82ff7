package kit

import (
	"strings"
	"testing"
)

func TestADecodeErrorNamesTheFieldThatThisBuildLacks(t *testing.T) {
	type (
		older      struct{ Cents int64 }
		newer      struct{ Cents, Fee int64 }
		olderBooks struct{ Books map[string][]older }
		newerBooks struct{ Books map[string][]newer }
	)
	_, flat := newCodec[older]().decode(newCodec[newer]().encode(nil, newer{}))
	_, nested := newCodec[olderBooks]().decode(newCodec[newerBooks]().encode(nil, newerBooks{map[string][]newer{"ada": {{1, 2}}}}))
	for _, err := range []error{flat, nested} {
		if err == nil || !strings.Contains(err.Error(), `no field "Fee"`) {
			t.Errorf("got %v", err)
		}
	}
}
