package hashicorp

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"sort"

	"github.com/hashicorp/raft"
)

// raft-boltdb has no checksums on its entries, so the voters compare their old logs before one of them is imported.

// span is the entries of a log from First to Last.
type span struct{ First, Last uint64 }

// summary is the term of a span's last entry, and the sum of the hashes of all its entries.
type summary struct{ Term, Sum uint64 }

func (d *oldData) addSummary(log *raft.Log) {
	h := fnv.New64a()
	fmt.Fprintln(h, log.Index, log.Term, uint8(log.Type), len(log.Data))
	h.Write(log.Data)
	h.Write(log.Extensions)
	d.summaries = append(d.summaries, summary{log.Term, d.summarize(span{d.first, log.Index - 1}).Sum + h.Sum64()})
}

// summarize returns zero unless the log has the whole span.
func (d *oldData) summarize(s span) summary {
	if s.First < d.first || s.Last < s.First || s.Last-d.first >= uint64(len(d.summaries)) {
		return summary{}
	}
	whole := d.summaries[s.Last-d.first]
	if s.First > d.first {
		whole.Sum -= d.summaries[s.First-d.first-1].Sum
	}
	return whole
}

// compareOldLogs returns an error if any voter's old log differs from this server's where Raft keeps them equal.
func (r *Raft) compareOldLogs(voters []raft.Server, answers []answer) error {
	var differing []raft.ServerID
	for i, s := range voters {
		if equal, err := r.hasEqualLog(s, answers[i]); err != nil {
			return err
		} else if !equal {
			differing = append(differing, s.ID)
		}
	}
	if len(differing) > 0 {
		return fmt.Errorf("this server's old log has other bytes in the same entries than those of %q, so one is damaged; "+
			"start the server that differs from the rest without Import", differing)
	}
	return nil
}

// hasEqualLog compares two old logs up to the last entry that has the same term in both.
func (r *Raft) hasEqualLog(s raft.Server, a answer) (equal bool, err error) {
	old := r.bootstrap.old
	if old == nil || a.First == 0 || s.ID == r.self.ID {
		return true, nil
	}
	first, last := max(old.first, a.First), min(old.end.Index, a.Log.Index)
	equal = true
	sort.Search(int(max(last+1, first)-first), func(n int) (diverged bool) {
		part := span{first, first + uint64(n)}
		if err == nil {
			a, err = r.ask(s, question{From: r.self.ID, Compare: part})
		}
		own := old.summarize(part)
		equal = equal && (a.Summary.Term != own.Term || a.Summary == own)
		return a.Summary.Term != own.Term
	})
	return equal, err
}

// checkNotResumed returns an error if hashicorp/raft has taken commands in the old folder since the import, which ended
// in the given term. Afloat's state lacks those. hashicorp/raft needs an election to go on, so they have a later term.
func checkNotResumed(open func() (OldStore, error), imported uint64) error {
	if open == nil {
		return nil
	}
	store, err := open()
	resumed := false
	if err == nil {
		defer store.Close()
		resumed, err = wentOnAfter(store, imported)
	}
	switch {
	case resumed:
		return errors.New("import: hashicorp/raft has gone on in the old folder since Host.Dir was filled, so Host.Dir lacks its latest writes; " +
			"to import those, give every server new folders; to give them up, leave out Import")
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("import: cannot tell whether hashicorp/raft has gone on in the old folder; if it has not, leave out Import: %w", err)
	}
	return nil
}

func wentOnAfter(store OldStore, term uint64) (bool, error) {
	meta, state, err := (&oldData{OldStore: store}).openSnapshot()
	if err != nil {
		return false, err
	}
	if state.Close(); meta.Term > term {
		return true, nil
	}
	index, err := store.LastIndex()
	for ; err == nil && index > meta.Index; index-- {
		var log raft.Log
		if err = store.GetLog(index, &log); err != nil || log.Term <= term {
			break
		}
		if log.Type == raft.LogCommand || log.Type == raft.LogConfiguration {
			return true, nil
		}
	}
	return false, err
}
