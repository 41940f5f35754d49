#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/fetch/object_fetcher.h"
#include "client/remote_helper/progress_line.h"
#include "git/pkt_line.h"

namespace weir::client {

// Acts as a server of Git's protocol version 2, for the helper command `stateless-connect`.
//
// For most fetches it stores the objects itself, through the native protocol, and gives Git an
// empty pack. What that protocol cannot express, such as a shallow fetch, goes to a node's
// git-upload-pack. That response is passed on only when it is whole, so it too can be retried.
class UploadPackBridge {
 public:
  // The arguments must outlive the bridge.
  UploadPackBridge(LocalRepository& repository, ObjectFetcher& fetcher, ProgressLine& progress,
                   Sink& output)
      : repository_(repository), fetcher_(fetcher), progress_(progress), output_(output) {}

  // Advertises, then serves requests until `input` ends. A failure of a request is sent to Git.
  void serve(Source& input);

 private:
  struct Request;

  std::optional<Request> read_request(git::PacketReader& input) const;
  void serve_request(const Request& request);
  void list_refs(const Request& request);
  // Returns false if the request needs git-upload-pack.
  bool try_fetch_natively(const Request& request);
  bool is_lazy_fetch(const Request& request) const;
  bool has_blob_or_tree(const git::ObjectId& id) const;
  void write_empty_pack(const Request& request);
  void copy_pushed_haves(std::vector<git::ObjectId> haves);
  // Returns nullopt if the server cannot be asked, since no have is left for a negotiation.
  std::optional<Bytes> encode_forwarded_request(const Request& request);
  void forward(const Request& request);
  void copy_deepened_history();

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  ProgressLine& progress_;
  Sink& output_;
  absl::flat_hash_set<git::ObjectId> listed_ids_;
  std::vector<git::ObjectId> deepened_boundary_;   // The shallow commits of forwarded requests.
  std::optional<std::chrono::seconds> retention_;  // Set once Git has listed refs.
};

}  // namespace weir::client
