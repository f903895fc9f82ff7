/*
 * Raising a group from level 1 to level 2, while hosts restart on either release,
 * leaders change and a learner is promoted. It follows level.go, follower.go and
 * membership.go in internal/raft, and admit and save in internal/store.
 *
 * The Raft underneath is coarse: an election is one step, and a follower takes
 * any prefix of a leader's log. Disks are honest. A leader may send anything to
 * anyone, since what it knows of a peer's release may be from an earlier boot.
 *
 * Checked after every step, in check().
 */

#define HOSTS   (VOTERS + 1) /* the last is the learner */
#define LEARNER VOTERS

#define only(i)      (1 << (i))
#define has(set, i)  (((set) >> (i)) & 1)
#define size(set)    (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))

/* The kinds of entry. */
#define NOOP     0
#define PROPOSE  1
#define ACTIVATE 2 /* of level 2, like every command that follows it */
#define PROMOTE  3

/* Entries are numbered from 1 as they are made. A log is named by its last entry. */
typedef Entry {
	byte term;
	byte chain, kinds /* the sets of entries, and of kinds, in the log that ends here */
};

typedef Host {
	byte term, last;
	bool upgraded;  /* it runs the new release */
	bool pinned;    /* its store's floor is level 2 */
	bool leads;
	byte commit;    /* a leader's: an entry of its own term, or 0 */
	byte heard      /* a leader's: the hosts that have told it of their pin */
};

Entry entry[ENTRIES + 1];
Host host[HOSTS];
byte entries, terms;
byte chosen;        /* the newest entry that is committed */

byte h, l, e, quorum; /* the choices of one step */
hidden byte i, set;

#define H host[h]
#define L host[l]
#define holds(x, kind) has(entry[x].kinds, kind)
#define voters(x)   (only(VOTERS) - 1 | holds(x, PROMOTE) << LEARNER)
#define majority(s, x) (2 * size((s) & voters(x)) > size(voters(x)))
#define asNew(a, b) (entry[a].term > entry[b].term || (entry[a].term == entry[b].term && a >= b))

inline check() {
	set = 0;
	for (i : 0 .. HOSTS - 1) { set = set | host[i].upgraded << i }
	for (i : 0 .. HOSTS - 1) {
		/* The old release never runs on a log that it cannot read. */
		assert(host[i].upgraded || !holds(host[i].last, ACTIVATE));
		/* Wherever the level is activated, no voter runs the old release, now or later. */
		assert(!holds(host[i].last, ACTIVATE) || (voters(host[i].last) & ~set) == 0);
		/* The way back closes only once the group has committed to the raise. */
		assert(!host[i].pinned || holds(chosen, PROPOSE))
	}
#ifdef WITNESS
	assert(!(holds(chosen, ACTIVATE) && holds(chosen, PROMOTE) && entry[chosen].term == TERMS));
#endif
	skip
}

inline resign(x) { x.leads = false; x.commit = 0; x.heard = 0 }

inline appendOwn(kind) {
	entries++;
	entry[entries].term = H.term;
	entry[entries].chain = entry[H.last].chain | only(entries);
	entry[entries].kinds = entry[H.last].kinds | only(kind);
	H.last = entries
}

inline elect() {
	set = 0;
	for (i : 0 .. HOSTS - 1) { set = set | asNew(H.last, host[i].last) << i }
	if
	:: has(quorum & voters(H.last), h) && (quorum & ~(set & voters(H.last))) == 0 && majority(quorum, H.last) ->
		terms++;
		for (i : 0 .. HOSTS - 1) {
			if
			:: has(quorum, i) -> host[i].term = terms; resign(host[i])
			:: else
			fi
		}
		H.leads = true; appendOwn(NOOP)
	:: else
	fi
}

/* Store.admit: the old release refuses a store whose floor is above it. */
#ifdef NO_FLOOR
#define mayRunOld true
#else
#define mayRunOld (!H.pinned)
#endif

/* pinPending */
#ifdef PIN_BEFORE_COMMIT
#define seesRaise holds(H.last, PROPOSE)
#else
#define seesRaise (holds(H.last, PROPOSE) && holds(chosen, PROPOSE))
#endif

/* What a reply says: reply and Synced. */
#if defined(REPORT_UNSYNCED_PIN)
#define reportsPin (H.pinned || (H.upgraded && seesRaise))
#else
#define reportsPin H.pinned
#endif

/* acceptable, and the pin that a write syncs before its entries. */
#if defined(RECEIVER_TRUSTS)
#define mayStore (!holds(e, ACTIVATE) || H.pinned || !H.upgraded)
#elif defined(ENTRIES_BEFORE_PIN)
#define mayStore (!holds(e, ACTIVATE) || H.upgraded)
#else
#define mayStore (!holds(e, ACTIVATE) || (H.upgraded && H.pinned))
#endif

/* mayReconfigure. A leader's entries are all changes here, so none may be uncommitted. */
#ifdef CHANGES_OVERLAP
#define mayReconfigure (H.leads && entries < ENTRIES && H.commit != 0)
#else
#define mayReconfigure (H.leads && entries < ENTRIES && H.commit == H.last)
#endif

/* activateLevel, which looks at the committed levels. */
#ifdef MAJORITY_ACTIVATES
#define unblocked majority(H.heard, H.last)
#else
#define unblocked ((voters(H.last) & ~H.heard) == 0)
#endif
#define mayActivate (holds(H.commit, PROPOSE) && !holds(H.last, ACTIVATE) && H.pinned && unblocked)

/* readyFor */
#if defined(PROMOTE_UNPINNED)
#define mayPromote true
#elif defined(CHANGES_OVERLAP)
#define mayPromote (!holds(H.commit, ACTIVATE) || has(H.heard, LEARNER))
#else
#define mayPromote (!holds(H.last, ACTIVATE) || has(H.heard, LEARNER))
#endif

inline advanceCommit() {
	set = 0;
	for (i : 0 .. HOSTS - 1) { set = set | (host[i].term == H.term && has(entry[host[i].last].chain, H.last)) << i }
	if
	:: majority(set, H.last) ->
		assert(has(entry[H.last].chain, chosen) || chosen == 0 || has(entry[chosen].chain, H.last));
		H.commit = H.last; chosen = (H.last > chosen -> H.last : chosen)
	:: else
	fi
}

inline follow() {
	if
	:: L.term > H.term -> H.term = L.term; resign(H)
	:: else
	fi;
	H.last = (e == 0 || has(entry[H.last].chain, e) -> H.last : e)
}

inline choose(x, from, to) { x = from; do :: x < to -> x++ :: break od; skip }

active proctype group() {
	do
	:: atomic {
		choose(h, 0, HOSTS - 1);
		if
		:: d_step { H.upgraded = true; resign(H) }
		:: d_step { mayRunOld -> H.upgraded = false; resign(H) }
		/* The first leader is host 0, since the voters are alike until then. */
		:: terms < TERMS && entries < ENTRIES && (terms > 0 || h == 0) -> choose(quorum, 1, only(HOSTS) - 1); d_step { elect(); skip }
		:: d_step { H.upgraded && seesRaise -> H.pinned = true }
		:: d_step { H.leads -> advanceCommit(); skip }
		:: d_step { mayReconfigure && !holds(H.last, PROPOSE) -> appendOwn(PROPOSE) }
		:: d_step { mayReconfigure && mayActivate -> appendOwn(ACTIVATE) }
		:: d_step { mayReconfigure && !holds(H.last, PROMOTE) && mayPromote -> appendOwn(PROMOTE) }
		:: choose(l, 0, HOSTS - 1);
			if
			:: d_step { L.leads && L.term == H.term && reportsPin -> L.heard = L.heard | only(h) }
			:: L.leads && L.term >= H.term ->
				choose(e, 0, entries);
				if
				:: d_step { has(entry[L.last].chain, e) && holds(e, ACTIVATE) && H.upgraded -> H.pinned = true }
				:: d_step { has(entry[L.last].chain, e) && mayStore -> follow(); skip }
				:: else
				fi
			:: else
			fi
		fi;
		skip; d_step { check(); h = 0; l = 0; e = 0; quorum = 0 }
	}
	od
}
