/*
 * How the forced recoveries of one group are ordered: fleet/recovery.go, fleet/recorded_recoveries.go and internal/replica/recorded.go.
 *
 * Each host holds the group alone, in a history that is named by its epoch. A run of the command reserves an epoch, has a survivor rebuild
 * the group under that, and records it. It may be cut off after any step. Runs do not overlap, since each holds the claim.
 * The clock shows anything, unless the directory can be restored: it then forgets everything, and the clock must be ahead of every epoch.
 *
 * Checked: no two histories have one epoch. The history that a run records is the latest of all. A history that answers was recorded, and
 * is not before any that its host has heard of. And a host that has been in touch with a restored directory has taught it its record.
 */

#define HOSTS 3
#define max(a, b) ((a) > (b) -> (a) : (b))

byte epoch[HOSTS];   /* of the host's replica */
byte heard[HOSTS];   /* the last recovery on the host's record */
byte reserved, recorded;   /* in the directory */

byte survivor, step, given;   /* of the run */
#define IDLE     0
#define RESERVED 1
#define REBUILT  2

byte runs, restores, highest;
unsigned made : 16, everRecorded : 16;   /* sets of epochs */
byte h, clock;

#define has(set, e) (((set) >> (e)) & 1)

inline choose(v, from, to) { v = from; do :: v < to -> v++ :: break od; skip }

#ifdef NOT_RESERVED
#define latest max(recorded, epoch[h])
#else
#define latest max(max(recorded, reserved), epoch[h])
#endif

/* isCutOff, and Client.rebuild, which does it again if a later run was begun, or may have been. */
#ifdef FINISHES_AN_EARLIER_RUN
#define mayFinish (epoch[h] > recorded)
#else
#define mayFinish (epoch[h] > recorded && epoch[h] == reserved)
#endif

/* heedRecoveries and unrecorded */
#ifdef SERVES_UNRECORDED
#define serves (epoch[h] >= heard[h])
#else
#define serves (epoch[h] == heard[h])
#endif

active proctype fleet() {
	do
	:: atomic {
		choose(h, 0, HOSTS - 1);
		if
		:: step == IDLE && runs < RUNS ->
#if RESTORES > 0 && !defined(CLOCK_GOES_BACK)
			clock = highest + 1;
#else
			choose(clock, 0, 3);
#endif
			d_step { runs++; survivor = h; given = max(latest + 1, clock); reserved = given; highest = max(highest, given); step = RESERVED }
		:: d_step { step == IDLE && mayFinish -> survivor = h; step = REBUILT }
		:: d_step { step == RESERVED -> assert(!has(made, given)); made = made | 1 << given; epoch[survivor] = given; step = REBUILT }
		:: d_step { step == REBUILT ->
			assert(made >> epoch[survivor] == 1);
			recorded = epoch[survivor]; everRecorded = everRecorded | 1 << recorded; step = IDLE
		}
		:: step = IDLE   /* it is cut off, or the survivor refuses */
		:: d_step {
#ifndef NOT_LEARNED_BACK
			recorded = max(recorded, heard[h]);
#endif
			heard[h] = max(heard[h], recorded);
			assert(recorded >= heard[h])
		}
		:: d_step { step == IDLE && restores < RESTORES -> restores++; reserved = 0; recorded = 0 }
		:: d_step { epoch[h] != 0 && serves ->
			assert(has(everRecorded, epoch[h]) && epoch[h] >= heard[h]);
#ifdef WITNESS
			assert(runs < RUNS || restores < RESTORES)
#endif
		}
		fi;
		h = 0; clock = 0
	}
	od
}
