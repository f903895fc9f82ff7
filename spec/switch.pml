/*
 * Mirroring a store onto a second backend and switching to it, there and back, while
 * writes go on and the process is killed or loses power at any step, recovery included.
 * It follows writer.go, reconcile.go, verify.go, switch.go, record.go and open.go
 * in internal/store. Each step below is one system call, or one hold of Store.mu.
 *
 * The store has one group. An entry is the number of the write that made it, which
 * serves as its term. A copy may once be silently wrong, with the right term.
 *
 * Checked: the authority holds exactly what was acknowledged, after a start (give or
 * take the write in flight) and whenever the writer is idle; and a mismatch is never
 * reported unless a copy was wrong.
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

/* The process. */
mtype = { down, syncedFolder, serving,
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

inline mend() {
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
#define mayVerify ((mirror == following || mirror == verifying) && checked < have && !moved(have))

#ifdef NO_VERIFY
#define equal (have == want && have == length(A))
#else
#define equal (have == want && checked >= want && have == length(A))
#endif

active proctype store() {
	do
	/* Faults. */
	:: d_step { process != down -> forget() }
	:: atomic { forget();
		if :: shown[0] = synced[0] :: synced[0] = shown[0] fi;
		if :: shown[1] = synced[1] :: synced[1] = shown[1] fi;
		if :: record = syncedRecord :: syncedRecord = record fi }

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
		synced[authority] = A;
		assert(A == acked || A == inFlight);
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
	:: d_step { writer == flushed -> acked = inFlight;
		ledgerIntact = (cut < ledgerLast -> min(ledgerIntact, cut) : ledgerIntact); ledgerLast = cut + 1;
		cut = 0; target = 0; writer = idle; assert(A == acked) }

	/* The mirror: attach, relate, follow, copy, verify and sync, in any order. */
	:: d_step { up && !oldRelease && mirror == closed ->
		mirror = unrelated; want = ledgerLast; ledgerIntact = LENGTH; intact = LENGTH; checked = 0 }
	:: d_step { mirror == unrelated && !moved(min(have, want)) -> intact = min(intact, agreed); mend(); mirror = following }
	:: d_step { mirror == unrelated || mirror == following -> follow() }
	:: d_step { mayCopy -> M = M | at(A, have) << 4 * have }
	:: d_step { mayCopy && !corrupted -> corrupted = true; M = M | (at(A, have) | WRONG) << 4 * have }
	:: d_step { mayVerify && at(A, checked) == at(M, checked) -> checked++ }
	:: d_step { mayVerify && at(A, checked) != at(M, checked) -> assert(corrupted); mirror = mismatched; hold = false }
	:: d_step { mirror == following -> synced[1 - authority] = M }
	/* The operator drops it, and may ask for another. */
	:: d_step { mirror == following || mirror == mismatched ->
		M = 0; synced[1 - authority] = 0; mirror = closed; want = 0; intact = 0; checked = 0 }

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
		synced[1 - authority] = M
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
		assert(A == acked);
#ifdef WITNESS
		assert(!(authority == 0 && writes == WRITES && length(A) == LENGTH))
#endif
		}
	od
}
