package powercut

import (
	"path/filepath"
	"testing"
)

// The device garbles an entry that a mirror takes after it was reopened. Reading that back from the device would show it.
func TestNoSwitchIsMadeToAnEntryThatTheDeviceHasGarbled(t *testing.T) {
	onFaultyMachines(t, []string{"ext4"}, func(t *testing.T, m *faultyMachine, name string) {
		dir, authority := filepath.Join(m.mount, "store"), ""
		m.mountedFor(func() {
			var err error
			if authority, err = m.live("switch", name, dir, func() { m.faults.garbles.Store(true) }); err != nil {
				t.Fatalf("%v: %s", err, authority)
			}
			m.faults.garbles.Store(false)
		})
		m.mountedFor(func() {
			if out, err := m.live("export", name, dir, nil); err != nil {
				t.Errorf("the store has switched to %s, which cannot be read from the device: %s", authority, out)
			}
		})
	})
}
