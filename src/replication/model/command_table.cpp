// The list of all commands.

#include <absl/container/flat_hash_map.h>

#include "replication/model/backups.h"
#include "replication/model/cluster_image.h"
#include "replication/model/commit_push.h"
#include "replication/model/deleted_repositories.h"
#include "replication/model/entry_deletions.h"
#include "replication/model/format_level.h"
#include "replication/model/groups.h"
#include "replication/model/history.h"
#include "replication/model/lock_changes.h"
#include "replication/model/locks.h"
#include "replication/model/lost_segments.h"
#include "replication/model/members.h"
#include "replication/model/offloaded_segments.h"
#include "replication/model/pins.h"
#include "replication/model/protection.h"
#include "replication/model/receipts.h"
#include "replication/model/repository_image.h"
#include "replication/model/resent_pushes.h"
#include "replication/model/retention.h"
#include "replication/model/rules.h"
#include "replication/model/sites.h"
#include "replication/model/submits.h"
#include "replication/model/tokens.h"
#include "replication/model/update_refs.h"
#include "replication/model/users.h"
#include "replication/model/writer_tokens.h"
#include "replication/state/command.h"
#include "util/text.h"

namespace weir::replication {
namespace {

using ApplyFunction = Bytes (*)(State& state, ByteView arguments);
using CommandTable = absl::flat_hash_map<std::string_view, ApplyFunction>;

template <Command Type>
CommandTable::value_type make_row() {
  return {Type::kName, [](State& state, ByteView arguments) {
            return serialize(deserialize<Type>(arguments).apply(state));
          }};
}

const CommandTable& get_command_table() {
  // clang-format off
  static const CommandTable table = {
      make_row<AbortSweep>(),
      make_row<AcquireLocks>(),
      make_row<AddMember>(),
      make_row<AddWriterToken>(),
      make_row<AdoptObjects>(),
      make_row<AdvanceRetentionClock>(),
      make_row<AnnounceRetention>(),
      make_row<AssignHistoryId>(),
      make_row<BeginIncarnation>(),
      make_row<BeginSweep>(),
      make_row<ChangeGroup>(),
      make_row<ChangeLocks>(),
      make_row<ChangeRule>(),
      make_row<ChangeSite>(),
      make_row<ChangeUser>(),
      make_row<BeginTierRound>(),
      make_row<CommitCompaction>(),
      make_row<CommitPush>(),
      make_row<CommitSubmits>(),
      make_row<CommitSweep>(),
      make_row<CommitWithReceipts>(),
      make_row<CompleteDeletions>(),
      make_row<CompleteMemberChange>(),
      make_row<CompleteRestore>(),
      make_row<ConfigureTier>(),
      make_row<CreateRepository>(),
      make_row<CreateToken>(),
      make_row<DeleteEntries>(),
      make_row<DeleteRepository>(),
      make_row<EraseRepository>(),
      make_row<BeginUpload>(),
      make_row<DiscardUploads>(),
      make_row<InitializeMembership>(),
      make_row<PurgeTokens>(),
      make_row<RaiseFormatLevel>(),
      make_row<RecordBackup>(),
      make_row<RecordChunkMark>(),
      make_row<RecordDamagedUpload>(),
      make_row<RecordSecondWriter>(),
      make_row<RecordUpload>(),
      make_row<RecordVoterReplacement>(),
      make_row<ReleaseLocks>(),
      make_row<ReleasePins>(),
      make_row<ReleaseUploads>(),
      make_row<RemoveMatchingPins>(),
      make_row<RemoveMember>(),
      make_row<RemovePins>(),
      make_row<RenewCheckedPins>(),
      make_row<RenewPins>(),
      make_row<ReplaceEntries>(),
      make_row<ReplaceLostSegments>(),
      make_row<RestoreClusterImage>(),
      make_row<RestoreRepository>(),
      make_row<RevokeReceipts>(),
      make_row<RevokeIdentity>(),
      make_row<RevokeToken>(),
      make_row<SetDefaultBranch>(),
      make_row<SetProtection>(),
      make_row<SignIn>(),
      make_row<StageRestorePart>(),
      make_row<FinalizePush>(),
      make_row<UndeleteRepository>(),
      make_row<UpdateRefs>(),
  };
  // clang-format on
  return table;
}

}  // namespace

Bytes apply_command(State& state, ByteView encoded_command) {
  Decoder decoder(encoded_command, "command");
  const std::string_view name = decoder.read_string();
  const auto row = get_command_table().find(name);
  if (row == get_command_table().end()) {
    throw Error(ErrorCode::internal, "the log holds the unknown command {}; upgrade this node",
                quote_text(name));
  }
  return row->second(state, decoder.get_remaining());
}

}  // namespace weir::replication
