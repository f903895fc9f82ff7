package main

import (
	"errors"
	"regexp"

	"github.com/spf13/pflag"
)

// decimal is an integer flag that is read in base 10. Package pflag takes a leading zero for octal,
// so an id that was cut from a name such as host010 would mean host 8.
type decimal struct{ pflag.Value }

var paddedNumber = regexp.MustCompile(`^([-+]?)0*([0-9]+)$`)

func (d decimal) Set(text string) error {
	parts := paddedNumber.FindStringSubmatch(text)
	if parts == nil {
		return errors.New("give a whole number in decimal digits")
	}
	return d.Value.Set(parts[1] + parts[2])
}

var integerType = regexp.MustCompile(`^u?int[0-9]*$`)

// readInDecimal makes every integer flag of a set decimal.
func readInDecimal(flags *pflag.FlagSet) {
	flags.VisitAll(func(f *pflag.Flag) {
		if integerType.MatchString(f.Value.Type()) {
			f.Value = decimal{f.Value}
		}
	})
}
