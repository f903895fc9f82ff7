/*
 * Which replicas are spared when the news of an old disk comes late: IsBehind and HasHealed in internal/store, and HasCaughtUp in internal/raft.
 *
 * One peer has a note of a host's newer disk. The host is then put back, so its replica lacks a write. It restarts and reboots any
 * number of times, on this build or on one that keeps no notes. A leader that has the write may give the replica a Rejoin. Or the
 * replica may elect, with other old disks, a leader that lacks the write, and gives it a Rejoin too. The peer is met at any time.
 *
 * Checked: after a handshake on this build, the replica is stale if it lacks the write.
 */
mtype = { stale, unproven, proven, notRenewed, votedUnproven, renewed }

mtype standing = unproven, renewal = notRenewed;
bool lacks = true;
bool keepsNotes = true, cameForward;   /* of the run */
bool healed;                           /* the store's record that the replica has caught up since it was put back */
bool wentBack, handled;                /* the peer has met a build without notes; the store has taken a new id */
bool secondHistory;

#ifdef VOID_FOR_ANY_DISK
#define isVoid wentBack
#else
#define isVoid (wentBack && cameForward)
#endif

#ifdef ANY_REJOIN_RENEWS
#define renews true
#else
#define renews (renewal == notRenewed)
#endif

#ifdef ELECTS_WITHOUT_NOTES
#define mayElect true
#else
#define mayElect keepsNotes
#endif

inline start(notes) {
#ifdef VOID_THOUGH_UNPROVEN
	cameForward = !keepsNotes;
#else
	cameForward = !keepsNotes && standing == proven;
#endif
	keepsNotes = notes; renewal = notRenewed
}

inline rejoin() {
	standing = proven; renewal = (renews -> renewed : renewal);
	healed = healed || keepsNotes && renewal == renewed
}

active proctype host() {
end:
	do
	:: d_step { start(true) }
#ifdef ELECTS_WITHOUT_NOTES
	:: d_step { start(false) }
#else
	:: d_step { !secondHistory -> start(false) }
#endif
	:: d_step { standing == proven -> standing = unproven; start(keepsNotes) }   /* a reboot */
	:: healed = false   /* the record was not saved */
	:: d_step { standing != proven && !secondHistory -> lacks = false; rejoin() }
	:: d_step { standing == unproven && lacks && mayElect -> secondHistory = true; renewal = votedUnproven; rejoin() }
#ifdef REJOINS_A_SECOND_HISTORY
	:: d_step { standing == unproven && secondHistory -> rejoin() }
#endif
	:: d_step { !keepsNotes -> wentBack = true }
	:: d_step { keepsNotes && !handled ->
		handled = !isVoid;
		standing = (handled && !healed && !(standing == proven && renewal == renewed) -> stale : standing);
		assert(!lacks || standing == stale);
#ifdef WITNESS
		assert(standing == stale || !isVoid)
#endif
#ifdef NEVER_SPARED
		assert(standing == stale || isVoid)
#endif
	}
	od
}
