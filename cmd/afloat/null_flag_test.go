package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
)

func TestNullInAConfigFileIsNotTakenForText(t *testing.T) {
	file, flags := filepath.Join(t.TempDir(), "host.json"), pflag.NewFlagSet("host", pflag.ContinueOnError)
	data := flags.String("data", "", "")
	if err := os.WriteFile(file, []byte(`{"data": null}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := setFlagsFrom(file, flags); err == nil {
		t.Errorf("the store's folder is %q", *data)
	}
}
