/*
 * One host's disk, a copy of it, and the notes that two peers keep of it (internal/runs).
 *
 * The host starts, syncs batches, tells its point, and crashes. A run may be of a build that keeps no history. The disk may be
 * copied at any moment, also in the middle of a run, and the two disks may change places while the host is down. A peer may lose
 * the part of its note that it has not saved. An offline rollback raises the generation and lowers the sequence.
 *
 * Each start and each batch is an event. The observer knows which events a disk holds, and which a note stands for.
 * A note's ancestry is as short as can be: its own run, and the generation at which that began.
 */
#ifndef EVENTS
#define EVENTS 5
#endif

typedef Point { byte boot, generation, sequence, events, since }
typedef Disk {
	byte generation, sequence, last, events, began;
	byte endGeneration[EVENTS + 1], endSequence[EVENTS + 1]; /* by run; generation 0 if the disk has not had it */
	bool unseen /* something that keeps no history has advanced it */
}

Disk disks[2];
Point notes[2], saved[2];
bit d, copied, swapped, running, linked[2];
byte event;

#define D disks[d]
#define REACHES(g, s, p) (g > p.generation || g == p.generation && s >= p.sequence)
#define LACKS(p) ((p.events & ~D.events) != 0)

#if defined(BARE_COUNT)
#define COVERS(p) REACHES(D.generation, D.sequence, p)
#elif defined(STARTS_ONLY)
#define COVERS(p) (p.boot == D.last || D.endGeneration[p.boot] > 0)
#elif defined(BOTH_COUNTERS)
#define COVERS(p) (p.boot == D.last || D.endGeneration[p.boot] >= p.generation && D.endSequence[p.boot] >= p.sequence)
#else
#define COVERS(p) (p.boot == D.last || REACHES(D.endGeneration[p.boot], D.endSequence[p.boot], p))
#endif

#ifdef ANY_UNLISTED_RUN
#define FOLLOWS_FORK(r, start, p) (r != p.boot)
#else
#define FOLLOWS_FORK(r, start, p) (r != p.boot && start >= p.since)
#endif

/* No run that the newer disk has had passes for one that began after the two had parted. */
inline checkFork(p) {
	for (r : 1 .. EVENTS) {
		if
		:: r == D.last || D.endGeneration[r] > 0 -> assert(!FOLLOWS_FORK(r, start, p) || (p.events & 1 << (r - 1)) == 0); start = D.endGeneration[r]
		:: else
		fi
	}
	r = 0; start = 0
}

inline happen() { D.events = D.events | 1 << event; event++ }

inline assign(to, from) { to.boot = from.boot; to.generation = from.generation; to.sequence = from.sequence; to.events = from.events; to.since = from.since }

inline peer(i) {
	if
	:: running && !linked[i] ->
		if
		:: notes[i].boot == 0 || COVERS(notes[i]) -> assert(!LACKS(notes[i]) || D.unseen); linked[i] = 1
		:: else ->
			assert(swapped && LACKS(notes[i]));
			checkFork(notes[i]);
#ifdef WITNESS
			assert(false)
#endif
		fi
	:: running && linked[i] ->
		notes[i].generation = D.generation; notes[i].sequence = D.sequence; notes[i].events = D.events; notes[i].since = D.began;
#ifdef TOLD_BEFORE_THE_SYNC
		notes[i].sequence++;
#endif
		if
		:: notes[i].boot != D.last -> notes[i].boot = D.last; assign(saved[i], notes[i])
		:: else
		fi
	:: assign(saved[i], notes[i])
	:: assign(notes[i], saved[i]); linked[i] = 0
	fi
}

active proctype world() {
	byte r, start;
end:
	do
	:: atomic { !running && event < EVENTS ->
		if
		:: D.last != 0 -> D.endGeneration[D.last] = D.generation; D.endSequence[D.last] = D.sequence; D.began = D.generation
		:: else
		fi;
		happen(); D.last = event; D.generation++; running = 1 }
	:: atomic { running && event < EVENTS -> happen(); D.sequence++ }
	:: atomic { running && event < EVENTS -> happen(); D.generation++ } /* a switch */
	:: atomic { running -> running = 0; linked[0] = 0; linked[1] = 0 }
	:: atomic { !running && event < EVENTS -> happen(); D.generation++; D.unseen = 1;
		if
		:: D.sequence++ /* a run of an earlier build */
		:: D.sequence = 0 /* a rollback */
		fi }
	:: atomic { !copied -> copied = 1;
		disks[1].generation = D.generation; disks[1].sequence = D.sequence; disks[1].last = D.last;
		disks[1].events = D.events; disks[1].unseen = 0; disks[1].began = D.began;
		for (r : 1 .. EVENTS) { disks[1].endGeneration[r] = D.endGeneration[r]; disks[1].endSequence[r] = D.endSequence[r] }
		r = 0; D.unseen = 0 }
	:: atomic { copied && !running -> d = 1 - d; swapped = 1 }
	:: atomic { peer(0) }
	:: atomic { peer(1) }
	od
}
