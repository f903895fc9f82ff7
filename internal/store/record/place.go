package record

import (
	"cmp"
	"fmt"
	"path/filepath"
)

// WitnessName is the file which says that the second backend has synced every acknowledged batch. ReserveName is the
// file that reserves disk space for when the disk fills up. Beside a backend outside the store's folder, that backend's
// id is appended to each.
const (
	WitnessName = "WITNESS"
	ReserveName = "RESERVE"
	// SpareName is the folder that reserves inodes.
	SpareName = "SPARE"
)

// Place names one instance of a backend, and says where its files are. The zero Place is no instance.
type Place struct {
	Backend string
	// Instance is the backend's random id, drawn before its files are created.
	Instance uint64
	// Parent is the folder that holds the backend instance's folder. "" stands for the store's own folder.
	Parent string
	// Created is false until the backend instance is known to be complete on disk. Until then, whatever its folder
	// holds is left from a failed attempt, and may be deleted.
	Created bool
}

// Exists reports whether p names a backend instance. It does not look at the disk.
func (p Place) Exists() bool { return p.Backend != "" }

// Dir returns the backend instance's folder. The name is unique, so a new instance never meets an old one's files.
func (p Place) Dir(storeDir string) string {
	if p.Parent != "" {
		storeDir = p.Parent
	}
	return filepath.Join(storeDir, fmt.Sprintf("%s-%016x", p.Backend, p.Instance))
}

// OwnerPrefix begins the name of each file of [Place.OwnerPath].
const OwnerPrefix = "OWNER-"

// OwnerPath names the file that says which copy of the store owns a backend instance outside the store's folder.
func (p Place) OwnerPath() string {
	return filepath.Join(p.Parent, fmt.Sprintf("%s%016x", OwnerPrefix, p.Instance))
}

// ServedPath names the file that says after which start of the store a backend outside the store's folder was last the
// primary.
func (p Place) ServedPath() string {
	return filepath.Join(p.Parent, fmt.Sprintf("SERVED-%016x", p.Instance))
}

// ReachedPath names the file, beside a backend, that records a batch number which the store's primary backend is known
// to have synced.
func (p Place) ReachedPath(storeDir string) string {
	return filepath.Join(cmp.Or(p.Parent, storeDir), fmt.Sprintf("REACHED-%016x", p.Instance))
}

// WitnessPath names the file, beside a primary backend, which says that the second backend is synced for every batch.
// Outside the store's folder its name has the backend's id, since several stores may share that folder.
func (p Place) WitnessPath(storeDir string) string {
	if p.Parent == "" {
		return filepath.Join(storeDir, WitnessName)
	}
	return filepath.Join(p.Parent, fmt.Sprintf("%s-%016x", WitnessName, p.Instance))
}

// ReservePath names the file that reserves disk space for a backend outside the store's folder.
func (p Place) ReservePath() string {
	return filepath.Join(p.Parent, fmt.Sprintf("%s-%016x", ReserveName, p.Instance))
}

// SparePath names the folder that reserves inodes for a backend outside the store's folder.
func (p Place) SparePath() string {
	return filepath.Join(p.Parent, fmt.Sprintf("%s-%016x", SpareName, p.Instance))
}
