package v1

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/wire/wiretest"
)

func TestKeepsTheContract(t *testing.T) { wiretest.Run(t, Dialect()) }

func TestBytesAreFrozen(t *testing.T) { wiretest.Golden(t, Dialect(), "testdata/samples.hex") }

func FuzzDecode(f *testing.F) { wiretest.Fuzz(f, Dialect()) }

func BenchmarkDialect(b *testing.B) { wiretest.Benchmark(b, Dialect()) }
