#include "bench/engine/clients/branch_pusher.h"

#include "git/commit.h"
#include "git/hasher.h"
#include "git/tree.h"
#include "platform/random.h"
#include "util/text.h"

namespace weir::bench {
namespace {

constexpr std::string_view kFileName = "weir-bench-push.txt";
// As hex, they make a file of 2 KiB.
constexpr size_t kRandomContentBytes = 1024;
constexpr size_t kRandomPrefixBytes = 4;

}  // namespace

StartPoint fetch_start_point(SmartHttpClient& client, const std::string& ref_name) {
  const RefMap refs = client.list_refs(ref_name);
  const auto ref = refs.find(ref_name);
  if (ref == refs.end()) {
    return {};
  }
  StartPoint start_point{.commit = ref->second};
  client.fetch_objects({.wants = {ref->second}, .filter = "tree:1", .is_shallow = true},
                       [&](const git::ResolvedObject& object) {
                         if (object.type == git::ObjectType::tree) {
                           start_point.root_tree = object.content;
                         }
                       });
  return start_point;
}

std::string make_unique_ref_prefix() {
  return fmt::format("refs/heads/load/{}/", encode_hex(generate_random_bytes(kRandomPrefixBytes)));
}

BranchPusher::BranchPusher(SmartHttpClient& client, std::string ref_name, StartPoint start_point)
    : client_(client),
      start_point_(std::move(start_point)),
      command_{.ref_name = std::move(ref_name), .old_id = git::ObjectId(client.get_algorithm())} {}

git::ObjectId BranchPusher::create_commit() {
  objects_.clear();
  const git::ObjectId blob_id =
      add_object(git::ObjectType::blob, encode_hex(generate_random_bytes(kRandomContentBytes)));
  std::vector<git::TreeEntry> entries{{.mode = git::kModeFile, .name = kFileName, .id = blob_id}};
  for (const git::TreeEntry& entry :
       git::TreeView(client_.get_algorithm(), start_point_.root_tree)) {
    if (entry.name != kFileName) {
      entries.push_back(entry);
    }
  }
  const std::string signature =
      fmt::format("Bench <bench@studio.example> {} +0000", get_unix_time());
  git::Commit commit{.tree = add_object(git::ObjectType::tree, git::build_tree(std::move(entries))),
                     .author = signature,
                     .committer = signature,
                     .message = "Change one file\n"};
  if (!get_tip().is_zero()) {
    commit.parents.push_back(get_tip());
  } else if (start_point_.commit) {
    commit.parents.push_back(*start_point_.commit);
  }
  command_.new_id = add_object(git::ObjectType::commit, git::build_commit(commit));
  return command_.new_id;
}

void BranchPusher::push_commit() {
  client_.push_refs({command_}, objects_);
  command_.old_id = command_.new_id;
}

git::ObjectId BranchPusher::add_object(git::ObjectType type, Bytes content) {
  objects_.push_back({.type = type, .data = std::move(content)});
  return git::hash_object(client_.get_algorithm(), type, objects_.back().data);
}

}  // namespace weir::bench
