package main

// A promise is a number in PROMISES.md or ADDED.md.
type promise int

const (
	pSynced           promise = 1
	pSurvives         promise = 2
	pLinearizable     promise = 3
	pNoLaggingRead    promise = 4
	pFeatureWaits     promise = 5
	pRefusedWhole     promise = 6
	pChecksums        promise = 7
	pOneBackend       promise = 8
	pOneElection      promise = 9
	pReversible       promise = 10
	pMixedServes      promise = 11
	pMixedMembers     promise = 12
	pRightAnswers     promise = 13
	pOldDisk          promise = 14
	pNeverLost        promise = 15
	pImpaired         promise = 17
	pPace             promise = 18
	pTwoSilent        promise = 19
	pOfflineBack      promise = 20
	pOldAlone         promise = 21
	pStaleTakeUp      promise = 22
	pUndoTakeUp       promise = 23
	pHealsItself      promise = 24
	pOnce             promise = 25
	pNotApplied       promise = 27
	pPipelines        promise = 28
	pRunAgain         promise = 29
	pBlackout         promise = 30
	pSuperseded       promise = 31
	pMigrates         promise = 32
	pMirrorFails      promise = 33
	pPlannedStop      promise = 35
	pOverload         promise = 37
	pLatencyAlone     promise = 39
	pFullDisk         promise = 41
	pStatus           promise = 42
	pEqualReplicas    promise = 43
	pImport           promise = 44
	pInit             promise = 45
	pNoWayBack        promise = 47
	pRepair           promise = 48
	pAutoRepair       promise = 49
	pDeadHostBack     promise = 50
	pNeedless         promise = 51
	pDirectoryDown    promise = 55
	pAnyReplica       promise = 56
	pErrors           promise = 58
	pFeaturesWork     promise = 60
	pRecovery         promise = 61
	pRetired          promise = 62
	pRestoreFleet     promise = 63
	pDamage           promise = 64
	pOldRefuses       promise = 65
	pVerify           promise = 66
	pVolumeReturns    promise = 69
	pNoPayloadInLog   promise = 72
	pHeals            promise = 76
	pOwnDirectory     promise = 46
	pWaitsForOperator promise = 78
	pCopies           promise = 89
	pSeenOld          promise = 90
	pWholeBackup      promise = 91
	pStray            promise = 92
	pStockPipelines   promise = 93
	pRetiresSafely    promise = 94
	pRetiredKey       promise = 95
	pNarrowLink       promise = 96
)
