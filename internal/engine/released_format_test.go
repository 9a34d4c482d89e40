package engine

import (
	"strings"
	"testing"
)

// isReleasedFormat reports whether the test's engines start without EnablePartitions.
func isReleasedFormat(t testing.TB) bool {
	return strings.HasPrefix(t.Name(), "TestReleasedFormat") || strings.HasPrefix(t.Name(), "FuzzInstallSnapshot")
}

// TestReleasedFormat repeats tests in the format that is written until the upgrade is finalized, and
// runs those that apply only to it.
func TestReleasedFormat(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"RandomOperationsMatchModel":                       TestRandomOperationsMatchModel,
		"ReadsNeverGoBackDuringFlushes":                    TestReadsNeverGoBackDuringFlushes,
		"LargeResults":                                     TestLargeResults,
		"PurgeRemovesTombstonesFromDisk":                   TestPurgeRemovesTombstonesFromDisk,
		"InvalidSnapshotLeavesCopyEmpty":                   TestInvalidSnapshotLeavesCopyEmpty,
		"CrashAtEverySyncPoint":                            TestCrashAtEverySyncPoint,
		"FailedSyncStopsFlushing":                          TestFailedSyncStopsFlushing,
		"DropCopyFreesSpaceOnFullDisk":                     TestDropCopyFreesSpaceOnFullDisk,
		"BitFlipInTableDamagesOnlyItsCopy":                 TestBitFlipInTableDamagesOnlyItsCopy,
		"BitFlipInOneCatalogIsRepaired":                    TestBitFlipInOneCatalogIsRepaired,
		"CompactionFindsCorruptionAndDropHealsIt":          TestCompactionFindsCorruptionAndDropHealsIt,
		"ChecksumFindsCorruptionBehindTheBlockCache":       TestChecksumFindsCorruptionBehindTheBlockCache,
		"CorruptFooterDamagesOnlyItsCopy":                  TestCorruptFooterDamagesOnlyItsCopy,
		"LookupOverlapsSlowDiskReads":                      TestLookupOverlapsSlowDiskReads,
		"RowCacheAnswersUntilAFlushChangesTheRow":          TestRowCacheAnswersUntilAFlushChangesTheRow,
		"CachedRowsAndBuffersGiveOnePosition":              TestCachedRowsAndBuffersGiveOnePosition,
		"ValidateCopyFindsCorruptionAndReadErrors":         TestValidateCopyFindsCorruptionAndReadErrors,
		"RestoredCopyHasEveryAppliedEntry":                 TestRestoredCopyHasEveryAppliedEntry,
		"ReadErrorDoesNotDamageCopy":                       TestReadErrorDoesNotDamageCopy,
		"UnknownFormatMarkerRefusesOpenAndChangesNothing":  TestUnknownFormatMarkerRefusesOpenAndChangesNothing,
		"BitFlipInOptionsDamagesNoCopy":                    TestBitFlipInOptionsDamagesNoCopy,
		"FullDiskRaisesPressureAndLosesNothing":            TestFullDiskRaisesPressureAndLosesNothing,
		"BitFlipInManifestNeverPreventsOpen":               testBitFlipInManifestNeverPreventsOpen,
		"UnopenableDatabaseIsKeptUntilItsCopiesAreDropped": testUnopenableDatabaseIsKeptUntilItsCopiesAreDropped,
		"CloseInterruptsWaitForDiskSpace":                  testCloseInterruptsWaitForDiskSpace,
		"OpenDoesNotWaitForCompactions":                    testOpenDoesNotWaitForCompactions,
		"QuarantinedCopyIsNeverRestored":                   testQuarantinedCopyIsNeverRestored,
		"ReadErrorDuringOpenDamagesNoCopy":                 testReadErrorDuringOpenDamagesNoCopy,
		"CrashAtEverySyncPointOfAConversion":               testCrashAtEverySyncPointOfAConversion,
		"ReleasedCopyBecomesFirstPartition":                testReleasedCopyBecomesFirstPartition,
	} {
		t.Run(name, test)
	}
}
