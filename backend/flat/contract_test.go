package flat_test

import (
	"testing"

	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/backend/flat"
)

func TestContract(t *testing.T) {
	backendtest.Run(t, backendtest.Suite{Driver: flat.Driver(flat.SegmentBytes(16 << 10))})
}
