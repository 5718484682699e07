package catalog

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// GetIntroducingVersion returns the lowest cluster version whose binaries know the kind of command and every field
// that it sets. A kind that getKindVersion does not list is new. A new field of a listed kind needs a term in hasVersion6Field.
func GetIntroducingVersion(command *clusterpb.Command) uint32 {
	switch kindVersion := getKindVersion(command); {
	case hasVersion6Field(command):
		return max(kindVersion, clusterpb.ClusterVersion6)
	case hasVersion5Field(command):
		return max(kindVersion, clusterpb.ClusterVersion5)
	default:
		return kindVersion
	}
}

func hasVersion6Field(command *clusterpb.Command) bool {
	return namesCreation(command) || command.GetQuarantinePartition().GetIsIncoming() ||
		command.GetApplyDirectoryOwnership().GetAbortsUndecidedMoves() || command.GetAdoptControlStart().GetRebuildId() != 0 ||
		command.GetSetClusterVersion().GetVersion() >= clusterpb.ClusterVersion6 || command.GetWrite().GetRedirect() != 0
}

func hasVersion5Field(command *clusterpb.Command) bool {
	return namesControlStart(command) || namesRange(command) || hasProvisionalSummary(command) ||
		len(command.GetWrite().GetBatchConditions()) > 0
}

func getKindVersion(command *clusterpb.Command) uint32 {
	switch command.GetKind().(type) {
	case nil,
		*clusterpb.Command_Write,
		*clusterpb.Command_CreatePartition,
		*clusterpb.Command_DropPartition,
		*clusterpb.Command_VerifyPartition,
		*clusterpb.Command_SampleDigests,
		*clusterpb.Command_AdvanceFence,
		*clusterpb.Command_PutMove,
		*clusterpb.Command_Freeze,
		*clusterpb.Command_Unfreeze,
		*clusterpb.Command_CommitMove,
		*clusterpb.Command_AbortMove,
		*clusterpb.Command_MarkDelivered,
		*clusterpb.Command_ReleaseSource,
		*clusterpb.Command_BeginIncoming,
		*clusterpb.Command_Ingest,
		*clusterpb.Command_Activate,
		*clusterpb.Command_DiscardIncoming,
		*clusterpb.Command_RevokeIncoming,
		*clusterpb.Command_ExpectMember,
		*clusterpb.Command_ChangeMember,
		*clusterpb.Command_ApplyDirectoryOwnership,
		*clusterpb.Command_ForgetNames,
		*clusterpb.Command_QuarantinePartition,
		*clusterpb.Command_UpdateRegistry:
		return clusterpb.ClusterVersion4
	case *clusterpb.Command_DiscardQuarantined,
		*clusterpb.Command_SetClusterVersion,
		*clusterpb.Command_HoldChanges,
		*clusterpb.Command_SplitPartition,
		*clusterpb.Command_SetAtomicPrefix,
		*clusterpb.Command_AdjustDigest,
		*clusterpb.Command_AdoptControlStart:
		return clusterpb.ClusterVersion5
	default:
		return clusterpb.ClusterVersion6
	}
}

func namesCreation(command *clusterpb.Command) bool {
	return command.GetPutMove().GetCreationId() != 0 || command.GetAbortMove().GetSpec().GetCreationId() != 0 ||
		command.GetBeginIncoming().GetCreationId() != 0
}

func hasProvisionalSummary(command *clusterpb.Command) bool {
	commit, transfer := command.GetCommitMove(), command.GetIngest().GetTransfer()
	return commit.GetSummary().IsProvisional() || commit.GetDestinationSummary().IsProvisional() ||
		command.GetActivate().GetSummary().IsProvisional() || transfer.GetChanges().GetExporterSummary().IsProvisional() ||
		slices.ContainsFunc(transfer.GetChunks(), func(chunk *clusterpb.Chunk) bool { return chunk.GetSummary().IsProvisional() })
}
