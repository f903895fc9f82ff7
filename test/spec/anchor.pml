/*
 * The anchor: anchor.go in internal/store.
 *
 * One store saves up to BATCHES batches, and is started up to STARTS times, each time with or without its anchor. It loses its power
 * between any two steps, so there is never a mark. One snapshot is taken at any moment. It is put back once, with or without the memory.
 *
 * Checked: a store that is proven answers only if it has every batch that was acknowledged.
 * And until something is put back, a store that has always had its anchor stays proven.
 */

#define down      0
#define judged    1   /* the start has read the anchor, and lowered the standing */
#define released  2   /* it has emptied an anchor that it is to do without */
#define recorded  3   /* it has written STORE */
#define halfway   4   /* only with STARTS_WITH_BOTH */
#define serving   5
#define formed    6   /* a batch is put together */
#define checked   7
#define synced    8

/* A value of the anchor is 16 * boot + sync number. Boots rise here, and stand for the generation too. 0 is an empty file. */
#define value(boot, n) (16 * (boot) + (n))
#define newest         (file[0] > file[1] -> file[0] : file[1])
#define reaches(v)     (((v) / 16 == m.boot || (v) / 16 == m.prior) && (v) % 16 <= m.number)
#define unchanged      (!m.anchored || file[0] == m.seen[0] && file[1] == m.seen[1])

typedef Machine {
	/* the disk */
	byte boot, prior, number, batches;
	bool anchored, proven;
	/* the memory; passed means that the check before a write has been made */
	byte step, found, batch, next, seen[2];
	bool wants, passed
}
Machine m, snapshot;
byte file[2], acknowledged, starts = 1, made;
bool taken, restored, alwaysAnchored = true;

inline copyDisk(to, from) {
	to.boot = from.boot; to.prior = from.prior; to.number = from.number; to.batches = from.batches;
	to.anchored = from.anchored; to.proven = from.proven
}

inline copyMemory(to, from) {
	to.step = from.step; to.found = from.found; to.batch = from.batch; to.next = from.next;
	to.seen[0] = from.seen[0]; to.seen[1] = from.seen[1]; to.wants = from.wants; to.passed = from.passed
}

inline stop() { m.step = down; m.found = 0; m.batch = 0; m.next = 0; m.seen[0] = 0; m.seen[1] = 0; m.wants = false; m.passed = false }

#define writes (m.step == recorded || m.step == halfway || m.step == synced)

active proctype store() {
	d_step { m.boot = 1; m.anchored = true; m.proven = true; m.number = 1; file[0] = value(1, 0); file[1] = value(1, 1) }
end:
	do
	:: atomic {
		m.step == down && starts < STARTS;
		starts++;
		if :: m.wants = true :: alwaysAnchored = false fi;
		m.seen[0] = file[0]; m.seen[1] = file[1]; m.next = file[1] < file[0];
		m.found = ((m.wants || m.anchored) && file[0] != 0 && file[1] != 0 -> newest : 0);
		m.proven = m.proven && m.found != 0 && reaches(m.found);
		assert(m.proven || restored || !alwaysAnchored);
		m.step = judged
	}
	:: d_step {
		m.step == judged;
#ifndef LEAVES_ITS_ANCHOR
		if :: m.anchored && !m.wants -> file[0] = 0; file[1] = 0 :: else fi;
#endif
		m.step = released
	}
	:: d_step { m.step == released; m.prior = m.found / 16; m.boot = starts + restored; m.anchored = m.wants; m.step = recorded }
	:: d_step {
		writes && !m.passed;
#ifdef WRITES_UNCHECKED
		m.passed = true
#else
		if :: unchanged -> m.passed = true :: else -> stop() fi
#endif
	}
	:: d_step {
		writes && m.passed;
		if
#ifdef ONLY_AT_A_START
		:: m.anchored && m.step != synced ->
#else
		:: m.anchored ->
#endif
			file[m.next] = value(m.boot, m.number); m.seen[m.next] = file[m.next];
#ifdef ONE_FILE
			file[1] = file[0]; m.seen[1] = file[0]
#else
			m.next = 1 - m.next
#endif
		:: else
		fi;
		if :: m.step == synced && m.proven -> acknowledged = acknowledged | m.batch :: else fi;
#ifdef STARTS_WITH_BOTH
		m.step = (m.step == recorded -> halfway : serving);
#else
		m.step = serving;
#endif
		m.passed = false; m.batch = 0
	}
	:: d_step { m.step == serving && made < BATCHES; m.batch = 1 << made; made++; m.step = formed }
	:: d_step {
		m.step == formed;
#ifdef SAVES_UNCHECKED
		m.step = checked
#else
		if :: unchanged -> m.step = checked :: else -> stop() fi
#endif
	}
	:: d_step { m.step == checked; m.number++; m.batches = m.batches | m.batch; m.step = synced }
	:: d_step { /* a round of the event loop, which answers for the store */
		m.step >= serving && m.proven;
#ifdef ANSWERS_UNCHECKED
		assert((acknowledged & ~m.batches) == 0);
#else
		assert(!unchanged || (acknowledged & ~m.batches) == 0);
#endif
#ifdef WITNESS
		assert(!restored || starts < STARTS || acknowledged != (1 << BATCHES) - 1)
#endif
	}
	:: d_step { m.step != down; stop() }
	:: d_step { !taken; taken = true; copyDisk(snapshot, m); copyMemory(snapshot, m) }
	:: d_step { taken && !restored; restored = true; copyDisk(m, snapshot); stop() }
	/* A run without an anchor has no defence against this. */
	:: d_step { taken && !restored && snapshot.wants; restored = true; copyDisk(m, snapshot); copyMemory(m, snapshot) }
	od
}
