#pragma once

#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "git/delta_resolver.h"
#include "net/http_client.h"

namespace weir::bench {

using RefMap = std::map<std::string, git::ObjectId>;

struct FetchRequest {
  std::vector<git::ObjectId> wants;
  std::vector<git::ObjectId> haves;
  std::string filter = "blob:none";
  // Asks for `wants` without their ancestors, and declares that the client lacks those of `haves`.
  bool is_shallow = false;
  const git::ObjectSource* base_source = nullptr;  // If set, the pack may be thin.
};

struct PushCommand {
  std::string ref_name;
  git::ObjectId old_id;
  git::ObjectId new_id;
};

struct Traffic {
  uint64_t request_count = 0;
  uint64_t received_bytes = 0;
};

inline constexpr std::string_view kUploadPackPath = "/git-upload-pack";
net::Headers make_upload_pack_headers();
Bytes encode_ls_refs_request(git::HashAlgorithm algorithm, std::string_view prefix);
RefMap parse_ls_refs_response(git::HashAlgorithm algorithm, ByteView response);

// Git's smart HTTP protocol, in process and in memory: version 2 to read and version 0 to push. It
// works with Weir and with the peer. It never retries. Thread-safe.
class SmartHttpClient {
 public:
  // Reads the object format from the server. `http` must outlive this object.
  SmartHttpClient(net::HttpClient& http, std::string repository_url);

  git::HashAlgorithm get_algorithm() const { return algorithm_; }
  Traffic get_traffic() const { return {request_count_, received_bytes_}; }

  RefMap list_refs(std::string_view prefix);

  // Visits each object of the response, with an id computed from its content. Throws corruption if
  // a wanted object is not among them.
  void fetch_objects(const FetchRequest& request, git::ResolvedObjectVisitor visit);

  // Sends `commands` with a pack of `objects`. Throws conflict unless every command is accepted.
  void push_refs(const std::vector<PushCommand>& commands, const std::vector<git::Object>& objects);
  // The same for `entry_count` pack entries, back to back. `push_option` may be empty.
  void push_entries(const std::vector<PushCommand>& commands, ByteView entries,
                    uint32_t entry_count, std::string_view push_option = {});

 private:
  Bytes send_request(std::string_view path, net::Headers headers, ByteView body);
  Bytes encode_fetch_request(const FetchRequest& request) const;

  net::HttpClient& http_;
  const std::string url_;
  git::HashAlgorithm algorithm_ = git::HashAlgorithm::sha1;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<uint64_t> received_bytes_ = 0;
};

}  // namespace weir::bench
