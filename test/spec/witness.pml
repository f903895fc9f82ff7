/*
 * What a replica withholds its vote from: witness.go and recovery.go in internal/raft.
 *
 * The other models let any vote be withheld, and so show that this is safe. This one shows what it gains where their
 * assumption is broken: any number of disks may be old, and an operator may vouch for them.
 *
 * One leader has made three entries, so a log is a length. Entry 2 changes the voters from the first BEFORE hosts to the
 * first AFTER. Then the leader dies, and the model ends with the next election. A pre-vote is one step. Timers are assumptions
 * about order: see listen and awaitsTurn.
 *
 * Checked, of a host that is up, is in touch with all, and has its own disk:
 * if it has a committed entry, the next leader has that; so too if it is a voter that has only heard of the commit, and nobody is vouched for.
 * And after a recovery, no election rests on a replica that has met it.
 */

#define HOSTS    (BEFORE > AFTER -> BEFORE : AFTER)
#define UNPROVEN 0
#define VOUCHED  1
#define PROVEN   2
#define NOBODY   5

#define only(i)       (1 << (i))
#define has(set, i)   (((set) >> (i)) & 1)
#define size(set)     (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define voters(last)  (only(((last) < 2 -> BEFORE : AFTER)) - 1)
#define most(set, of) (2 * size((set) & (of)) > size(of))

typedef Host {
	byte last, heard;
	byte standing = PROVEN;
	byte witness;   /* the log of one */
	bool listens, asked, askedInVain;
	bool met,       /* it has met the recovery */
	     metAtAVoter
};

Host host[5];
byte committed, knower, survivor = NOBODY;
byte restores, vouchings;

byte h, x;          /* the choices of one step */
hidden byte i, holders, counted, sure, unvouched, met;

#define H host[h]
#define K host[knower]

inline choose(v, from, to) { v = from; do :: v < to -> v++ :: break od; skip }

/* The leader's last state. An entry is committed by the voters that it brings, and the change by those before it too. */
inline hold(entry) {
	holders = 0;
	for (i : 0 .. HOSTS - 1) { holders = holders | (host[i].last >= entry) << i }
}

inline commit() {
	hold(1); committed = most(holders, voters(1));
	hold(2); committed = committed + (committed == 1 && most(holders, voters(1)) && most(holders, voters(2)));
	hold(3); committed = committed + (committed == 2 && most(holders, voters(3)))
}

/* The knower asks its voters, if it is one by its own log, and is not the survivor. */
#define isAsked(v) (v != knower && knower != survivor && has(voters(K.last), knower) && has(voters(K.last), v))

/* noteWitness */
inline ask(inVain) {
	H.asked = true; H.askedInVain = H.askedInVain || inVain;
	if
#ifndef NEW_VOTERS_NOT_HEEDED
	:: K.last > H.last && H.standing != PROVEN && !has(voters(H.last), knower) -> H.witness = K.last
#endif
#ifndef OUTVOTED_AFTER_ITS_TURN
	:: K.last > H.last && H.standing == VOUCHED && inVain -> H.witness = K.last
#endif
	:: else
	fi
}

/* listenTime is long enough for a host that is up to ask. */
#ifdef NO_LISTENING
#define listen H.listens
#else
#define listen (H.listens && (H.asked || !isAsked(h)))
#endif

/* Another store of the survivor's host may answer for the old history: an old copy, or the original of a copy that was recovered. */
#if defined(OLD_COPY) || defined(ORIGINAL)
#define answers(v) true
#else
#define answers(v) (v != survivor)
#endif

/* MeetRecovery. Only the broken variants look at where it was met. */
inline meet() {
	H.met = true; H.metAtAVoter = has(voters(H.last), survivor); H.standing = UNPROVEN
}

/* withholdsFrom */
#ifdef HEARD_COMMIT_IGNORED
#define lacksHeard(v) false
#else
#define lacksHeard(v) (H.last < host[v].heard)
#endif
#if defined(SURVIVOR_BY_OWN_LOG)
#define heedsRecovery(v) (host[v].met && !host[v].metAtAVoter)
#elif defined(PROVEN_STORE_REFUTES)
#define heedsRecovery(v) (host[v].met && !(host[v].metAtAVoter && answers(survivor) && host[survivor].standing == PROVEN))
#else
#define heedsRecovery(v) host[v].met
#endif
#define grants(v) (answers(v) && H.last >= host[v].last && H.last >= host[v].witness && !host[v].listens && !lacksHeard(v) && !heedsRecovery(v))

/* tally.enough */
#define enough(proven, all) (most(proven, voters(H.last)) || (((all) & voters(H.last)) == voters(H.last) && size(voters(H.last)) > 2))

/* awaitsWitnesses: a voter that refuses gets a turn, which is long enough for it to ask everyone in vain. */
#define hadTurn(v) (v >= HOSTS || host[v].askedInVain || host[v].standing != VOUCHED || !isAsked(v))
#ifdef NO_TURN
#define awaitsTurn false
#else
#define awaitsTurn (has(voters(H.last), knower) && !has(counted, knower) && !(hadTurn(0) && hadTurn(1) && hadTurn(2) && hadTurn(3) && hadTurn(4)))
#endif

inline elect() {
	counted = 0; sure = 0; unvouched = 0; met = 0;
	for (i : 0 .. HOSTS - 1) {
		counted = counted | grants(i) << i;
		sure = sure | (grants(i) && host[i].standing != UNPROVEN) << i;
		unvouched = unvouched | (grants(i) && host[i].standing != VOUCHED) << i;
		met = met | host[i].met << i
	}
	if
	:: enough(sure & unvouched, unvouched) || (enough(sure, counted) && !awaitsTurn) ->
		assert(survivor != NOBODY || H.last >= committed || K.last < committed || !has(voters(K.last), knower));
		assert(vouchings > 0 || H.last >= K.heard || !has(voters(1) & voters(3), knower));
		assert(survivor == NOBODY || enough(sure & ~met, counted & ~met));
#ifdef WITNESS
		assert(restores < RESTORES || vouchings < VOUCHINGS)
#endif
	:: else
	fi
}

active proctype group() {
	atomic {
		for (h : 0 .. HOSTS - 1) { choose(x, 0, 3); H.last = x }
		commit();
#ifdef RECOVERY
		choose(survivor, 0, HOSTS - 1);
#ifdef OLD_COPY
		host[survivor].standing = UNPROVEN;
#endif
#else
		choose(knower, 0, HOSTS - 1);
		if
		:: K.heard = committed
		:: skip
		fi;
#endif
		h = 0; x = 0
	}
	do
	:: atomic {
		choose(h, 0, HOSTS - 1);
		if
		:: restores < RESTORES && h != knower ->
			choose(x, 0, H.last);
			d_step { restores++; H.last = x; H.standing = UNPROVEN; H.witness = 0; H.listens = true; H.asked = false; H.askedInVain = false }
		:: d_step { listen -> H.listens = false }
		:: d_step { isAsked(h) && H.standing != PROVEN -> ask(false); skip }
		:: d_step { isAsked(h) && H.standing != PROVEN -> ask(true); skip }
		/* An operator takes longer than a replica listens. */
		:: d_step { vouchings < VOUCHINGS && H.standing == UNPROVEN && !H.listens -> vouchings++; H.standing = VOUCHED; H.askedInVain = false }
		:: d_step { survivor != NOBODY && answers(h) && !H.met -> meet() }
		:: d_step { survivor != NOBODY && h != survivor && H.last < 3 -> H.last++ }   /* the old leader's next entry arrives late */
		:: d_step { answers(h) && has(voters(H.last), h) -> elect(); skip }
		:: skip
		fi;
		h = 0; x = 0
	}
	od
}
