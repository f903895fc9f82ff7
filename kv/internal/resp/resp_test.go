package resp

import (
	"strconv"
	"testing"
)

func FuzzParseUintAgreesWithStrconv(f *testing.F) {
	for _, seed := range []string{"", "0", "007", "+1", "1/", "1:", "18446744073709551615", "18446744073709551616"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, err := strconv.ParseUint(text, 10, 64)
		if got, ok := ParseUint([]byte(text)); ok != (err == nil) || ok && got != want {
			t.Fatalf("got %d, %t", got, ok)
		}
	})
}
