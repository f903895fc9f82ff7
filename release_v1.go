//go:build afloat_v1

package afloat

func currentRelease() Release { return V1() }
