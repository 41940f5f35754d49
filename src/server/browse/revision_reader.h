// The one way in which a route that names paths reaches a repository's content.

#pragma once

#include "git/object_walk.h"
#include "graph/history_index.h"
#include "net/exchange.h"
#include "server/edge/edge_cache.h"
#include "server/repository/registry.h"
#include "storage/stored_objects.h"

namespace weir::server {

// The files of one revision, as the caller of one request may see them. It pins segment files.
class RevisionReader {
 public:
  // Opens the revision `location`: a full object id, HEAD, or a ref name that is abbreviated by
  // Git's rules. A name takes a read barrier. Unless `path` is null, the revision is the shortest
  // start of `location` that is one, and `path` receives the rest.
  //
  // `request` names the repository and the caller, whom the router has authorized to read all of
  // it. `edge_cache` is null on a voter. Throws not_found, or expired.
  static RevisionReader open(RepositoryRegistry& repositories, EdgeCache* edge_cache,
                             const net::Request& request, std::string_view location,
                             std::string_view* path);

  // A commit, a tag or a tree.
  const git::ObjectId& get_id() const { return id_; }
  const git::ObjectId& get_tree() const { return tree_; }
  const git::ObjectSource& get_objects() const { return objects_; }
  const storage::ObjectReader& get_reader() const { return objects_.get_reader(); }
  graph::HistoryIndex& get_history() const { return repository_->get_history(); }
  // Whether a blob may have to come from another node.
  bool is_on_edge() const { return edge_cache_ != nullptr; }

  // These throw not_found if the revision is a tree, or a tag of one.
  git::ObjectId get_commit_id() const;
  graph::CommitPosition get_commit_position() const;

  // Throws not_found.
  git::PathEntry get_entry(std::string_view path) const;

  storage::ObjectInfo get_blob_info(const git::ObjectId& id) const;
  // On an edge, fetches the uncached ones of `ids` together, in place of one round trip for each.
  void prefetch_blobs(std::span<const git::ObjectId> ids) const;
  // Streams a part of a blob in bounded memory. The part must be within the blob.
  void write_blob(const git::ObjectId& id, uint64_t offset, uint64_t length, Sink& output) const;

 private:
  RevisionReader(RepositoryPointer repository, EdgeCache* edge_cache, const git::ObjectId& id);

  void prefetch_entries(std::span<const storage::EntryLocation> entries) const;

  const RepositoryPointer repository_;
  EdgeCache* const edge_cache_;
  const git::ObjectId id_;
  const storage::StoredObjects objects_;
  const git::ObjectId tree_;
};

}  // namespace weir::server
