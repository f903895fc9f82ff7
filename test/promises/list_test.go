package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"
)

func TestTheListOfPromisesIsFrozen(t *testing.T) {
	for name, want := range map[string]string{
		"PROMISES.md":    "0a895adfe364d2bb2e625a935e77584646b5567ab1ab0e3f136878bf64110815",
		"AT-93481c62.md": "56798c026808c163955ed28bf21c582677b396a3ad8c498170411c07bdf291cc",
	} {
		list, err := os.ReadFile(name)
		if sum := fmt.Sprintf("%x", sha256.Sum256(list)); err != nil || sum != want {
			t.Errorf("%s has changed; new promises go in ADDED.md: %v", name, err)
		}
	}
}
