package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
)

// tag returns a digest of a copy of the directory, as an HTTP entity tag. The version alone cannot identify a copy,
// since recoveries are added to it without a new version.
//
// The tag is weak. Before the bootstrap, the copies made from the cluster file have the same tag with or without their
// groups. So do all versions of a bootstrap that differ only in which groups are marked as bootstrapped. That is safe
// because no host routes clients before the last mark, and a host reads the directory linearizably before it bootstraps
// a group.
func (d *Directory) tag() string {
	frame, groups := d.frame(), d.Groups
	if d.Version == 0 {
		groups = nil
	}
	founding := d.beingFounded()
	if founding {
		frame.Version = 1
	}
	data, _ := json.Marshal(frame) //nolint:errchkjson // plain values
	// The long lists are not hashed as JSON, which takes ten times as long.
	data = fmt.Append(data, founding, len(d.Hosts), len(groups), ";")
	for _, h := range d.Hosts {
		data = binary.AppendUvarint(data, uint64(h.ID))
		for _, text := range [...]string{h.Zone, h.Raft, h.Client, h.Admin, h.Data, h.Pidfile} {
			data = append(binary.AppendUvarint(data, uint64(len(text))), text...)
		}
	}
	for _, p := range groups { // validate ties each group's id to its place in the list
		data = binary.AppendUvarint(binary.AppendVarint(data, int64(p.Replicas)), uint64(len(p.Hosts)))
		for _, id := range p.Hosts {
			data = binary.AppendUvarint(data, uint64(id))
		}
	}
	return fmt.Sprintf(`W/"%x"`, sha256.Sum256(data))
}

// frame returns the fleet directory without its two long lists, those of hosts and of groups.
func (d *Directory) frame() Directory {
	frame := *d
	frame.Hosts, frame.Groups = nil, nil
	return frame
}
