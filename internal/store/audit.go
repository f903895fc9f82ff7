package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/freshness"
	"github.com/afloat-raft/afloat/internal/store/record"
	"github.com/afloat-raft/afloat/status"
)

// Verification is documented in package status.
type Verification = status.StoreVerification

// VerifyOffline reads all of a stopped store's primary backend, and checks every checksum. It also compares the second
// backend with the primary backend, in all that the two should have in common.
func VerifyOffline(o Options) (v Verification, err error) {
	err = view(o, func(s *Store) error {
		if err := s.checkLogEnd(s.authority.Sequence()); err != nil {
			return err
		}
		var a audit
		r := s.current()
		if _, linked := o.driver(r.Mirror.Backend); linked && r.Mirror.Created {
			s.mirror.place = r.Mirror
			if a.records, a.blobs, err = s.mirror.open(readOnly); err != nil {
				return err
			}
			if a.mirror, a.inStep = s.follower, s.stillInStep() && !s.wentAhead(s.follower); a.inStep {
				if err := compareRecords(s.opened, a.records); err != nil {
					return err
				}
			}
		}
		if v, err = s.audit(a); err == nil && v.Behind > 0 {
			err = s.checkLaggingMirror()
		}
		if err == nil && s.mended.Load() {
			return fmt.Errorf("%w, but only by single bits or in parts that have copies, which the host's next start puts right; check the disk", backend.ErrDamaged)
		}
		return err
	})
	return v, err
}

// checkLaggingMirror distinguishes a second backend that has lost data, which is an error, from one that has yet to
// catch up. The latter holds valid, if older, replicas, and no durable record says that it was synced for each batch.
func (s *Store) checkLaggingMirror() error {
	readable, err := readableParts(s.follower)
	if err != nil {
		return err
	} else if len(readable.losses) > 0 {
		return mismatch("not all that it holds can be read: " + readable.describeLosses())
	}
	found, r, sequence := s.peekAtMark(), s.current(), s.follower.Sequence()
	verdict := freshness.Judge(freshness.Evidence{Record: r, Sequence: s.authority.Sequence(), Mark: found}).Disk
	lacks, err := s.lacksCopied(s.follower)
	switch {
	case sequence == 0 || !r.InStep && !s.witnessStands():
	case verdict == freshness.Current && found.Mirrored == r.Pair() && sequence < found.Sequence:
		return mismatch(fmt.Sprintf("it was given the batches up to %d, and has lost those after %d", found.Sequence, sequence))
	case err != nil:
		return err
	case lacks:
		return mismatch(fmt.Sprintf("it was synced for each batch, and has lost those after %d", sequence))
	}
	return nil
}

// audit reads all of the primary backend from the device, and compares it with a.mirror if that is set.
func (s *Store) audit(a audit) (Verification, error) {
	r := s.current()
	v, places := Verification{Authority: r.Authority.Backend, Groups: len(s.opened)}, []record.Place{r.Authority}
	if a.mirror != nil {
		v.Mirror, places = r.Mirror.Backend, append(places, r.Mirror)
	}
	for _, p := range places {
		if err := disk.EvictAll(s.fs, p.Dir(s.options.Dir)); err != nil {
			return v, err
		}
	}
	a.authority, a.result, a.checksum = s.authority, &v, newChecksummer()
	for i := range s.opened {
		if err := a.group(&s.opened[i]); err != nil {
			return v, err
		}
	}
	v.Checksum = a.checksum.String()
	return v, nil
}

// audit compares the two backends of a stopped store, as verify.go does for a running one. It cannot bring the second
// backend up to date first, so it compares only what the two must have in common.
type audit struct {
	authority, mirror backend.Source // the mirror may be nil
	records           []backend.Replica
	blobs             []backend.Blob
	inStep            bool
	result            *Verification
	checksum          *checksummer
}

func (a *audit) group(ours *backend.Replica) error {
	agreed, chunks, err := a.overlap(ours)
	if err != nil {
		return err
	}
	var logSum entrySum
	for next := ours.Base.Index + 1; next <= ours.Last; {
		last := min(endOfRange(next), ours.Last)
		for _, boundary := range []uint64{agreed, ours.Snapshot.Index} {
			if next <= boundary {
				last = min(last, boundary)
			}
		}
		entries, err := a.authority.Entries(ours.Group, next, last, stepBytes)
		if err != nil {
			return fmt.Errorf("the authority, group %d, entries %d to %d: %w", ours.Group, next, last, asDamage(err))
		}
		read := digestOf(entries)
		if next > ours.Snapshot.Index {
			logSum.add(read.sum)
		}
		if next <= agreed {
			if err := compareEntries(a.mirror, ours.Group, read); err != nil {
				return err
			}
		}
		a.result.Bytes += int64(entryBytes(entries))
		next += uint64(len(entries))
	}
	a.checksum.add(&ours.State, ours.Last, logSum)
	if ours.Snapshot.Blob == 0 {
		return nil
	}
	id, sum := extentOf(*ours).blob(), sha256.New()
	for n := range ours.Snapshot.Chunks() {
		chunk, err := a.authority.Chunk(id, n)
		if err != nil {
			return fmt.Errorf("the authority, group %d, snapshot chunk %d: %w", ours.Group, n, asDamage(err))
		}
		if n < chunks {
			theirs, err := readMirrorChunk(a.mirror, id, n)
			if err == nil {
				err = compareChunks(id, n, chunk, theirs)
			}
			if err != nil {
				return err
			}
		}
		sum.Write(chunk)
		a.result.Bytes += int64(len(chunk))
	}
	if !bytes.Equal(sum.Sum(nil), ours.Snapshot.Sum[:]) {
		return fmt.Errorf("%w: the authority's snapshot of group %d fails its SHA-256", backend.ErrDamaged, ours.Group)
	}
	return nil
}

// overlap returns up to which index, and for how many chunks, the second backend must equal the primary backend.
func (a *audit) overlap(ours *backend.Replica) (agreed uint64, chunks int, err error) {
	if a.inStep {
		return ours.Last, ours.Snapshot.Chunks(), nil
	}
	if a.mirror == nil {
		return 0, 0, nil
	}
	for _, b := range a.blobs {
		if b.BlobID == extentOf(*ours).blob() {
			chunks = b.Chunks
		}
	}
	same := false
	for _, theirs := range a.records {
		if theirs.Group != ours.Group || !continues(&theirs.State, &ours.State) {
			continue
		}
		same = compareRecords([]backend.Replica{*ours}, []backend.Replica{theirs}) == nil
		agreed, err = lastAgreed(ours.Base.Index, min(ours.Last, theirs.Last), func(index uint64) (bool, error) {
			entries, err := a.authority.Entries(ours.Group, index, index, 1)
			if err != nil {
				return false, asDamage(err)
			}
			return sameTerm(a.mirror, ours.Group, &entries[0])
		})
	}
	if !same || agreed < ours.Last || chunks < ours.Snapshot.Chunks() {
		a.result.Behind++
	}
	return agreed, chunks, err
}
