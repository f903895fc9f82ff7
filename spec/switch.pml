/*
 * Mirroring a store onto a second backend and switching to it, there and back, while
 * writes go on and the process is killed or loses power at any step, recovery included.
 * On a stopped store, the old release may also take up its mirror without the authority.
 * It follows writer.go, reconcile.go, verify.go, verified.go, switch.go, rollback.go and
 * open.go in internal/store. Each step below is one system call, or one hold of Store.mu.
 *
 * The store has one group. An entry is the number of the write that made it, which
 * serves as its term. A copy may once be silently wrong, with the right term. The group
 * replaces its snapshot once.
 *
 * Checked: the authority holds exactly what was acknowledged, after a start (give or
 * take the write in flight) and whenever the writer is idle; and a mismatch is never
 * reported unless a copy was wrong. The one exception is a mirror that was taken up: it may
 * hold less, but then it is stale, and so has no part in any quorum (see standing.pml).
 * Stale or not, no authority ever holds a wrong entry, or lacks the snapshot that it names.
 */

/* A log is a number with four bits for each entry. */
#define at(log, n)     (((log) >> 4 * (n)) & 15)
#define upTo(log, n)   ((log) & ((1 << 4 * (n)) - 1))
#define length(log)    ((at(log, 0) != 0) + (at(log, 1) != 0) + (at(log, 2) != 0))
#define WRONG          8
#define sameTerm(a, b) (((a) & ~WRONG) == ((b) & ~WRONG))
#define min(a, b)      ((a) < (b) -> (a) : (b))

/* The disk. Backend 0 is the one that the old release has. */
short shown[2], synced[2];
bit record, syncedRecord;       /* the authority that STORE names */
bit names[2], syncedNames[2];   /* the snapshot, 0 or 1, that each backend's state names */
byte blobs[2] = 1;              /* a bit for each snapshot that it has */
bool stale;                     /* the standing in backend 0 */
byte saved;                     /* VERIFIED: the entries that were found equal */
bool savedEqual;                /* VERIFIED: the backends were equal, at a sync number */
bool savedLast;                 /* and that number is the last that was acknowledged */
bool evidence;                  /* the mark, or STORE after a clean stop, shows which is the last */
bool stoppedCleanly;

/* The process. */
mtype = { down, syncedFolder, serving, takingUp,
	idle, taken, applied, flushed,
	closed, unrelated, following, awaitingWriter, behindHold, copying, verifying, proved, decided, renamed, installed, mismatched }
mtype process = down, writer = idle, mirror = closed;
bool oldRelease;
bit authority, target;          /* target is where the writer's batch goes */
bool hold, replacing;
byte cut;                       /* the entries that the writer's batch keeps */
byte ledgerLast, ledgerIntact;  /* the account */
byte want, intact, checked;     /* the shadow. Its have is the mirror's length */

/* What the outside knows. */
short acked, inFlight;
byte writes;
bool corrupted;

#define A      shown[authority]
#define M      shown[1 - authority]
#define have   length(M)
#define up     (process == serving)
#define other  (1 - authority)
#define whole(b)      ((blobs[b] >> names[b]) & 1)
#define anyWrong(log) (((log) & 2184) != 0)     /* 0x888 */

/* ledger.rewritten */
#ifdef READ_PAST_REWRITE
#define moved(last) (length(A) < (last))
#else
#define moved(last) (ledgerIntact < (last) || (writer != idle && cut < ledgerLast))
#endif

inline forget() {
	process = down; writer = idle; mirror = closed; oldRelease = false; authority = 0; target = 0;
	hold = false; replacing = false; cut = 0; ledgerLast = 0; ledgerIntact = 0; want = 0; intact = 0; checked = 0
}

inline sync(b) { synced[b] = shown[b]; syncedNames[b] = names[b] }
inline lose(b) { shown[b] = synced[b]; names[b] = syncedNames[b] }

inline mend() {
#ifndef VERIFIED_OUTLIVES_CUT
	if
	:: min(intact, have) < saved -> saved = min(checked, intact); savedEqual = false; savedLast = false
	:: else
	fi;
#endif
	M = upTo(M, intact);
#ifndef VERDICT_OUTLIVES_CUT
	checked = min(checked, intact);
#endif
	intact = LENGTH
}

inline follow() {
	want = ledgerLast; intact = min(intact, ledgerIntact); ledgerIntact = LENGTH;
	if
	:: mirror != unrelated -> mend()
	:: else
	fi
}

/* lastAgreed trusts the last index at which the terms agree. */
#define agrees(n) ((n) < min(have, want) && sameTerm(at(A, n), at(M, n)))
#define agreed    (agrees(2) -> 3 : (agrees(1) -> 2 : (agrees(0) -> 1 : 0)))

#define mayCopy   ((mirror == following || mirror == copying) && have < want && !moved(want))
#define mayVerify ((mirror == following || mirror == verifying) && checked < have && !moved(have) && \
	upTo(synced[other], checked + 1) == upTo(M, checked + 1))

#ifdef NO_VERIFY
#define equal (have == want && have == length(A) && names[0] == names[1])
#else
#define equal (have == want && checked >= want && have == length(A) && names[0] == names[1])
#endif

active proctype store() {
	do
	/* Faults. */
	:: d_step { process != down -> forget() }
	:: atomic { forget();
		evidence = stoppedCleanly;
		if :: lose(0) :: sync(0) fi;
		if :: lose(1) :: sync(1) fi;
		if :: record = syncedRecord :: syncedRecord = record fi }

	:: d_step { up && writer == idle && savedLast -> forget(); stoppedCleanly = true }

	/* Rollback, by a release that cannot read backend 1. */
#ifdef TAKE_UP_WITHOUT_EVIDENCE
#define complete savedEqual
#else
#define complete (savedEqual && savedLast && evidence)
#endif
	:: d_step { process == syncedFolder && record == 1 && complete -> sync(0); process = takingUp }
	:: d_step { process == syncedFolder && record == 1 && !complete ->
#ifndef TAKE_UP_UNVERIFIED
		shown[0] = upTo(shown[0], saved);
#endif
#ifndef TAKE_UP_NOT_STALE
		stale = true;
#endif
		sync(0); savedEqual = false; savedLast = false; process = takingUp }
	:: d_step { process == takingUp -> record = 0; syncedRecord = 0; saved = 0; savedEqual = false; savedLast = false; process = down;
#ifdef WITNESS_TAKE_UP
		assert(stale || length(shown[0]) < LENGTH)
#endif
		}

	/* Store.start. */
	:: d_step { process == down -> process = syncedFolder;
#ifndef START_SKIPS_FOLDER_SYNC
		syncedRecord = record
#endif
		}
	:: atomic { process == syncedFolder ->
		if
		:: authority = record
#ifdef OLD_RELEASE_OPENS
		:: oldRelease = true
#else
		:: record == 0 -> oldRelease = true
#endif
		fi;
		sync(authority);
		assert(whole(authority) && !anyWrong(A));
		assert(A == acked || A == inFlight || authority == 0 && stale);
		/* A stale replica starts afresh: what it acknowledged before is its peers' to give back. */
		stale = stale && authority == 1; savedLast = savedLast && A == acked; evidence = true; stoppedCleanly = false;
		acked = A; inFlight = A; ledgerLast = length(A); process = serving }

	/* Store.Flush. The writer ends a hold that it has tired of, unless the switch is decided. */
#ifdef GIVE_UP_AFTER_DECIDING
	:: d_step { up && writer == idle && hold -> hold = false }
#else
	:: d_step { up && writer == idle && hold && !replacing -> hold = false }
#endif
	:: atomic { up && writer == idle && !hold && writes < WRITES ->
		assert(A == acked);
		if
		:: ledgerLast < LENGTH -> cut = ledgerLast
		:: ledgerLast > 0 -> cut = 0
		:: ledgerLast > 1 -> cut = 1
		:: ledgerLast > 2 -> cut = 2
		fi;
		writes++; target = authority; writer = taken }
	:: d_step { writer == taken -> inFlight = upTo(acked, cut) | writes << 4 * cut;
		shown[target] = upTo(shown[target], cut) | writes << 4 * cut; writer = applied }
	:: d_step { writer == applied -> synced[target] = shown[target]; writer = flushed }
	:: d_step { writer == flushed -> acked = inFlight; savedLast = false;
		ledgerIntact = (cut < ledgerLast -> min(ledgerIntact, cut) : ledgerIntact); ledgerLast = cut + 1;
		cut = 0; target = 0; writer = idle; assert(A == acked) }

	/* A new snapshot, whose state is synced at once. */
	:: d_step { up && writer == idle && !hold && names[authority] == 0 ->
		blobs[authority] = 2; names[authority] = 1; sync(authority); savedLast = false }

	/* The mirror: attach, relate, follow, copy, verify and sync, in any order. */
	:: d_step { up && !oldRelease && mirror == closed ->
		mirror = unrelated; want = ledgerLast; ledgerIntact = LENGTH; intact = LENGTH; checked = saved; sync(other) }
	:: d_step { mirror == unrelated && !moved(min(have, want)) ->
		intact = min(intact, agreed); mend(); stale = false; mirror = following }
	/* The snapshot comes first, then the state, and the old snapshot goes once that is synced. */
	:: d_step { mirror == following -> blobs[other] = blobs[other] | 1 << names[authority] }
#ifdef STATE_BEFORE_SNAPSHOT
	:: d_step { mirror == following -> names[other] = names[authority] }
#else
	:: d_step { mirror == following && ((blobs[other] >> names[authority]) & 1) -> names[other] = names[authority] }
#endif
#ifdef SNAPSHOT_DELETED_EARLY
	:: d_step { mirror == following && blobs[other] == 3 && names[other] == 1 && names[authority] == 1 -> blobs[other] = 2 }
#else
	:: d_step { mirror == following && blobs[other] == 3 && syncedNames[other] == 1 && names[authority] == 1 -> blobs[other] = 2 }
#endif
	:: d_step { mirror == following -> saved = checked;
		savedEqual = equal && M == synced[other] && syncedNames[other] == names[other] && whole(other) &&
			ledgerIntact == LENGTH && writer == idle;
		savedLast = savedEqual }
	:: d_step { mirror == unrelated || mirror == following -> follow() }
	:: d_step { mayCopy -> M = M | at(A, have) << 4 * have }
	:: d_step { mayCopy && !corrupted -> corrupted = true; M = M | (at(A, have) | WRONG) << 4 * have }
	:: d_step { mayVerify && at(A, checked) == at(M, checked) -> checked++ }
	:: d_step { mayVerify && at(A, checked) != at(M, checked) -> assert(corrupted); mirror = mismatched; hold = false }
	:: d_step { mirror == following -> sync(other) }
	/* The operator drops it, and may ask for another. */
	:: d_step { mirror == following || mirror == mismatched ->
		M = 0; blobs[other] = 1 << names[authority]; names[other] = names[authority]; sync(other);
		saved = 0; savedEqual = false; savedLast = false; stale = false; mirror = closed; want = 0; intact = 0; checked = 0 }

	/* trySwitch. */
	:: d_step { mirror == following -> hold = true; mirror = awaitingWriter }
#ifdef HOLD_SKIPS_BATCH
	:: d_step { mirror == awaitingWriter -> mirror = behindHold }
#else
	:: d_step { mirror == awaitingWriter && (writer == idle || !hold) -> mirror = behindHold }
#endif
	:: d_step { mirror == behindHold -> follow(); mirror = copying }
	:: d_step { mirror == copying && have == want -> mirror = verifying;
#ifndef MIRROR_NOT_SYNCED
		sync(other)
#endif
		}
	:: d_step { mirror == verifying && hold && equal -> mirror = proved }
	:: d_step { mirror == copying || mirror == verifying || mirror == proved -> hold = false; mirror = following }
	/* decide. */
#ifdef DECIDE_WITHOUT_HOLD
	:: d_step { mirror == proved -> replacing = true; mirror = decided }
#else
	:: d_step { mirror == proved && hold -> replacing = true; mirror = decided }
#endif
	:: d_step { mirror == decided -> record = 1 - authority; mirror = renamed }
	:: d_step { mirror == renamed -> mirror = installed;
#ifndef SWITCH_SKIPS_FOLDER_SYNC
		syncedRecord = record
#endif
		}
	/* swap and endHold. */
	:: d_step { mirror == installed -> authority = 1 - authority; hold = false; replacing = false; mirror = following;
		assert(A == acked && whole(authority));
#ifdef WITNESS
		assert(!(authority == 0 && writes == WRITES && length(A) == LENGTH))
#endif
		}
	od
}
