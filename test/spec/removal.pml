/*
 * A notice of removal that may come from old disks: liesBeyondLeap in internal/raft.
 *
 * Disks are copied at some moment of a group's history. The group goes on, and a newer voter saves writes in it. The copies later begin a
 * second history, by a leap of the term. Either history may have elections and further leaps, and may tell the voter that it was removed.
 * Indexes are left out, since a second history can reach any, and a voter that restarts forgets what is committed.
 * The random parts of the leaps are taken to keep the two histories apart.
 *
 * Checked: the voter deletes its replica only on the word of its own history.
 */
#define MISSED 4    /* mostMissedTerms, which is more than ELECTIONS */
#define LEAP   32

short term = 1, copied, second, own = 1;   /* own is the term of the voter's last entry */
byte elections, leaps;

#if defined(NEVER_DOUBTS)
#define doubts(t) false
#elif defined(WHOLE_LEAP)
#define doubts(t) (t >= own + LEAP || own >= t + LEAP)
#elif defined(ONLY_AHEAD)
#define doubts(t) (t >= own + MISSED)
#else
#define doubts(t) (t >= own + MISSED || own >= t + MISSED)
#endif

active proctype group() {
end:
	do
	:: d_step { elections < ELECTIONS -> elections++; term++ }
	:: d_step { leaps < LEAPS -> leaps++; term = term + LEAP }
	:: own = term
	:: d_step { copied == 0 -> copied = term }
#ifdef KEEPS_ITS_MARK
	:: d_step { copied != 0 && second == 0 -> second = copied + 1 }
#else
	:: d_step { copied != 0 && second == 0 -> second = copied + LEAP + LEAP / 2 }
#endif
	:: d_step { second != 0 && elections < ELECTIONS -> elections++; second++ }
	:: d_step { second != 0 && leaps < LEAPS -> leaps++; second = second + LEAP }
	:: d_step { second != 0 -> assert(doubts(second)) }
#ifdef WITNESS
	:: d_step { term > own -> assert(doubts(term)) }
#endif
	od
}
