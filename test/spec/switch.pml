/*
 * Mirroring a store onto a second backend and switching to it, there and back, while
 * writes go on and the process is killed or loses power at any step, recovery included.
 * On a stopped store, the old release may also take up its mirror without the authority.
 * It follows writer.go, dual.go, reconcile.go, verify.go, verified.go, switch.go, rollback.go and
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
 * And the way back is open: if the process is killed while the mirror is attached, that mirror is taken up as complete.
 * So it is after a power loss, once the file WITNESS has been written (witness.go).
 * With IN_RECORD, STORE's own flag takes that file's place, and backend 0 writes a batch only once it has been compared (in_step.go).
 * The old release's part is the same either way.
 *
 * COPIES, which goes with IN_RECORD, is the second store format (copies.go). A copy of a batch is synced beside both logs, or else a stamp after them.
 * Once, after a power loss, a log loses its last acknowledged batches without a trace, or a copy is destroyed. A start or a take-up
 * must then put the batches back, or refuse. It may refuse only after such damage.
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
byte number[2] = 1, syncedNumber[2] = 1;  /* each backend's sync number. A detached mirror's is 0 */
byte saved, savedEntry;         /* VERIFIED: how many entries were found equal, and the last of them */
bool inStep, syncedInStep;      /* STORE: the mirror has synced all that was acknowledged */
bool witness;                   /* the file WITNESS: backend 0 has synced all that was acknowledged */
short note;                     /* the note on the disk: what the last batch for backend 0 should leave, or 0 */
byte noteNumber;
#ifdef COPIES
short copyLog[2];               /* what each copied batch leaves */
byte copyNumber[2];             /* its sync number, or 0 if the copy is torn */
bool copyGiven[2];              /* the way back was given it too */
byte stamp = 1;                 /* a sync number that was recorded after its sync: in a stamp, or in STORE */
byte wayBackStamp;              /* that of the way back, from when it began to be synced for each batch */
byte copyDue;                   /* the process: the number of the batch whose copy is not yet synced */
bool copyDueGiven, copied;
byte ackedNumber = 1;           /* the outside */
bool damaged;
#endif

/* The mark. It outlives the process, and may outlive a power loss too. */
bool marked, vouched;
byte markNumber;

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
byte inherited;                 /* the entries that were found in the mirror, and not compared */
bool attached;
bool syncing;                   /* the attached mirror is synced for each batch */
bool owed, given;               /* the writer's batch has yet to reach the mirror; it has been given to it */
short owedLog;                  /* what that batch leaves */
byte owedNumber;
bool withheld;                  /* the ledger has a change that the mirror was not given */

/* What the outside knows. */
short acked, inFlight;
byte writes;
bool corrupted;
bool mustBeComplete;            /* the process was killed while the mirror was attached */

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

#ifdef COPIES
#ifdef ONE_COPY
#define slot(n) 0
#else
#define slot(n) ((n) % 2)
#endif
#define newestCopy (copyNumber[0] > copyNumber[1] -> copyNumber[0] : copyNumber[1])
#define nextSlot(b) slot(number[b] + 1)
#ifdef WAY_BACK_NOT_MENDED
#define mendsMirror(b) false
#else
#define mendsMirror(b) (b == 0 && inStep && number[0] > 0 && copyGiven[nextSlot(0)])
#endif
#ifdef EARLIER_BUILD_OPENS
#define lacksCopy(b) false
#define reachesCopies(b) (number[b] >= stamp)
#else
#define lacksCopy(b) (copyNumber[nextSlot(b)] == number[b] + 1 && (b == record || mendsMirror(b)))
/* A copy shows that the batch before it was synced. One that was given to this backend has been put back by now. */
#define reachesCopies(b) (number[b] >= stamp && (b == record || number[b] >= wayBackStamp) && \
	number[b] + (b != record && !copyGiven[slot(newestCopy)]) >= newestCopy)
#endif
inline tear(n) { copyLog[n] = 0; copyNumber[n] = 0; copyGiven[n] = false }
inline stampAt(n) { stamp = n; wayBackStamp = 0; ackedNumber = n; tear(0); tear(1) }
#else
#define lacksCopy(b) false
#define reachesCopies(b) true
#define stampAt(n) skip
#endif

inline forget() {
#ifdef COPIES
	copyDue = 0; copyDueGiven = false; copied = false;
#endif
	process = down; writer = idle; mirror = closed; oldRelease = false; authority = 0; target = 0;
	hold = false; replacing = false; cut = 0; ledgerLast = 0; ledgerIntact = 0; want = 0; intact = 0; checked = 0;
	inherited = 0; attached = false; syncing = false; owed = false; given = false; owedLog = 0; owedNumber = 0; withheld = false
}

inline withdraw() { witness = false; syncing = false; note = 0; noteNumber = 0 }
inline syncFolder() { syncedRecord = record; syncedInStep = inStep }
#ifdef IN_RECORD
#define stands (inStep && syncedInStep)
#define setNote(log, n) skip
#else
#define stands witness
#define setNote(log, n) note = log; noteNumber = n
#endif
#if defined(IN_RECORD) && !defined(NO_PREVIEW)
#define previews (other == 0)
#else
#define previews false
#endif
inline sync(b) { synced[b] = shown[b]; syncedNames[b] = names[b]; syncedNumber[b] = number[b] }
inline lose(b) { shown[b] = synced[b]; names[b] = syncedNames[b]; number[b] = syncedNumber[b] }

/* mirror.apply. */
inline unnumber() {
#ifndef VERIFIED_OUTLIVES_COPY
	if
	:: min(checked, intact) < saved -> saved = 0; savedEntry = 0
	:: else
	fi;
#endif
#ifdef COPY_KEEPS_NUMBER
	number[other] = number[authority]
#else
	number[other] = 0
#endif
}

inline noteMended() {
#ifndef VERDICT_OUTLIVES_CUT
	checked = min(checked, intact);
#endif
	inherited = min(inherited, intact); intact = LENGTH
}

inline mend() { M = upTo(M, intact); unnumber(); noteMended() }

inline follow() {
	want = ledgerLast; intact = min(intact, ledgerIntact); ledgerIntact = LENGTH;
	if
	:: mirror != unrelated && withheld -> mend()
	:: mirror != unrelated && !withheld -> noteMended()
	:: else
	fi;
	withheld = false
}

/* A detached mirror is left alone until its last batch has reached both it and the ledger. */
#ifdef CATCH_UP_BESIDE_A_LATE_BATCH
#define settled true
#else
#define settled (!owed && !given)
#endif
#define mayWrite (!attached && settled)

/* verified.recall, for backend b. */
#ifdef VERIFIED_OUTLIVES_CUT
#define recalled(b) min(saved, length(shown[b]))
#else
#define recalled(b) (saved > 0 && sameTerm(at(shown[b], saved - 1), savedEntry) -> saved : 0)
#endif

/* Only the last batch may not have been read back. The note before it is in another file, and that batch was. */
#ifdef WITNESS_WITHOUT_NOTE
#define witnessed(b) (b == 0 && witness && number[0] > 0)
#else
#define witnessed(b) (b == 0 && witness && number[0] > 0 && (number[0] == noteNumber && shown[0] == note || number[0] == noteNumber - 1))
#endif
#ifdef WITHDRAWAL_NOT_SYNCED
#define withdrawn (!witness && !inStep)
#else
#define withdrawn (!witness && !inStep && !syncedInStep)
#endif
#ifdef WITNESS_NOT_WITHDRAWN
#define mayAcknowledge true
#elif defined(ACKNOWLEDGE_BEFORE_THE_SECOND_SYNC)
#define mayAcknowledge (given && attached && syncing || withdrawn)
#else
#define mayAcknowledge (given && attached && syncing -> syncedNumber[0] == number[1] && synced[0] == shown[0] : withdrawn)
#endif

#ifdef TAKE_UP_WITHOUT_EVIDENCE
#define complete(b) (number[b] > 0)
#elif defined(MARK_WITHOUT_VOUCHING)
#define complete(b) (inStep || marked && number[b] >= markNumber)
#elif defined(VOUCHING_WITHOUT_NUMBER)
#define complete(b) (inStep || marked && vouched)
#else
#define complete(b) (inStep && number[b] > 0 && reachesCopies(b) || marked && vouched && number[b] >= markNumber || witnessed(b))
#endif

/* lastAgreed trusts the last index at which the terms agree. */
#define agrees(n) ((n) < min(have, want) && sameTerm(at(A, n), at(M, n)))
#define agreed    (agrees(2) -> 3 : (agrees(1) -> 2 : (agrees(0) -> 1 : 0)))

#define mayCopy   ((mirror == following || mirror == copying) && mayWrite && have < want && !moved(want))
#define mayVerify ((mirror == following || mirror == verifying) && checked < min(have, want) && !moved(checked + 1) && (attached || settled) && \
	upTo(synced[other], checked + 1) == upTo(M, checked + 1))

#ifdef NO_VERIFY
#define equal (have == want && have == length(A) && names[0] == names[1])
#else
#define equal (have == want && checked >= want && have == length(A) && names[0] == names[1])
#endif

inline begin() {
	mirror = unrelated; want = ledgerLast; ledgerIntact = LENGTH; intact = LENGTH; withheld = false;
#ifndef NUMBER_OUTLIVES_SESSION
	/* The store gets rid of the old number later, but before it attaches the mirror. */
	number[other] = 0;
#endif
	sync(other); checked = recalled(other); inherited = have
}

active proctype store() {
	do
	/* Faults. */
	:: d_step { process != down -> mustBeComplete = (up -> attached : mustBeComplete); forget() }
	:: atomic { mustBeComplete = up && (attached && syncing && stands || mirror == installed && record == 1); forget();
		if :: marked = false; vouched = false; markNumber = 0 :: true fi;
		if :: lose(0) :: sync(0) fi;
		if :: lose(1) :: sync(1) fi;
		if :: record = syncedRecord; inStep = syncedInStep :: syncFolder() fi;
#ifdef COPIES
		if
		:: true
		:: !damaged -> damaged = true; if :: tear(0) :: tear(1) fi
		:: !damaged && ackedNumber > 1 && (record == 0 || inStep) -> damaged = true; mustBeComplete = false;
			shown[0] = 0; if :: number[0] = ackedNumber - 1 :: ackedNumber > 2 -> number[0] = ackedNumber - 2 fi; sync(0)
		:: !damaged && ackedNumber > 1 && record == 1 -> damaged = true;
			shown[1] = 0; if :: number[1] = ackedNumber - 1 :: ackedNumber > 2 -> number[1] = ackedNumber - 2 fi; sync(1)
		fi
#endif
		}

	:: d_step { up && writer == idle && attached -> sync(other); stampAt(number[authority]); forget(); inStep = true; syncFolder(); mustBeComplete = true }

#ifdef COPIES
	/* openInstance puts back what a log lacks. */
	:: d_step { process == syncedFolder && lacksCopy(0) -> shown[0] = copyLog[nextSlot(0)]; number[0]++; sync(0) }
	:: d_step { process == syncedFolder && lacksCopy(1) -> shown[1] = copyLog[nextSlot(1)]; number[1]++; sync(1) }
	:: d_step { process == syncedFolder && !lacksCopy(record) && !reachesCopies(record) -> assert(damaged) }
	:: d_step { copyDue != 0 -> tear(slot(copyDue)) }
	:: d_step { copyDue != 0 -> copyLog[slot(copyDue)] = inFlight; copyNumber[slot(copyDue)] = copyDue; copyGiven[slot(copyDue)] = copyDueGiven;
		copyDue = 0; copyDueGiven = false }
#endif

	/* Rollback, by a release that cannot read backend 1. */
	:: d_step { process == syncedFolder && record == 1 && !lacksCopy(0) && complete(0) -> process = takingUp;
#ifndef TAKE_UP_NOT_SYNCED
		sync(0)
#endif
		}
	:: d_step { process == syncedFolder && record == 1 && !lacksCopy(0) && !complete(0) -> assert(!mustBeComplete);
#ifndef TAKE_UP_UNVERIFIED
		shown[0] = upTo(shown[0], recalled(0));
#endif
#ifndef TAKE_UP_NOT_STALE
		stale = true;
#endif
		number[0] = (number[0] > 0 -> number[0] : 1); sync(0); vouched = false; process = takingUp }
	:: d_step { process == takingUp -> record = 0; syncedRecord = 0; saved = 0; savedEntry = 0; inStep = false; syncedInStep = false; vouched = false; mustBeComplete = false; process = down;
		withdraw(); stampAt(number[0]);
#ifdef WITNESS_TAKE_UP
		assert(stale || length(shown[0]) < LENGTH)
#endif
		}

	/* Store.start. */
	:: d_step { process == down -> process = syncedFolder;
#ifndef START_SKIPS_FOLDER_SYNC
		syncFolder()
#endif
		}
#ifdef IN_RECORD
	/* While the flag is still set, it gives the way back the last batch, or takes that back. */
	:: d_step { process == syncedFolder && record == 1 && inStep && !lacksCopy(1) && reachesCopies(1) -> sync(1); shown[0] = shown[1]; number[0] = number[1];
#ifdef COPIES
		wayBackStamp = min(wayBackStamp, number[0]) /* a backend's own stamp counts its writes, and this is one more */
#endif
		}
#endif
	:: atomic { process == syncedFolder && !lacksCopy(record) && reachesCopies(record) ->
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
		stale = stale && authority == 1;
		acked = A; inFlight = A; ledgerLast = length(A); process = serving;
		/* mirror.resume: a mirror that is complete is not compared again before it is attached. */
		if
		:: !oldRelease && complete(other) -> begin(); inherited = 0
		:: true
		fi;
		withdraw();     /* the file names the boot before */
#ifdef IN_RECORD
		/* A start that attaches the way back leaves the flag. Any other start, of any build, clears it. */
		if
		:: inStep = false; syncedInStep = false
		:: mirror == unrelated && authority == 1 && M == A && names[0] == names[1] ->
			mirror = following; number[0] = number[1]; sync(0); attached = true; syncing = true
		fi;
#else
		inStep = false; syncedInStep = false;
#endif
		stampAt(number[authority]);
		marked = true; vouched = attached; markNumber = number[authority]; mustBeComplete = false }

	/* Store.Flush. The writer ends a hold that it has tired of, unless the switch is decided. */
#ifdef GIVE_UP_AFTER_DECIDING
	:: d_step { up && writer == idle && hold -> hold = false }
#else
	:: d_step { up && writer == idle && hold && !replacing -> hold = false }
#endif
	/* Where the witness is a file, the flag that the switch has set ends before the next batch. */
#if defined(IN_RECORD) || defined(FLAG_OUTLASTS_THE_SWITCH)
#define mayBegin true
#else
#define mayBegin (!inStep)
	:: d_step { up && writer == idle && !hold && inStep -> inStep = false; syncedInStep = false }
#endif
	:: atomic { up && writer == idle && !hold && writes < WRITES && mayBegin ->
		assert(A == acked);
		if
		:: ledgerLast < LENGTH -> cut = ledgerLast
		:: ledgerLast > 0 -> cut = 0
		:: ledgerLast > 1 -> cut = 1
		:: ledgerLast > 2 -> cut = 2
		fi;
		writes++; target = authority; writer = taken; inFlight = upTo(acked, cut) | writes << 4 * cut;
		if
		:: attached -> given = true; owed = true; owedLog = inFlight; owedNumber = number[authority] + 1;
			if :: syncing -> setNote(owedLog, owedNumber) :: else fi
		:: else
		fi;
#ifdef COPIES
		if :: copied = true; copyDue = number[authority] + 1; copyDueGiven = attached && syncing :: true fi
#endif
		}
	:: d_step { writer == taken -> shown[target] = upTo(shown[target], cut) | writes << 4 * cut; number[target]++; writer = applied }
	:: d_step { writer == applied -> sync(target); writer = flushed }
	/* The mirror takes the batch at any time, and it is read back. */
	:: d_step { owed -> M = owedLog; number[other] = owedNumber; owed = false; owedLog = 0; owedNumber = 0 }
	:: d_step { owed && !corrupted -> corrupted = true;
		if :: previews :: else -> M = owedLog | WRONG << 4 * (length(owedLog) - 1); number[other] = owedNumber fi;
		owed = false; owedLog = 0; owedNumber = 0;
#ifndef NO_READ_BACK
		vouched = false; attached = false; mirror = mismatched; hold = false
#endif
		}
	/* The new backend may answer that read from its memory. Then only the verification before a switch finds the fault. */
	:: d_step { owed && !corrupted && other == 1 -> corrupted = true; M = owedLog | WRONG << 4 * (length(owedLog) - 1); number[other] = owedNumber;
		owed = false; owedLog = 0; owedNumber = 0 }
	/* The way back is synced, and then for each batch. The witness says so, until a batch is about to be acknowledged without that. */
	:: d_step { mirror == following && authority == 1 && attached && !syncing && !owed -> syncing = true; setNote(shown[0], number[0]);
#if defined(COPIES) && !defined(WITNESS_WITHOUT_A_STAMP)
		wayBackStamp = number[0];
#endif
#ifndef WITNESS_BEFORE_THE_FIRST_SYNC
		sync(0)
#endif
		}
#ifdef IN_RECORD
	:: d_step { mirror == following && attached && syncing -> inStep = true }
	:: d_step { up && !replacing && inStep != syncedInStep -> syncFolder() }
#else
	:: d_step { attached && syncing -> witness = true }
#endif
	:: d_step { given && !owed && syncing -> sync(0) }
	:: d_step { writer == flushed && !(given && attached && syncing) -> withdraw(); inStep = false }
	/* The writer waits for it, or detaches it. */
	:: d_step { writer == flushed && owed -> attached = false }
#if defined(COPIES) && !defined(ACKNOWLEDGE_BEFORE_THE_COPY)
#define copySynced (copyDue == 0)
#else
#define copySynced true
#endif
#ifdef VOUCH_BEFORE_THE_MIRROR_HAS_IT
	:: d_step { writer == flushed && mayAcknowledge && copySynced ->
#else
	:: d_step { writer == flushed && !(owed && attached) && mayAcknowledge && copySynced ->
#endif
#ifdef COPIES
		if :: copied -> ackedNumber = number[authority] :: else -> stampAt(number[authority]) fi;
		copied = false; copyDue = 0; copyDueGiven = false;
#endif
		acked = inFlight; markNumber = number[authority]; vouched = given && attached; withheld = !given; given = false;
		ledgerIntact = (cut < ledgerLast -> min(ledgerIntact, cut) : ledgerIntact); ledgerLast = cut + 1;
		cut = 0; target = 0; writer = idle; assert(A == acked) }

	/* A new snapshot, whose state is synced at once. An attached mirror has been given the snapshot, or is detached. */
	:: atomic { up && writer == idle && !hold && !owed && names[authority] == 0 && mayBegin ->
		blobs[authority] = 2; names[authority] = 1; number[authority]++; sync(authority); markNumber = number[authority]; stampAt(markNumber);
		if
		:: attached -> blobs[other] = blobs[other] | 2; names[other] = 1; number[other] = markNumber
#ifdef ATTACHED_WITHOUT_SNAPSHOT
		:: attached -> names[other] = 1; number[other] = markNumber
#endif
		:: true -> attached = false; vouched = false
		fi;
		if :: attached && syncing -> sync(0); setNote(shown[0], number[0]) :: else -> withdraw(); inStep = false; syncedInStep = false fi }

	/* The mirror: open, relate, follow, copy, verify and sync, in any order. */
	:: d_step { up && !oldRelease && mirror == closed && settled -> begin() }
	:: d_step { mirror == unrelated && !moved(min(have, want)) ->
		intact = min(intact, agreed); mend(); stale = false; mirror = following }
	/* The snapshot comes first, then the state, and the old snapshot goes once that is synced. */
	:: d_step { mirror == following -> blobs[other] = blobs[other] | 1 << names[authority] }
#ifdef STATE_BEFORE_SNAPSHOT
	:: d_step { mirror == following && mayWrite -> names[other] = names[authority]; unnumber() }
#else
	:: d_step { mirror == following && mayWrite && ((blobs[other] >> names[authority]) & 1) -> names[other] = names[authority]; unnumber() }
#endif
#ifdef SNAPSHOT_DELETED_EARLY
	:: d_step { mirror == following && blobs[other] == 3 && names[other] == 1 && names[authority] == 1 -> blobs[other] = 2 }
#else
	:: d_step { mirror == following && blobs[other] == 3 && syncedNames[other] == 1 && names[authority] == 1 -> blobs[other] = 2 }
#endif
	:: d_step { mirror == following && checked > 0 && !moved(checked) -> saved = checked; savedEntry = at(A, checked - 1) }
	:: d_step { (mirror == unrelated || mirror == following) && (attached || settled) -> follow() }
	:: d_step { mayCopy -> M = M | at(A, have) << 4 * have; unnumber() }
	/* A wrong copy is read back at once, but the process may die before that. */
	:: atomic { mayCopy && !corrupted -> corrupted = true; M = M | (at(A, have) | WRONG) << 4 * have; unnumber();
		if :: mirror = mismatched; hold = false :: forget() fi }
	:: d_step { mayVerify && at(A, checked) == at(M, checked) -> checked++ }
	:: d_step { mayVerify && at(A, checked) != at(M, checked) -> assert(corrupted); mirror = mismatched; attached = false; hold = false }
	:: d_step { mirror == following -> sync(other) }
	/* The operator drops it, and may ask for another. */
	:: d_step { mirror == following -> attached = false }
	:: d_step { (mirror == following || mirror == mismatched) && mayWrite ->
		M = 0; blobs[other] = 1 << names[authority]; names[other] = names[authority]; number[other] = 0; sync(other);
		withdraw(); inStep = false; syncedInStep = false; saved = 0; savedEntry = 0; vouched = false; stale = false; mirror = closed; want = 0; intact = 0; checked = 0; inherited = 0 }

	/* whileHeld, to attach the mirror and then perhaps to switch. */
	:: d_step { mirror == following -> hold = true; mirror = awaitingWriter }
#ifdef HOLD_SKIPS_BATCH
	:: d_step { mirror == awaitingWriter -> mirror = behindHold }
#else
	:: d_step { mirror == awaitingWriter && (writer == idle || !hold) -> mirror = behindHold }
#endif
	:: d_step { mirror == behindHold && (attached || settled) -> follow(); mirror = copying }
#ifdef ATTACH_UNCOMPARED
#define compared true
#else
#define compared (checked >= inherited)
#endif
	:: d_step { mirror == copying && mayWrite && hold && have == want && names[0] == names[1] && compared ->
		number[other] = number[authority]; attached = true; syncing = false; vouched = true }
	:: d_step { mirror == copying && have == want -> mirror = verifying;
#ifndef MIRROR_NOT_SYNCED
		sync(other)
#endif
		}
	:: d_step { mirror == verifying && hold && attached && equal -> mirror = proved }
	:: d_step { mirror == copying || mirror == verifying || mirror == proved -> hold = false; mirror = following }
	/* decide. */
#ifdef DECIDE_WITHOUT_HOLD
	:: d_step { mirror == proved -> replacing = true; mirror = decided }
#else
	:: d_step { mirror == proved && hold -> replacing = true; mirror = decided }
#endif
	:: d_step { mirror == decided -> record = 1 - authority; mirror = renamed; stampAt(number[authority]);
		inStep = record == 1
		}
	:: d_step { mirror == renamed -> mirror = installed;
#ifndef SWITCH_SKIPS_FOLDER_SYNC
		syncFolder()
#endif
		}
	/* swap and endHold. */
	:: d_step { mirror == installed -> authority = 1 - authority; hold = false; replacing = false; mirror = following;
		checked = 0; inherited = 0; saved = 0; savedEntry = 0;
#ifdef IN_RECORD
		syncing = inStep && authority == 1;
#endif
		assert(A == acked && whole(authority));
#ifdef WITNESS
		assert(!(authority == 0 && writes == WRITES && length(A) == LENGTH))
#endif
		}
	od
}
