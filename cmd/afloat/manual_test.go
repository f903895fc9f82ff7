package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestTheManualListsEveryCommandThatTheHelpShowsAndNoOther(t *testing.T) {
	const file = "../../docs/reference/commands.md"
	page, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	var listed, shown []string
	for _, row := range regexp.MustCompile("(?m)^\\| `([a-z-]+)` \\|([^|]*)\\|").FindAllStringSubmatch(string(page), -1) {
		listed = append(listed, "afloat "+row[1])
		for sub := range strings.FieldsSeq(row[2]) {
			listed = append(listed, "afloat "+row[1]+" "+strings.Trim(sub, "`,"))
		}
	}
	eachCommand(rootCommand(), func(cmd *cobra.Command) {
		if cmd.HasParent() && !cmd.Hidden {
			shown = append(shown, cmd.CommandPath())
		}
	})
	for _, command := range shown {
		if !slices.Contains(listed, command) {
			t.Errorf("the table in %s lacks %q", file, command)
		}
	}
	for _, command := range listed {
		if !slices.Contains(shown, command) {
			t.Errorf("%s lists %q, which the help does not show", file, command)
		}
	}
}
