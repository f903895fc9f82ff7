package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"
)

func TestTheListOfPromisesIsFrozen(t *testing.T) {
	list, err := os.ReadFile("PROMISES.md")
	if sum := fmt.Sprintf("%x", sha256.Sum256(list)); err != nil || sum != "0a895adfe364d2bb2e625a935e77584646b5567ab1ab0e3f136878bf64110815" {
		t.Errorf("PROMISES.md has changed; new promises go in ADDED.md: %v", err)
	}
}
