/*
 * Old disks from before a group grew: rollcall.go in internal/raft.
 *
 * A group begins with FIRST voters among HOSTS hosts. One leader appends up to ENTRIES entries, so a log is a length. Each entry
 * adds a learner, promotes one, or is a write. Each member takes it or falls behind, and may catch up with a later one.
 * With REMOVES it may remove a voter instead of writing, and with DEMOTES demote one.
 * At any point the leader dies, a minority of disks is put back, and the model ends with the next election. Any host may be silent.
 *
 * A removed host stays away, or knows of its removal. With ERASED it may answer from an empty disk, and with RETURNS from the log that it had.
 *
 * With ASKS an old disk knows every host, and withholds its vote while two are silent: raft.Unanswered. A host has a note that shows
 * a disk to be old if both were members at an entry that both had, and the old disk lacks.
 *
 * With EXCUSES, a set of hosts that were dead until they were added, a disk from before then does not count those among the silent.
 *
 * With FORKS a candidate's log may end in one more entry, which a deposed leader never committed, and which makes a voter a learner.
 * With REMOVES_AT_ONCE that entry removes the voter.
 *
 * Checked: the next leader has every committed entry.
 */

#define only(i)       (1 << (i))
#define has(set, i)   (((set) >> (i)) & 1)
#define size(set)     (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define most(set, of) (2 * size((set) & (of)) > size(of))
#define minority(of)  ((size(of) - 1) / 2)

/* The first PROMPT hosts never fall behind, which keeps the larger searches small. */
#ifndef PROMPT
#define PROMPT 0
#endif

#ifdef FORKS
#define FORKED HOSTS
#else
#define FORKED 0
#endif

#ifndef MAY_BE_SILENT
#define MAY_BE_SILENT 1
#endif

byte voters[ENTRIES + 1], learners[ENTRIES + 1];   /* as of each entry */
byte last[HOSTS];
byte head, committed;
byte next = FIRST, addedAt;                        /* the next host to be added, and the entry that added the one before */
byte since[HOSTS];
byte old;                                          /* the hosts whose disks were put back */

bool shrunk, exempted;                             /* the last change took a voter away; a growth has needed that */

#define removed ((only(next) - 1) & ~voters[committed] & ~learners[committed] & ~learners[head])

byte had[HOSTS];                                   /* where the log of an old disk ended before it was put back */

byte h, x;
hidden byte j, knowing, forked, itsVoters, itsLearners;
hidden byte i, c, holders, granted, asked, objecting, skips, erased;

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
	for (forked : 0 .. FORKED) {
		/* The next leader has begun with an entry that changes nothing. */
		itsVoters = voters[last[c]]; itsLearners = learners[last[c]];
		if
		:: forked > 0 && last[c] < head && voters[last[c] + 1] == itsVoters && learners[last[c] + 1] == itsLearners && has(itsVoters, forked - 1) ->
			itsVoters = itsVoters & ~only(forked - 1);
#ifndef REMOVES_AT_ONCE
			itsLearners = itsLearners | only(forked - 1)
#endif
		:: else
		fi;
		granted = 0;
		for (i : 0 .. HOSTS - 1) { granted = granted | (last[i] <= last[c]) << i }
#ifdef ASKS
		for (i : 0 .. HOSTS - 1) {
			knowing = 0;
			for (j : 0 .. HOSTS - 1) { knowing = knowing | (has(old, i) && last[j] > last[i] && since[j] <= had[i]) << j }
#ifdef ERASED
			knowing = knowing & ~removed;
#endif
#ifdef EXCUSES
			for (j : FIRST .. HOSTS - 1) { knowing = knowing & ~((has(EXCUSES, j) && last[i] <= since[j]) << j) }
#endif
			granted = granted & ~((size(knowing) > MAY_BE_SILENT) << i)
		}
#endif
		asked = itsLearners;
#ifndef RETURNS
		granted = granted & ~removed;
#endif
		/* lastForRollCall: a learner by both logs shows only what it knows to be committed, which may be nothing. */
		objecting = asked & ~granted;
		for (i : 0 .. HOSTS - 1) { objecting = objecting & ~((has(itsLearners, i) && !has(voters[last[i]], i)) << i) }
#ifndef RETURNS
		objecting = objecting | asked & removed;
#endif
#ifdef ERASED
		erased = asked & removed;
#else
		erased = 0;
#endif
		objecting = objecting & ~erased;
#if defined(NO_ROLL_CALL)
		skips = HOSTS;
#elif defined(SKIPS_TWO)
		skips = 2;
#elif defined(SKIPS_BESIDE_AN_EMPTY)
		skips = size(asked & ~erased) <= 1 && size(itsVoters) % 2 == 1;
#elif defined(SKIPS_A_LEARNER)
		skips = 1;
#else
		skips = size(itsLearners) <= 1 && (size(itsVoters) % 2 == 1 || (objecting & itsLearners) == 0);
#endif
		if
		:: has(itsVoters & granted, c) && (most(granted & ~old, itsVoters) ||
		   (granted & itsVoters) == itsVoters && size(itsVoters) > 2 && size(objecting) <= skips) ->
#ifdef NO_EXCUSE
			assert(last[c] >= committed);
#else
			/* If every learner answers, one that was erased passes for one that was never invited. */
			assert(last[c] >= committed || erased != 0 && objecting == 0);
#endif
#ifdef NEVER_EXEMPT
			assert(!exempted);
#endif
#ifdef WITNESS
			assert(size(old) < 2)
#endif
		:: else
		fi
	}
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
		:: has(learners[head], h) && last[h] >= since[h] && (x || shrunk) ->
			append(voters[head] | only(h), learners[head] & ~only(h));
#ifdef NEVER_EXEMPT
			exempted = exempted || !x;
#endif
#ifndef STAYS_EXEMPT
			shrunk = false
#endif
#if defined(REMOVES)
		:: has(voters[head], h) && h >= 2 && size(voters[head]) > 3 -> append(voters[head] & ~only(h), learners[head]); shrunk = true
#elif defined(DEMOTES)
		:: has(voters[head], h) && h >= 2 && size(voters[head]) > 3 -> append(voters[head] & ~only(h), learners[head] | only(h)); shrunk = true
#else
		:: h == 0 -> append(voters[head], learners[head])
#endif
		:: else -> goto done
		fi;
		for (h : 0 .. HOSTS - 1) {
			if
			:: has(voters[head] | learners[head], h) -> last[h] = head
			:: h >= PROMPT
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
			:: size(old) < minority(voters[committed]) && last[h] > 0 -> choose(x, 0, last[h] - 1); had[h] = last[h]; last[h] = x; old = old | only(h)
			:: skip
			fi
		}
		skip;
		d_step {
			elect();
			for (i : 0 .. HOSTS - 1) { last[i] = 0; had[i] = 0 }
			old = 0; x = 0
		}
	}
done:
	skip
}
