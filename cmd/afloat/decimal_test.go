package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryNumberOnTheCommandLineIsDecimal(t *testing.T) {
	checked := 0
	eachCommand(rootCommand(), func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if !strings.Contains(f.Value.Type(), "int") && f.Value.Type() != "hosts" {
				return
			}
			checked++
			if err := f.Value.Set("010"); err != nil || f.Value.String() != "10" {
				t.Errorf("%s --%s 010 gave %s, %v", cmd.CommandPath(), f.Name, f.Value, err)
			}
			for _, text := range []string{"0x10", "0b11", "1_0", "1e1", ""} {
				if f.Value.Set(text) == nil {
					t.Errorf("%s --%s %q gave %s", cmd.CommandPath(), f.Name, text, f.Value)
				}
			}
		})
	})
	if checked == 0 {
		t.Error("no command has a number among its flags")
	}
}
