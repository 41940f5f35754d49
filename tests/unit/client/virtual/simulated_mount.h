#pragma once

#include <set>

#include "client/virtual/simulated_storage.h"
#include "client/virtual/tree/file_tree.h"
#include "client/virtual/tree/tree_switch.h"
#include "git/hasher.h"

namespace weir::client {

using FileContents = std::map<std::string, Bytes>;  // By path.

// A TreeSource in memory. Not thread-safe.
class SimulatedSource final : public TreeSource {
 public:
  // Runs during each download.
  std::function<void()> on_download = [] {};

  git::ObjectId add_tree(const FileContents& files) {
    std::map<std::string, FileContents> directories;
    Bytes content;
    BlobSizes sizes;
    const auto add_entry = [&](const char* mode, const std::string& name, const git::ObjectId& id) {
      content += fmt::format("{} {}{}{}", mode, name, '\0', id.get_bytes());
    };
    for (const auto& [path, blob] : files) {
      if (const size_t end = path.find('/'); end != std::string::npos) {
        directories[path.substr(0, end)][path.substr(end + 1)] = blob;
      } else {
        add_entry("100644", path, add_object(blob));
        sizes.push_back(blob.size());
      }
    }
    for (const auto& [name, children] : directories) {
      add_entry("40000", name, add_tree(children));
    }
    const git::ObjectId id = add_object(content);
    trees_[id] = {std::make_shared<TreeListing>(kAlgorithm, content),
                  std::make_shared<BlobSizes>(sizes)};
    return id;
  }

  const Bytes& get_blob(const git::ObjectId& id) const { return objects_.at(id); }
  void forget_sizes() { fetched_trees_.clear(); }

  ListingPointer get_listing(const git::ObjectId& tree) override {
    return tree.is_zero() ? std::make_shared<TreeListing>(kAlgorithm, "") : trees_.at(tree).first;
  }

  SizesPointer find_sizes(const git::ObjectId& tree) override {
    return fetched_trees_.contains(tree) ? trees_.at(tree).second : nullptr;
  }

  void fetch_sizes(const git::ObjectId& tree) override {
    on_download();
    fetched_trees_.insert(tree);
  }

  Bytes read_range(const MountedBlob& blob, uint64_t offset, size_t size) override {
    on_download();
    return get_blob(blob.id).substr(std::min(offset, blob.size), size);
  }

 private:
  static constexpr git::HashAlgorithm kAlgorithm = git::HashAlgorithm::sha1;

  git::ObjectId add_object(const Bytes& content) {
    return objects_.emplace(git::hash_bytes(kAlgorithm, content), content).first->first;
  }

  std::map<git::ObjectId, Bytes> objects_;
  std::map<git::ObjectId, std::pair<ListingPointer, SizesPointer>> trees_;
  std::set<git::ObjectId> fetched_trees_;
};

// The tree of one mount process. The arguments must outlive it.
struct SimulatedMount {
  SimulatedMount(StateStorage& storage, TreeSource& source) : nodes(storage, source, 0) {}

  proto::CheckoutState get_checkout() {
    return nodes.run_locked([this] { return nodes.get_checkout(); });
  }

  proto::SwitchRequest create_request(const git::ObjectId& tree, bool is_forced) {
    proto::SwitchRequest request;
    *request.mutable_old_selection() =
        SelectedTree{decode_id(get_checkout().selection().tree_id())}.encode();
    *request.mutable_checkout()->mutable_selection() = SelectedTree{tree}.encode();
    request.set_is_forced(is_forced);
    return request;
  }

  // Commits the switch unless the result has undecided paths.
  SwitchPlan try_switch(const proto::SwitchRequest& request) {
    return nodes.run_locked([&] {
      const uint64_t generation = nodes.get_checkout().generation() + 1;
      const auto time = static_cast<FileTime>(generation);
      SwitchPlan plan = plan_switch(nodes, request, time, /*policy=*/{});
      if (plan.response.undecided().empty()) {
        commit_switch(nodes, request, plan, generation, time, /*policy=*/{});
      }
      return plan;
    });
  }

  NodeTable nodes;
  ChangeLog change_log;
  FileTree files{nodes, change_log, "gitdir"};
};

}  // namespace weir::client
