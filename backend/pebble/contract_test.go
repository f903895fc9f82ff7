package pebble

import (
	"testing"

	"github.com/afloat-raft/afloat/backend/backendtest"
)

// small flushes and compacts within the first MiB.
var small = Driver(WithMemory(1 << 20))

func TestContract(t *testing.T) { backendtest.Run(t, backendtest.Suite{Driver: small}) }
