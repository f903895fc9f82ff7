/*
 * Old disks from before a group grew: rollcall.go in internal/raft.
 *
 * A group begins with FIRST voters among HOSTS hosts. One leader appends up to ENTRIES entries, so a log is a length. Each entry
 * adds a learner, promotes one, or is a write. Each member takes it or falls behind, and may catch up with a later one.
 * At any point the leader dies, a minority of disks is put back, and the model ends with the next election. Any host may be silent.
 *
 * Checked: the next leader has every committed entry.
 */

#define only(i)       (1 << (i))
#define has(set, i)   (((set) >> (i)) & 1)
#define size(set)     (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define most(set, of) (2 * size((set) & (of)) > size(of))
#define minority(of)  ((size(of) - 1) / 2)

byte voters[ENTRIES + 1], learners[ENTRIES + 1];   /* as of each entry */
byte last[HOSTS];
byte head, committed;
byte next = FIRST, addedAt;                        /* the next host to be added, and the entry that added the one before */
byte since[HOSTS];
byte old;                                          /* the hosts whose disks were put back */

byte h, x;
hidden byte i, c, holders, granted, asked, objecting, skips;

inline choose(v, from, to) { v = from; do :: v < to -> v++ :: break od; skip }

inline hold(entry) {
	holders = 0;
	for (i : 0 .. HOSTS - 1) { holders = holders | (last[i] >= entry) << i }
}

/* mayOutgrow, with holders being those that have heard of the newest voter */
#ifdef GROWS_UNHEARD
#define mayOutgrow true
#else
#define mayOutgrow (size(voters[head]) < 3 || size(voters[head]) % 2 == 1 || (holders & voters[head]) == voters[head])
#endif

inline append(newVoters, newLearners) {
	voters[head + 1] = newVoters; learners[head + 1] = newLearners; head++
}

/* Every host that would refuse or object is silent instead, which is the worst case. Only the old disks are unproven. */
inline elect() {
	for (c : 0 .. HOSTS - 1) {
		granted = 0;
		for (i : 0 .. HOSTS - 1) { granted = granted | (last[i] <= last[c]) << i }
		asked = learners[last[c]];
		/* lastForRollCall: a learner by both logs shows only what it knows to be committed, which may be nothing. */
		objecting = asked & ~granted;
		for (i : 0 .. HOSTS - 1) { objecting = objecting & ~((has(learners[last[c]], i) && !has(voters[last[i]], i)) << i) }
#if defined(NO_ROLL_CALL)
		skips = HOSTS;
#elif defined(SKIPS_TWO)
		skips = 2;
#elif defined(SKIPS_A_LEARNER)
		skips = 1;
#else
		skips = size(learners[last[c]]) <= 1 && (size(voters[last[c]]) % 2 == 1 || (objecting & learners[last[c]]) == 0);
#endif
		if
		:: has(voters[last[c]], c) && (most(granted & ~old, voters[last[c]]) ||
		   (granted & voters[last[c]]) == voters[last[c]] && size(voters[last[c]]) > 2 && size(objecting) <= skips) ->
			assert(last[c] >= committed);
#ifdef WITNESS
			assert(size(old) < 2)
#endif
		:: else
		fi
	}
}

active proctype group() {
	voters[0] = only(FIRST) - 1;
	do
	:: atomic {
		head == committed && head < ENTRIES;
		choose(h, 0, HOSTS - 1);
		d_step {
			addedAt = since[h];
			for (i : 0 .. HOSTS - 1) { addedAt = (has(voters[head], i) && since[i] > addedAt -> since[i] : addedAt) }
			hold(addedAt); x = mayOutgrow; addedAt = 0
		}
		if
		:: h == next -> append(voters[head], learners[head] | only(h)); since[h] = head; next++
		:: has(learners[head], h) && last[h] >= since[h] && x -> append(voters[head] | only(h), learners[head] & ~only(h))
		:: h == 0 -> append(voters[head], learners[head])
		:: else -> goto done
		fi;
		for (h : 0 .. HOSTS - 1) {
			if
			:: has(voters[head] | learners[head], h) -> last[h] = head
			:: skip
			fi
		}
		h = 0; x = 0;
		d_step { hold(head); committed = (most(holders, voters[head]) -> head : committed) }
	}
	:: break
	od;
	atomic {
		for (h : 0 .. HOSTS - 1) {
			if
			:: size(old) < minority(voters[committed]) && last[h] > 0 -> choose(x, 0, last[h] - 1); last[h] = x; old = old | only(h)
			:: skip
			fi
		}
		skip;
		d_step {
			elect();
			for (i : 0 .. HOSTS - 1) { last[i] = 0 }
			old = 0; x = 0
		}
	}
done:
	skip
}
