//go:build !afloat_lag

package pebble

// lag does nothing without the build tag afloat_lag.
func lag() {}
