package state

import (
	"errors"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/switches"
)

// A switch turns a feature on for some share of the slots. Its setting is one of the group's rows, which only a newer
// setting replaces, so a repeated or late entry is harmless. Every move carries the giving group's settings. So a slot
// never returns to an older setting, and a new group gets the settings with its first slots.

func switchKey(name string) []byte { return append(switchSpace.key(), name...) }

func appendSetting(b []byte, s switches.Setting) []byte {
	return field.AppendUint(field.AppendUint(b, s.Version), s.Slots)
}

func readSetting(r *field.Reader) switches.Setting {
	return switches.Setting{Version: r.Uint(), Slots: int(r.UpTo(route.Slots))}
}

func settingOf(from reader, name string) (switches.Setting, error) {
	row, err := from.get(switchKey(name))
	if row == nil {
		return switches.Setting{}, err
	}
	r := field.NewReader(row)
	return readSetting(&r), nil
}

// IsOn reports whether a switch is on for the view's key.
func (v *View) IsOn(name string) bool {
	s, err := settingOf(v.from, name)
	v.Must(err)
	return s.Slots > 0 && int(route.SlotOf(v.key)) < s.Slots
}

// SetSwitch returns the entry that gives a switch a setting, unless the group has a newer one. [SettingIn] reads the
// outcome.
func SetSwitch(m route.Map, name string, s switches.Setting) []byte {
	return append(appendSetting(opSetSwitch.begin(m), s), name...)
}

// Switch returns the query for a switch's current setting. [SettingIn] reads the outcome.
func Switch(m route.Map, name string) []byte { return append(opSwitch.begin(m), name...) }

// SettingIn decodes the outcome of [SetSwitch] or [Switch]: the group's setting, and its encoded move.State.
func SettingIn(outcome []byte) (_ switches.Setting, moves []byte, _ error) {
	r := field.NewReader(outcome)
	s := readSetting(&r)
	return s, r.Rest(), r.Err()
}

func answerWithSetting(from reader, name string, moves []byte) ([]byte, error) {
	s, err := settingOf(from, name)
	return append(appendSetting(done.result(), s), moves...), err
}

func (m *Machine) setSwitch(r *field.Reader) ([]byte, error) {
	offered, name := readSetting(r), string(r.Rest())
	if r.Err() != nil {
		return malformed.result(), nil
	}
	if err := m.offerSetting(name, offered); err != nil {
		return nil, err
	}
	return answerWithSetting(&m.rows, name, m.head.moves)
}

func (m *Machine) offerSetting(name string, offered switches.Setting) error {
	present, err := settingOf(&m.rows, name)
	if err != nil || !offered.Replaces(present) {
		return err
	}
	return m.set(switchKey(name), appendSetting(nil, offered))
}

// packSwitches appends every switch's name and setting, as one string.
func (m *Machine) packSwitches(b []byte) ([]byte, error) {
	var all []byte
	err := m.scan(switchSpace.key(), after(switchSpace.key()), func(key, row []byte) bool {
		all = append(field.AppendBytes(all, key[1:]), row...)
		return true
	})
	return field.AppendBytes(b, all), err
}

func (m *Machine) unpackSwitches(baggage *field.Reader) (err error) {
	for r := field.NewReader(baggage.Bytes()); r.Len() > 0; {
		if name, s := string(r.Bytes()), readSetting(&r); r.Err() == nil {
			err = errors.Join(err, m.offerSetting(name, s))
		} else {
			break
		}
	}
	return err
}
