/*
 * Epochs that are struck out of the record of recoveries: Recoveries in internal/replica, and strikeLastEpochs in fleet.
 *
 * A record is a set of epochs and a set of marks, and records merge by union. True recoveries get epochs below STRIKABLE. A member's
 * key adds up to LIES epochs from STRIKABLE up, or marks for any epoch, to any record. A recovery first strikes out what it finds there.
 *
 * Checked: a host heeds at most one of the histories on its record, and none that is before a true recovery of which it has heard.
 * A recovery always finds an epoch, and its history is then the directory's last.
 */
#define STRIKABLE 4
#define TOP       5
#define RECORDS   3   /* the directory's, and those of two hosts */

#define has(set, e) (((set) >> (e)) & 1)
#define high        (255 << STRIKABLE & 255)

byte epochs[RECORDS], marks[RECORDS];
byte made, runs, lies;   /* made has the epochs of the true recoveries */
byte r, o, e;
hidden byte i, last;

#ifdef STRIKES_ANY_EPOCH
#define counted(x) (epochs[x] & ~marks[x])
#else
#define counted(x) (epochs[x] & ~(marks[x] & high))
#endif

inline findLast(x) {
	last = 0;
	for (i : 1 .. TOP) { last = (has(counted(x), i) -> i : last) }
}

#ifdef STRUCK_ONE_SERVES
#define gaveUp(x, old) (old != last && counted(x) >> old > 1)
#else
#define gaveUp(x, old) (old != last && (has(epochs[x], old) || counted(x) >> old > 1))
#endif

inline choose(v, to) { v = 0; do :: v < to -> v++ :: break od; skip }

active proctype fleet() {
	do
	:: atomic {
		choose(r, RECORDS - 1); choose(o, RECORDS - 1); choose(e, TOP);
		if
		:: d_step { lies < LIES && e >= STRIKABLE -> lies++; epochs[r] = epochs[r] | 1 << e }
		:: d_step { lies < LIES -> lies++; marks[r] = marks[r] | 1 << e }
		:: d_step { epochs[r] = epochs[r] | epochs[o]; marks[r] = marks[r] | marks[o] }
		:: d_step { runs < RUNS ->
			runs++;
#ifndef NO_STRIKES
			marks[0] = marks[0] | epochs[0] & high;
#endif
			findLast(0); assert(last < TOP);
			e = last + 1; made = made | 1 << e; epochs[0] = epochs[0] | 1 << e;
			findLast(0); assert(last == e);
#ifdef WITNESS
			assert(!has(epochs[0], TOP))
#endif
		}
		:: d_step { e == 0 || has(epochs[r], e) ->
			findLast(r);
			assert(gaveUp(r, e) || e == last && (epochs[r] & made) >> e <= 1)
		}
		fi;
		r = 0; o = 0; e = 0
	}
	od
}
