//go:build known_failures

package transport

import "testing"

// Some cases of these tests fail, and docs/reference/known-issues.md says why.

func TestSilencesAddUpUnlessTheyAreShortOrRare(t *testing.T) {
	addUpSilences(t, func(e *ends, silent bool) { e.starved[1] = silent })
}
