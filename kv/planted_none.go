//go:build !afloat_faulty

package kv

import "github.com/afloat-raft/afloat"

// withPlantedFault returns the machine unchanged. Only test and demo builds plant a fault: see planted.go.
func withPlantedFault(m *machine) afloat.StateMachine { return m }
