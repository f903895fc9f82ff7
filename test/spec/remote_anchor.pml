/*
 * One store and its anchor: internal/store/anchor.go.
 *
 * Two machines each have a disk and a mark, and may run at once. A process starts in three steps, acknowledges writes, raises the floor,
 * and stops in good order or is killed at any step. A machine reboots. A disk is saved at any step, and put back on either machine.
 * A write to the anchor may arrive after its process has died. The anchor is emptied, or restored from a backup.
 *
 * Checked: a store that is still proven holds every write that a proven store has acknowledged. A copy from before a floor is stale,
 * unless the anchor has lost that floor. A disk that was never put back is never stale. What unproven stores may do is standing.pml's part.
 */

typedef Disk { byte boot, prior, seen, sequence, generation; bit proven, whole, passed }
typedef Value { byte boot, sequence, generation; bit final }

#define SAVED 2
Disk disk[3];
Value anchor, backup, held[2], sent[2];   /* held is what a process last saw there, and sent is its write in flight */
byte markBoot[2], markSequence[2], step[2];
byte boots = 1, writes, restores, mishaps;
bit m;

#define DOWN    0
#define LOADED  1
#define WRITTEN 2
#define SERVING 3

#define d disk[m]
#define h held[m]
#define same(a, b) (a.boot == b.boot && a.sequence == b.sequence && a.generation == b.generation && a.final == b.final)
#define set(v, b, s, g, f) v.boot = b; v.sequence = s; v.generation = g; v.final = f
#define copy(v, w) set(v, w.boot, w.sequence, w.generation, w.final)
#define clear(v) set(v, 0, 0, 0, 0)
#define copyDisk(a, b) a.boot = b.boot; a.prior = b.prior; a.seen = b.seen; a.sequence = b.sequence; a.generation = b.generation; \
	a.proven = b.proven; a.whole = b.whole; a.passed = b.passed

#ifdef NO_FLOOR
#define behind false
#else
#define behind (d.sequence < h.sequence || d.generation < h.generation)
#endif

#ifdef ANY_RUN
#define doubted false
#else
#define doubted (h.boot != d.boot && h.boot != d.seen)
#endif

#if defined(FLOOR_PROVES)
#define proved (h.boot == d.boot)
#elif defined(PROVES_THE_NEXT_RUN)
#define proved h.final
#else
#define proved (h.final && (h.boot == d.boot || h.boot == d.seen && h.sequence == d.sequence))
#endif

#ifdef NO_COMPARE
#define swaps true
#else
#define swaps same(anchor, h)
#endif

#ifdef LOWERS_THE_FLOOR
#define lowers false
#else
#define lowers (anchor.sequence > d.sequence)
#endif

#define marked (markBoot[m] != 0 && (markBoot[m] == d.boot || markBoot[m] == d.prior) && d.sequence >= markSequence[m])

/* The limit: a disk and the anchor both go back to one run, and its final value or its mark is there too. */
#define together (mishaps > 0 && restores > 0 && (h.boot == d.boot || h.boot == d.seen) && (marked || h.final && h.sequence == d.sequence))
#define startsFromBackup(i) (step[i] == WRITTEN && same(backup, held[i]))
#ifdef RESTORED_TOGETHER
#define allowed true
#define mayRestore true
#else
#define allowed !together
#define mayRestore (restores == 0 || !startsFromBackup(0) && !startsFromBackup(1))
#endif

active proctype store() {
	d_step { d.boot = 1; d.seen = 1; d.proven = 1; d.whole = 1; markBoot[0] = 1; set(anchor, 1, 0, 0, 1) }
	do
	:: atomic {
		if :: m = 0 :: m = 1 fi;
		if
		:: d_step { step[m] == DOWN && d.boot != 0 && sent[m].boot == 0 && anchor.boot != 0 -> copy(h, anchor); step[m] = LOADED }
		:: d_step { step[m] == LOADED && behind -> assert(restores > 0); d.boot = 0; d.proven = 0; clear(h); step[m] = DOWN }
		:: d_step { step[m] == LOADED && !behind && boots <= STARTS && allowed ->
			assert(!d.passed || mishaps > 0);
			d.proven = d.proven && !doubted && (marked || proved);
#ifdef WITNESS
			assert(!(d.proven && !marked && writes == WRITES && boots == STARTS));
#endif
			d.prior = (marked -> markBoot[m] : 0); boots++; d.boot = boots; d.seen = h.boot; d.generation++;
			markBoot[m] = d.boot; markSequence[m] = d.sequence; step[m] = WRITTEN
		}
		:: d_step { step[m] == WRITTEN && swaps -> assert(d.whole || !d.proven); set(anchor, d.boot, d.sequence, d.generation, 0); copy(h, anchor); step[m] = SERVING }
#ifdef NO_GUARD
		:: d_step { step[m] == DOWN && d.boot != 0 && marked && boots <= STARTS -> boots++; step[m] = SERVING }   /* a start without the anchor */
#endif
		:: d_step { step[m] == SERVING && writes < WRITES ->
			writes++; d.sequence++; markSequence[m] = d.sequence;
			if
			:: d.proven -> assert(d.whole); disk[1 - m].whole = 0; disk[SAVED].whole = 0
			:: else
			fi
		}
		:: d_step { step[m] == SERVING && sent[m].boot == 0 -> set(sent[m], d.boot, d.sequence, d.generation, 0) }
		:: d_step { step[m] == SERVING && sent[m].boot == 0 -> d.generation++; set(sent[m], d.boot, d.sequence, d.generation, 1); step[m] = DOWN }
		:: d_step { sent[m].boot != 0 && swaps ->
			copy(anchor, sent[m]); copy(h, anchor); clear(sent[m]);
			disk[SAVED].passed = disk[SAVED].passed || disk[SAVED].boot != 0 && disk[SAVED].sequence < anchor.sequence
		}
		:: d_step { clear(sent[m]) }
		/* A running store replaces whatever it finds, unless that would lower the floor. */
		:: d_step { step[m] == SERVING && sent[m].boot == 0 && !lowers -> copy(h, anchor) }
		:: step[m] = DOWN
		:: d_step { step[m] == DOWN -> markBoot[m] = 0; markSequence[m] = 0 }
		:: d_step { disk[SAVED].boot == 0 && d.boot != 0 -> copyDisk(disk[SAVED], d) }
		:: d_step { step[m] == DOWN && disk[SAVED].boot != 0 && restores < RESTORES -> restores++; copyDisk(d, disk[SAVED]) }
		:: d_step { mishaps < MISHAPS && backup.boot == 0 -> copy(backup, anchor) }
		:: d_step { mishaps < MISHAPS && mayRestore -> mishaps++; copy(anchor, backup); clear(backup) }   /* with no backup, it is emptied */
		fi;
		d_step {
			if
			:: step[m] == DOWN && sent[m].boot == 0 -> clear(h)
			:: else
			fi;
			m = 0
		}
	}
	od
}
