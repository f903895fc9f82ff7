package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/afloat-raft/afloat"
)

// Hosts that were retired, or replaced by a forced recovery, while they were away can form a quorum by themselves, and
// their own copies of the directory show nothing wrong. So a starting host asks other hosts before it opens any port.
// It asks many at once, since its usual peers may have been away with it. It waits for at most one timeout, so that
// groups can serve while the directory is down.
//
// A host that is told that it is retired stops, and saves a note of who said so. But that informant may itself be
// retired without this host knowing it. So the host first asks the others again, and does so at each later start, and
// ignores any host that the others call retired. It withholds its answers to clients while it asks: see accusers.go.

const (
	// dismissalNote is the name under which the store keeps the id of the host that said that this one is retired.
	dismissalNote = "retired"
	// bystanders is how many random hosts are asked in addition to the fleet directory's hosts, in case those have all
	// been replaced.
	bystanders = 8
)

// dismissal is the error with which the host self stops, after the host by has told it that it is retired.
type dismissal struct{ self, by afloat.HostID }

func (d dismissal) Error() string {
	if d.by == 0 {
		return retiredError(d.self).Error()
	}
	return fmt.Sprintf("%v (host %d says so; if that was a rehearsal that was given this cluster's id, stop it, and delete notes/%s in this host's folder instead)",
		retiredError(d.self), d.by, dismissalNote)
}

func (d dismissal) Unwrap() error { return ErrRetired }

func (d dismissal) note() []byte { return strconv.AppendUint(nil, uint64(d.by), 10) }

// dismisses reports whether an answer says that a host is retired.
func (a answer) dismisses(id afloat.HostID) bool {
	return errors.Is(a.err, ErrRetired) || (a.dir != nil && a.dir.isRetired(id))
}

// askAround returns the newest directory that other hosts have, or a [dismissal] error if this host is retired. known
// may be nil. The earlier answers are considered along with the new ones, except those from a host that now shows a
// directory.
func (a *Agent) askAround(known *Directory, earlier ...answer) (*Directory, error) {
	self := a.config.ID
	have := []*Directory{known, a.outline} // naming the outline saves a host on an empty folder from computing the full draft
	for _, old := range earlier {
		have = append(have, old.dir)
	}
	answers := a.client.hearAll(a.ctx, a.witnesses(known, earlier), have...)
	for _, old := range earlier {
		if !slices.ContainsFunc(answers, func(now answer) bool { return now.by != 0 && now.by == old.by && now.dir.revision().version > 0 }) {
			answers = append(answers, old)
		}
	}
	if known.revision().version > 0 {
		answers = slices.DeleteFunc(answers, func(heard answer) bool {
			_, member := known.Host(heard.by)
			replaced := heard.dir != nil && known.Incarnation.Replaces(heard.dir.Incarnation)
			return replaced || known.isRetired(heard.by) || (heard.by != 0 && !member && heard.dismisses(self))
		})
	}
	if _, tie := believable(answers); tie != nil {
		answers = a.client.withoutStrays(a.ctx, answers)
	}
	answers, err := believable(answers)
	if err != nil {
		return nil, err
	}
	newest, err := newestIn(answers)
	for _, heard := range answers {
		// A host that does not know its cluster id may have been refused by another cluster. So it ignores a bare
		// refusal if some answer showed it a directory.
		if heard.dismisses(self) && (heard.dir != nil || a.client.clusterID() != 0 || newest.revision().version == 0) {
			return nil, dismissal{self, heard.by}
		}
	}
	return newest, err
}

// witnesses returns the hosts to ask: the fleet directory's replicas, the hosts of the earlier answers, some others at
// random, and the join addresses.
func (a *Agent) witnesses(known *Directory, earlier []answer) []Host {
	var hosts []Host
	if known != nil {
		asked := known.Own
		for _, heard := range earlier {
			asked = asked.with(heard.by)
		}
		others := except(known.hostIDs(), append(slices.Clip(asked.Hosts), a.config.ID)...)
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		for _, id := range slices.Concat(asked.Hosts, others[:min(len(others), bystanders)]) {
			if h, ok := known.Host(id); ok && id != a.config.ID {
				hosts = append(hosts, h)
				if filed, differs := a.client.filedElsewhere(h); differs {
					hosts = append(hosts, filed)
				}
			}
		}
	}
	for _, addr := range a.options.Join {
		if !slices.ContainsFunc(hosts, func(h Host) bool { return h.Admin == addr }) {
			hosts = append(hosts, Host{Admin: addr})
		}
	}
	return hosts
}

// askFirst asks other hosts for the newest fleet directory, and whether this host is retired, before the store is
// opened. It also reads and updates the saved id of the peer that last called this host retired.
func (a *Agent) askFirst(known *Directory) (*Directory, error) {
	var earlier []answer
	if note, err := afloat.ReadNote(a.config, dismissalNote); err == nil && len(note) > 0 {
		by, _ := strconv.ParseUint(string(note), 10, 64)
		earlier = append(earlier, answer{by: afloat.HostID(by), err: ErrRetired})
	}
	heard, err := a.askAround(known, earlier...)
	if d, ok := errors.AsType[dismissal](err); ok {
		a.checkNoted(afloat.WriteNote(a.config, dismissalNote, d.note()))
	} else if len(earlier) > 0 {
		a.log.Warn("this host is not retired after all", "said by", earlier[0].by)
		a.checkNoted(afloat.WriteNote(a.config, dismissalNote, nil))
	}
	return heard, err
}

// reconsider asks other hosts for the newest fleet directory, while this host runs. It stops the host if it is retired,
// and stops any replicas that a forced recovery has replaced.
func (a *Agent) reconsider(earlier ...answer) (*Directory, error) {
	known := cmp.Or(a.offered.Load(), a.book)
	accusations := slices.DeleteFunc(slices.Clone(earlier), func(heard answer) bool { return !heard.accuses(a.self.ID, known) })
	for _, heard := range accusations {
		a.accusers.hold(heard.by, a.host)
	}
	newest, err := a.askAround(known, earlier...)
	if d, ok := errors.AsType[dismissal](err); ok {
		a.host.HoldAnswers() // never released, since the host is stopping
		a.checkNoted(a.host.Storage().SaveNote(dismissalNote, d.note()))
		a.stop(err)
	} else if len(accusations) > 0 && newest != nil && newest.ClusterID == a.host.ClusterID() {
		newest = a.heedRecord(newest)
	}
	for _, heard := range accusations {
		a.accusers.release(heard.by, !heard.dismisses(a.self.ID) && newest.hasRecordOf(heard.dir))
	}
	return newest, err
}

// checkNoted logs a failure to save the id of the peer that called this host retired. It only warns, since nothing may
// keep a retired host from stopping. A host on an empty folder has nothing to serve, and needs no such record.
func (a *Agent) checkNoted(err error) {
	if err != nil && a.client.clusterID() != 0 && a.ctx.Err() == nil {
		a.log.Warn("what was heard of this host's retirement could not be saved, so its next start must hear it again", "err", err)
	}
}
