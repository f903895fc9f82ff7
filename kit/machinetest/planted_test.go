package machinetest_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/machinetest"
	"github.com/afloat-raft/afloat/statemachine"
)

// counter counts its commands by their bytes, in one file. It makes the mistake that it is named for.
type counter struct {
	disk    machinetest.Disk
	mistake string
	Counts  map[string]int64
	Stamp   afloat.Stamp
}

func (c *counter) path() string { return c.disk.Dir + "/counts" }

func (c *counter) syncDir() error { return c.disk.FS.SyncDir(c.disk.Dir) }

func (c *counter) save(stamp afloat.Stamp) error {
	c.Stamp = stamp
	f, err := c.disk.FS.Create(c.path() + ".new")
	if err != nil {
		return err
	}
	if err = json.NewEncoder(io.NewOffsetWriter(f, 0)).Encode(c); c.mistake != "renames a file that is not synced" {
		err = errors.Join(err, f.Sync())
	}
	return errors.Join(err, f.Close(), c.disk.FS.Rename(c.path()+".new", c.path()))
}

func (c *counter) Apply(batch []*afloat.Command) error {
	before := maps.Clone(c.Counts)
	for _, command := range batch {
		key := string(command.Data)
		switch c.Counts[key]++; c.mistake {
		case "reads the wall clock":
			c.Counts["at"] = time.Now().UnixNano()
		case "does not see its own batch":
			c.Counts[key] = before[key] + 1
		case "charges a fee without a level":
			c.Counts["fee"]++
		case "charges a fee from level 2":
			if command.Level >= 2 {
				c.Counts["fee"]++
			}
		}
		command.Result = fmt.Append(nil, c.Counts[key])
	}
	if c.mistake == "stores the stamp after the state" {
		if err := c.save(c.Stamp); err != nil {
			return err
		}
	}
	return c.save(batch[len(batch)-1].Stamp)
}

func (c *counter) Query(context.Context, []byte) ([]byte, error) { return nil, nil }

func (c *counter) Snapshot(afloat.Point) func(io.Writer) error {
	counts := maps.Clone(c.Counts)
	if c.mistake == "captures nothing for a snapshot" {
		counts = c.Counts
	}
	return func(w io.Writer) error { return json.NewEncoder(w).Encode(counts) }
}

func (c *counter) Restore(at afloat.Point, r io.Reader) error {
	c.Counts = map[string]int64{}
	if c.mistake == "restores in place" {
		if err := c.save(c.Stamp); err != nil {
			return err
		}
	}
	if err := json.NewDecoder(r).Decode(&c.Counts); err != nil {
		return err
	}
	if c.mistake == "restores only a part" {
		delete(c.Counts, "3")
	}
	return c.save(at.Stamp)
}

func (c *counter) Sync(afloat.Point) (afloat.Stamp, error) {
	if c.mistake == "does not sync its folder" {
		return c.Stamp, nil
	}
	return c.Stamp, c.syncDir()
}

func (c *counter) Close(removed bool) {
	if removed || c.mistake == "deletes its files at every Close" {
		c.disk.FS.Remove(c.path())
	}
}

func counterThat(mistake string, level uint16) machinetest.Build {
	return func(disk machinetest.Disk) (afloat.Kind, io.Closer, error) {
		c := &counter{disk: disk, mistake: mistake, Counts: map[string]int64{}}
		return afloat.Kind{
			Name: "counter", Level: level,
			OpenDisk: func(context.Context, statemachine.Replica) (statemachine.OnDisk, afloat.Stamp, error) {
				f, err := disk.FS.Open(c.path())
				if errors.Is(err, fs.ErrNotExist) {
					return c, afloat.Stamp{}, nil
				}
				defer f.Close()
				err = json.NewDecoder(io.NewSectionReader(f, 0, 1<<20)).Decode(c)
				return c, c.Stamp, err
			},
			SetAside: func(afloat.GroupID) error {
				if disk.FS.Rename(c.path(), c.path()+".aside"); mistake == "does not set aside durably" {
					return nil
				}
				return c.syncDir()
			},
		}, nil, nil
	}
}

func anyCount(random *rand.Rand) afloat.Request {
	return afloat.Request{Command: fmt.Append(nil, random.IntN(5))}
}

func TestASoundMachinePasses(t *testing.T) {
	machinetest.Run(t, machinetest.Suite{Build: counterThat("charges a fee from level 2", 2), Old: counterThat("", 1), Command: anyCount})
}

func TestEachPlantedMistakeIsCaughtByItsTrial(t *testing.T) {
	for mistake, trial := range map[string]string{
		"reads the wall clock":              "the same commands again",
		"does not see its own batch":        "other batches",
		"captures nothing for a snapshot":   "snapshots and restores",
		"restores only a part":              "snapshots and restores",
		"deletes its files at every Close":  "restarts",
		"stores the stamp after the state":  "power cuts",
		"renames a file that is not synced": "power cuts",
		"does not sync its folder":          "power cuts",
		"restores in place":                 "power cuts",
		"does not set aside durably":        "setting aside and removing",
		"charges a fee without a level":     "the old build against the new",
	} {
		t.Run(mistake, func(t *testing.T) {
			err := machinetest.Suite{Build: counterThat(mistake, 2), Old: counterThat("", 1), Command: anyCount}.Check(t.TempDir())
			if err == nil || !strings.Contains(err.Error(), trial) {
				t.Fatalf("want a failure in %q, and got %v", trial, err)
			}
		})
	}
}
