//go:build !afloat_faulty

package kv

import "github.com/afloat-raft/afloat"

// withPlantedFault plants none in the programs that ship. See planted.go.
func withPlantedFault(m *machine) afloat.StateMachine { return m }
