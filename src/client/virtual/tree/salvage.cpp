#include "client/virtual/tree/salvage.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "git/tree.h"
#include "platform/random.h"
#include "util/path_text.h"

namespace weir::client {
namespace {

using DirectoryEntry = std::pair<NodeId, std::string>;

bool is_valid_name(std::string_view name) {
  return !name.empty() && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

// The names of nodes, from a sequence of transactions with gaps.
class SalvagedNames {
 public:
  void add_transaction(ByteView record, bool is_intact) {
    // Most of a record with one wrong byte still parses, and a failed parse keeps its first fields.
    proto::TreeTransaction transaction;
    std::ignore = transaction.ParseFromArray(record.data(), static_cast<int>(record.size()));
    for (const proto::EntryRecord& entry : transaction.entries()) {
      if (!is_valid_name(entry.name())) {
        continue;
      }
      const DirectoryEntry name{entry.directory_id(), entry.name()};
      if (is_intact) {
        nodes_[name] = entry.node_id();
      }
      last_names_[entry.node_id()] = name;
    }
  }

  // Call it after the last transaction. A name that a node still has is better than its last one.
  void prefer_current_names() {
    for (const auto& [name, id] : nodes_) {
      if (const auto holder = nodes_.find(last_names_[id]);
          holder != nodes_.end() && holder->second != id) {
        last_names_[id] = name;
      }
    }
  }

  // A directory without a known name becomes unnamed/ID.
  std::string get_path(NodeId id, size_t depth = 0) const {
    if (id == kRootNodeId) {
      return "files";
    }
    const auto name = last_names_.find(id);
    if (name == last_names_.end() || depth > git::kMaxTreeDepth) {
      return fmt::format("unnamed/{}", id);
    }
    return join_path(get_path(name->second.first, depth + 1), name->second.second);
  }

 private:
  std::map<DirectoryEntry, NodeId> nodes_;
  absl::flat_hash_map<NodeId, DirectoryEntry> last_names_;
};

}  // namespace

proto::CheckoutState salvage_files(StateStorage& storage, const Journal& journal,
                                   const LocalFiles& files) {
  SalvagedNames names;
  journal.salvage(
      [&](ByteView record, bool is_intact) { names.add_transaction(record, is_intact); });
  names.prefer_current_names();

  const std::string directory = fmt::format("damage-{}-{:016x}", get_unix_time(), generate_nonce());
  const std::string directory_path = join_path(kRecoveryDirectoryName, directory);
  storage.create_directory(directory_path);
  if (storage.find_status(kJournalName)) {
    storage.link_file(kJournalName, join_path(directory_path, kJournalName));
  }
  std::set<std::string> changed_directories = {directory_path};
  // Of two files that have had one name, the newer gets it.
  const std::vector<NodeId> ids = files.list_files();
  for (auto id = ids.rbegin(); id != ids.rend(); ++id) {
    const std::string path = names.get_path(*id);
    if (path == "files/.git") {
      continue;
    }
    try {
      changed_directories.insert(files.link_recovered_file(*id, join_path(directory, path)));
    } catch (const std::system_error&) {
      changed_directories.insert(
          files.link_recovered_file(*id, fmt::format("{}/unnamed/{}", directory, *id)));
    }
  }
  for (const std::string& changed_directory : changed_directories) {
    storage.sync_directory(changed_directory);
  }
  spdlog::error("the state of the mount is damaged; its edited files are in {}", directory_path);

  proto::CheckoutState checkout;
  // It must exceed the lost generation, which may be in the name of a saved index.
  checkout.set_generation(get_file_clock_time());
  checkout.set_salvage_directory(directory_path);
  return checkout;
}

}  // namespace weir::client
