package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/afloat-raft/afloat"
)

// The hosts' announcements are in no log, so a fleet that is restored from its hosts' backups would forget the groups
// outside its directory that those backups lack. Each host therefore keeps the announced groups in a note that its backup
// carries, and announces them again for any host that has said nothing since.

// unlistedNote names that note, which has a list of heldGroups.
const unlistedNote = "unlisted"

type heldGroups struct {
	Host   afloat.HostID    `json:"host"`
	Groups []afloat.GroupID `json:"groups"`
}

// unlistedRecord is the note as it was last read or saved. Only the goroutine that announces uses it.
type unlistedRecord struct {
	saved    []byte
	recalled bool
}

// keep recalls the note once the host has a directory, and from then on saves it whenever it changes.
func (r *unlistedRecord) keep(a *Agent) (err error) {
	dir := a.newest()
	if dir.Version == 0 {
		return nil
	} else if !r.recalled {
		if r.saved, err = a.host.Storage().Note(unlistedNote); errors.Is(err, fs.ErrNotExist) {
			r.saved = []byte("null")
		} else if err != nil {
			return err
		}
		r.recalled = true
		return a.announceAgain(dir, r.saved)
	}
	var held []heldGroups
	for _, h := range dir.Hosts {
		if groups := dir.Announced[h.ID].Unlisted; len(groups) > 0 {
			held = append(held, heldGroups{h.ID, groups})
		}
	}
	note, err := json.Marshal(held)
	if err != nil || bytes.Equal(note, r.saved) {
		return err
	}
	if err = a.host.Storage().SaveNote(unlistedNote, note); err == nil {
		r.saved = note
	}
	return err
}

// announceAgain gives each announcement the lowest stamp, so that any of the host's own replaces it.
func (a *Agent) announceAgain(dir *Directory, note []byte) error {
	var held []heldGroups
	if err := json.Unmarshal(note, &held); err != nil {
		return err
	}
	recalled := &Directory{ClusterID: dir.ClusterID, Hosts: dir.Hosts, Announced: map[afloat.HostID]Announcement{}}
	for _, h := range held {
		listed, _ := dir.Host(h.Host)
		recalled.Announced[h.Host] = Announcement{Stamp: 1, From: listed, HoldsUnlisted: true, Unlisted: h.Groups}
	}
	if merged := dir.withAnnouncementsOf(recalled); merged != dir {
		a.offer(merged)
	}
	return nil
}
