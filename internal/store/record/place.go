package record

import (
	"cmp"
	"fmt"
	"path/filepath"
)

// Place names one instance of a backend. The zero place is none.
type Place struct {
	Backend  string
	Instance uint64
	// Parent holds the instance's folder. "" is the store's own folder.
	Parent string
	// Created is false until the instance is known to be complete on disk. What
	// its folder holds before that is the wreck of an attempt, and may be wiped.
	Created bool
}

func (p Place) Exists() bool { return p.Backend != "" }

// Dir is unique to the instance, so a new one never meets an old one's files.
func (p Place) Dir(storeDir string) string {
	if p.Parent != "" {
		storeDir = p.Parent
	}
	return filepath.Join(storeDir, fmt.Sprintf("%s-%016x", p.Backend, p.Instance))
}

func (p Place) OwnerPath() string {
	return filepath.Join(p.Parent, fmt.Sprintf("OWNER-%016x", p.Instance))
}

func (p Place) ServedPath() string {
	return filepath.Join(p.Parent, fmt.Sprintf("SERVED-%016x", p.Instance))
}

func (p Place) ReachedPath(storeDir string) string {
	return filepath.Join(cmp.Or(p.Parent, storeDir), fmt.Sprintf("REACHED-%016x", p.Instance))
}

// WitnessPath names the witness of an authority. Another folder than the store's may hold those of several stores.
func (p Place) WitnessPath(storeDir string) string {
	if p.Parent == "" {
		return filepath.Join(storeDir, WitnessName)
	}
	return filepath.Join(p.Parent, fmt.Sprintf("%s-%016x", WitnessName, p.Instance))
}

// ReservePath names the reserve of an instance that is not in the store's own folder.
func (p Place) ReservePath() string {
	return filepath.Join(p.Parent, fmt.Sprintf("%s-%016x", ReserveName, p.Instance))
}

const WitnessName = "WITNESS"

const ReserveName = "RESERVE"
