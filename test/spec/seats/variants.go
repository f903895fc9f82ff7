package main

// rule selects a variant of the rule on seats. The zero value is Afloat's rule, and each field departs from it in one
// way.
type rule struct {
	// Quorums.
	majorityPlusOne bool // unproven voters count in any quorum that is one more than a majority

	// Seats.
	noRecord            bool // standings alone
	committedOnly       bool // a replica goes by the last Rejoin that it knows to be committed
	byStore             bool // the record names a store, and not a seat
	mustReach           bool // with byStore: the voter's log must also hold its last Rejoin
	trustsSelf          bool // a candidate or leader does not judge itself
	noProof             bool // a proven replica counts as proven whatever Rejoin it shows
	proofOrStale        bool // a replica that shows an earlier Rejoin is stale, not unproven
	staleKeepsSeat      bool // a replica that is lowered to stale still shows its seat
	staleNeverCampaigns bool // a replica that its own log makes stale does not campaign

	// Vouching.
	vouchingIsAFlag       bool // a vouched ticket passes against any record, until a Rejoin replaces it
	vouchingKeepsProof    bool // a vouching only raises the standing
	vouchesByOwnLog       bool // pre-votes carry no record
	noRejoinAfterVouching bool // a vouched copy goes on sharing its proof with its original
	rejoinsAtOnce         bool // that Rejoin does not wait until the group can spare the replica
	flagsTheProven        bool // it also follows a vouching for a replica that has kept its mark
	vouchedSoleVoter      bool // a change may leave a vouched replica as the only voter
	movesBackWhenLed      bool // a vouching moves the proof back even under a leader

	// Acceptance.
	noLimit       bool // new seats are given without limit
	limitOnCommit bool // the limit looks only at committed entries
	acceptAtOnce  bool // an accepted store's seat is accepted before the store has taken it up

	takesBackCommitted bool // a leader that steps down cuts a Rejoin that it has committed
	dropsInLaterTerms  bool // a replica cuts what a leader has taken back, though it has entered a later term

	// Folders.
	leftKeepsSeat        bool // an original that was left passes for a reboot
	leftStaysAccepted    bool // it gets a new seat, and that is accepted at once
	seatsBeforeItKnows   bool // it gets that seat before it has seen the record of its copy
	acceptanceSticks     bool // a leader remembers that a boot was accepted, whatever it says later
	onlyLastRecord       bool // a third store that is not accepted hides the copy's record, even if no snapshot does
	snapshotHasOneRecord bool // a snapshot does, as those of earlier builds did
	anyStoreInherits     bool // an original that has seen its copy's record, and restarts, passes for a copy of that

	// Reads and snapshots.
	unjudgedReads        bool // a read's quorum takes each voter at its word
	firstRecords         bool // every snapshot has the founders' records
	recordsOfTail        bool // a snapshot has the records of the whole log, uncommitted ones too
	noTicketFromSnapshot bool // a replica takes a ticket only from an entry

	// Membership.
	keepsRecords          bool // a record outlives its host's removal
	trustsNewcomers       bool // a member without a record is taken at its word
	changesFreely         bool // a change may leave the accepted seats in a minority
	limitOnOneHalf        bool // the limit looks only at the old half of a joint configuration
	promotionAccepts      bool // promoting a learner accepts its seat
	learnersNeverCampaign bool // not even if a candidate with an older log needs their vote

	// Recover.
	recoverUnjudged     bool // it goes by durable standings
	recoverAtWord       bool // a peer with a newer log only counts as a voter, at its own word
	recoverCountsProven bool // it does not count unproven voters
	recoverByOwnLog     bool // it counts only by the members and seats at the end of its log

	// Broken assumptions.
	earlyOriginal bool // an original starts with its mark though the group has not been whole since its host moved
	manyForks     bool // any number of hosts run on diverged byte copies at once

}

// variants maps each variant's name on the command line to its field.
func (r *rule) variants() map[string]*bool {
	return map[string]*bool{
		"MAJORITY_PLUS_ONE":        &r.majorityPlusOne,
		"NO_RECORD":                &r.noRecord,
		"COMMITTED_ONLY":           &r.committedOnly,
		"BY_STORE":                 &r.byStore,
		"MUST_REACH":               &r.mustReach,
		"TRUSTS_SELF":              &r.trustsSelf,
		"NO_PROOF":                 &r.noProof,
		"PROOF_OR_STALE":           &r.proofOrStale,
		"STALE_KEEPS_SEAT":         &r.staleKeepsSeat,
		"STALE_NEVER_CAMPAIGNS":    &r.staleNeverCampaigns,
		"VOUCHING_IS_A_FLAG":       &r.vouchingIsAFlag,
		"VOUCHING_KEEPS_PROOF":     &r.vouchingKeepsProof,
		"VOUCHES_BY_OWN_LOG":       &r.vouchesByOwnLog,
		"FLAGS_THE_PROVEN":         &r.flagsTheProven,
		"MOVES_BACK_WHEN_LED":      &r.movesBackWhenLed,
		"NO_REJOIN_AFTER_VOUCHING": &r.noRejoinAfterVouching,
		"REJOINS_AT_ONCE":          &r.rejoinsAtOnce,
		"VOUCHED_SOLE_VOTER":       &r.vouchedSoleVoter,
		"EARLY_ORIGINAL":           &r.earlyOriginal,
		"LEFT_KEEPS_SEAT":          &r.leftKeepsSeat,
		"LEFT_STAYS_ACCEPTED":      &r.leftStaysAccepted,
		"SEATS_BEFORE_IT_KNOWS":    &r.seatsBeforeItKnows,
		"ACCEPTANCE_STICKS":        &r.acceptanceSticks,
		"ONLY_LAST_RECORD":         &r.onlyLastRecord,
		"SNAPSHOT_HAS_ONE_RECORD":  &r.snapshotHasOneRecord,
		"TAKES_BACK_COMMITTED":     &r.takesBackCommitted,
		"DROPS_IN_LATER_TERMS":     &r.dropsInLaterTerms,
		"ANY_STORE_INHERITS":       &r.anyStoreInherits,
		"NO_LIMIT":                 &r.noLimit,
		"LIMIT_ON_COMMIT":          &r.limitOnCommit,
		"ACCEPT_AT_ONCE":           &r.acceptAtOnce,
		"UNJUDGED_READS":           &r.unjudgedReads,
		"FIRST_RECORDS":            &r.firstRecords,
		"RECORDS_OF_TAIL":          &r.recordsOfTail,
		"NO_TICKET_FROM_SNAPSHOT":  &r.noTicketFromSnapshot,
		"KEEPS_RECORDS":            &r.keepsRecords,
		"TRUSTS_NEWCOMERS":         &r.trustsNewcomers,
		"CHANGES_FREELY":           &r.changesFreely,
		"LIMIT_ON_ONE_HALF":        &r.limitOnOneHalf,
		"PROMOTION_ACCEPTS":        &r.promotionAccepts,
		"RECOVER_UNJUDGED":         &r.recoverUnjudged,
		"RECOVER_AT_WORD":          &r.recoverAtWord,
		"RECOVER_COUNTS_PROVEN":    &r.recoverCountsProven,
		"RECOVER_BY_OWN_LOG":       &r.recoverByOwnLog,
		"MANY_FORKS":               &r.manyForks,
		"LEARNERS_NEVER_CAMPAIGN":  &r.learnersNeverCampaign,
	}
}
