package afloattest_test

import "testing"

func TestTheExamplePasses(t *testing.T) { rehearse(t) }
