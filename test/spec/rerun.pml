/*
 * What a recovery that was cut off may undo: fleet/origins.go, fleet/recovery_plan.go, and provisional and yieldTo in internal/replica/recorded.go.
 *
 * Three voters have one history, whose log is a count of acknowledged writes. Hosts stop and start at any time. A run of the command chooses a
 * survivor among those that are up, rebuilds it, and may be cut off before the record. The model ends with the record.
 *
 * Checked: no replica is stopped for a recovery that is on no record. Until the record, some replica has every acknowledged write.
 * And a recovery is recorded only if no majority of the old history is up, and no host that is up has a write that the survivor lacks.
 */

#define HOSTS 3

bool up[HOSTS], rebuilt[HOSTS];
byte holds[HOSTS];   /* the writes in the host's log, or in the origin of its rebuilt replica */
byte written, h, o;
byte paused;   /* 1 + a deposed leader that has not noticed, or 0 */

#define old(i) (up[i] && !rebuilt[i])
#define majority (old(0) + old(1) + old(2) >= 2)
#define leads(i) (old(i) && majority && holds[i] == written)
#define newer(i, j) (up[i] && holds[i] > holds[j])
#define newest(j) (!newer(0, j) && !newer(1, j) && !newer(2, j))

#ifdef RERUN_PREFERS_THE_SURVIVOR
#define chosen (up[h] && (rebuilt[h] || !majority && newest(h)))
#else
#define chosen (up[h] && !majority && newest(h))
#endif

/* IsOutlivedBy */
#ifdef YIELDS_TO_ANY_LEADER
#define outlives (leads(o) || old(o) && paused == o + 1)
#else
#define outlives (leads(o) || old(o) && paused == o + 1 && holds[o] >= holds[h])
#endif

inline choose(v) { v = 0; do :: v < HOSTS - 1 -> v++ :: break od; skip }

active proctype fleet() {
	do
	:: atomic {
		choose(h); choose(o);
		if
		:: up[h] = !up[h]
		:: d_step { leads(h) && old(o) && o != h && written < WRITES -> written++; holds[h] = written; holds[o] = written }
		:: d_step { leads(h) && old(o) -> holds[o] = written }
		:: d_step { leads(h) -> paused = h + 1 }
		:: d_step { chosen -> rebuilt[h] = true }
		:: d_step { up[h] && rebuilt[h] && old(o) ->
#ifdef ANNOUNCES_UNRECORDED
			assert(false);   /* host o stops */
#endif
			if
			:: outlives -> assert(holds[o] >= holds[h]); rebuilt[h] = false; holds[h] = 0
			:: else
			fi
		}
		:: chosen && rebuilt[h] ->
			assert(!majority && newest(h));
#ifdef WITNESS
			assert(holds[h] == written);
#endif
			break
		fi;
		assert(holds[0] == written || holds[1] == written || holds[2] == written);
		h = 0; o = 0
	}
	od
}
