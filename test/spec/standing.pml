/*
 * The standing rule: Raft on disks that may be wiped, or put back to an older copy.
 * It follows quorum.go, standing.go, election.go and follower.go in internal/raft.
 *
 * There are no channels. A campaign's requests stay deliverable for ever, to anyone,
 * in any order, even after its host has moved on. A reply counts from the moment
 * it is made until the campaign ends, whatever becomes of its sender. That covers
 * every loss, delay and repeat.
 *
 * Checked: a term has one leader, and all that is ever committed lies on one log.
 */

#define MAJORITY (HOSTS / 2 + 1)
#define STALE    0
#define UNPROVEN 1
#define PROVEN   2

#define only(i)      (1 << (i))
#define has(set, i)  (((set) >> (i)) & 1)
#define size(set)    (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))

/* Who has agreed to something, and which of them were proven. */
typedef Tally { byte counted, proven };

/* Entries are numbered from 1 as they are made. A log is named by its last entry. */
typedef Entry {
	byte term;
	byte chain;     /* the set of entries in the log that ends here */
	Tally acks
};

/* A campaign, and the leadership that it may become. */
typedef Campaign {
	byte host, term, last;
	bool running, won;
	byte committed; /* a set of entries */
	Tally votes
};

typedef Host {
	byte term, vote, last;
	byte standing = PROVEN;
	byte born;      /* while it is not proven: how many entries were made before its boot */
	byte missed     /* while it is unproven: how many campaigns began before its boot */
};

Entry entry[ENTRIES + 1];
Campaign campaign[CAMPAIGNS];
Host host[HOSTS];
byte entries, campaigns, wipes, restores;
byte chosen;        /* every entry that anyone has taken to be committed */
byte touched;       /* hosts are alike until they first act, so they first act in order */

byte h, c, e, t;    /* the choices of one step */
hidden byte i, j, knows;

#define H host[h]
#define C campaign[c]
#define chain(x)   entry[x].chain
#define asNew(a, b) (entry[a].term > entry[b].term || (entry[a].term == entry[b].term && a >= b))

/* A vote is never repeated, so only the broken variants need to know whom it was for. */
#if defined(VOTES_REPEAT) || defined(VOTES_NAME_NO_BOOT)
#define ballot(x) ((x) + 1)
#else
#define ballot(x) 1
#endif

/* tally.enough */
#if defined(NO_PLUS_ONE)
#define enough(y) (size(y.counted) >= MAJORITY)
#elif defined(MAJORITY_PLUS_ONE)
#define enough(y) (size(y.proven) >= MAJORITY || size(y.counted) > MAJORITY)
#else
#define enough(y) (size(y.proven) >= MAJORITY || size(y.counted) == HOSTS)
#endif

/* peer.weight */
#if defined(STALE_COUNTS)
#define weight (H.standing == STALE -> PROVEN : H.standing)
#elif defined(ANY_BOOT_COUNTS)
#define weight H.standing
#else
#define weight (H.standing == UNPROVEN && c < H.missed -> STALE : H.standing)
#endif

inline count(y) {
	y.counted = y.counted | (weight != STALE) << h;
	y.proven = y.proven | (weight == PROVEN) << h
}

inline clear(y) { y.counted = 0; y.proven = 0 }

inline commit(log) {
	assert((log & chosen) == chosen || (log & chosen) == log);
	chosen = chosen | log
}

/* The host stops campaigning or leading. */
inline resign() {
	for (i : 0 .. CAMPAIGNS - 1) {
		if
		:: campaign[i].running && campaign[i].host == h ->
			campaign[i].running = false; clear(campaign[i].votes);
			for (j : 1 .. ENTRIES) {
				if
				:: campaign[i].won && entry[j].term == campaign[i].term -> clear(entry[j].acks)
				:: else
				fi
			}
		:: else
		fi
	}
}

inline enterTerm(new) {
	if
	:: new > H.term -> H.term = new; H.vote = 0; resign()
	:: else
	fi
}

inline win() {
	for (i : 0 .. CAMPAIGNS - 1) { assert(!(campaign[i].won && campaign[i].term == C.term)) }
	C.won = true; clear(C.votes)
}

/* startElection. Any later term will do, since the host may have heard of those between. */
inline stand() {
	c = campaigns; campaigns++;
	enterTerm(t);
	H.vote = ballot(h);
	C.host = h; C.term = t; C.last = H.last; C.running = true;
	count(C.votes);
#ifdef VOTES_NAME_NO_BOOT
	for (i : 0 .. HOSTS - 1) {
		C.votes.proven = C.votes.proven | (host[i].term == t && host[i].vote == ballot(h) && host[i].standing == PROVEN) << i
	}
	if
	:: size(C.votes.proven | only(h)) == HOSTS -> win()
	:: else
	fi
#endif
}

/* onVote, castVote and onVoteReply */
#ifdef VOTES_REPEAT
#define free (H.vote == 0 || H.vote == ballot(C.host))
#else
#define free (H.vote == 0)
#endif
#ifdef STALE_COUNTS
#define mayVote true
#else
#define mayVote (H.standing != STALE)
#endif
#define grants (!C.won && h != C.host && mayVote && (C.term > H.term || (C.term == H.term && free)) && asNew(C.last, H.last))

inline grant() {
	enterTerm(C.term);
	H.vote = ballot(C.host);
	if
	:: C.running ->
		count(C.votes);
		if
		:: enough(C.votes) -> win()
		:: else
		fi
	:: else
	fi
}

/* An entry is a write, and also the Rejoin of every boot that has begun before it. */
inline propose() {
	entries++; e = entries;
	entry[e].term = C.term; chain(e) = chain(C.last) | only(e);
	C.last = e; H.last = e;
	count(entry[e].acks)
}

/* onAppend, acknowledge and advanceCommit, for the leader's log up to e; then checkRejoined. */
#define accepts (C.won && C.term >= H.term && (h != C.host || C.running))

#define healed (host[0].standing + host[1].standing + host[2].standing == 3 * PROVEN)

inline append() {
	enterTerm(C.term);
	H.last = (has(chain(H.last), e) -> H.last : e);
	for (i : 1 .. ENTRIES) {
		if
		:: C.running && has(chain(e), i) && entry[i].term == C.term && !has(C.committed, i) ->
			count(entry[i].acks);
			if
			:: enough(entry[i].acks) -> C.committed = chain(i); commit(chain(i)); clear(entry[i].acks)
			:: else
			fi
		:: else
		fi
	}
	knows = 0;
	for (i : 0 .. CAMPAIGNS - 1) { knows = knows | (campaign[i].term <= C.term -> campaign[i].committed : 0) }
	if
#ifdef NO_REJOIN
	:: H.standing != PROVEN && e == C.last && (knows & chain(e)) != 0 -> H.standing = PROVEN; H.born = 0; H.missed = 0
#else
	:: H.standing != PROVEN && (knows & chain(e)) >> (H.born + 1) != 0 -> H.standing = PROVEN; H.born = 0; H.missed = 0
#endif
	:: else
	fi;
#ifdef WITNESS
	assert(!(wipes == WIPES && restores == RESTORES && H.term == CAMPAIGNS && size(chosen) == ENTRIES && healed))
#endif
}

/* The host starts again with log e, and has forgotten every promise. */
inline lose(to) {
	resign();
	H.last = e; H.term = entry[e].term; H.vote = 0; H.standing = to; H.born = entries;
	H.missed = (to == UNPROVEN -> campaigns : 0)
}

/* The assumption: only a minority at a time has old disks that nothing has noticed. */
#ifdef OLD_MAJORITY
#define mayRestore true
#else
#define old(k)     (k < HOSTS && k != h && host[k % HOSTS].standing == UNPROVEN)
#define mayRestore (old(0) + old(1) + old(2) + old(3) + old(4) < (HOSTS - 1) / 2)
#endif

#define leads (C.won && C.running && C.host == h)

inline choose(x, from, to) { x = from; do :: x < to -> x++ :: break od; skip }

active proctype group() {
	do
	:: atomic {
		choose(h, 0, touched);
		if
		:: campaigns < CAMPAIGNS && H.standing != STALE && H.term < CAMPAIGNS ->
			choose(t, H.term + 1, CAMPAIGNS); d_step { stand(); skip }
		:: campaigns > 0 ->
			choose(c, 0, campaigns - 1);
			if
			:: d_step { grants -> grant(); skip }
			:: d_step { leads && entries < ENTRIES -> propose() }
			:: accepts && entries > 0 ->
				choose(e, 1, entries);
				if
				:: d_step { has(chain(C.last), e) -> append(); skip }
				:: else -> goto idle
				fi
			:: else -> goto idle
#ifdef HEARTBEAT_COMMITS
			/* The leader remembers an acknowledgement, and the follower believes its commit index. */
			:: d_step { H.standing == UNPROVEN && C.term >= H.term && size(chain(H.last)) <= size(C.committed) -> commit(chain(H.last)) }
#endif
			fi
		:: d_step { wipes < WIPES -> wipes++; lose(STALE) }
		:: restores < RESTORES && mayRestore -> choose(e, 0, entries); d_step { restores++; lose(UNPROVEN) }
		:: else -> goto idle
		fi;
		touched = touched + (h == touched && h < HOSTS - 1);
idle:		h = 0; c = 0; e = 0; t = 0
	}
	od
}
