#include "server/durability/history_index_copy.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "graph/history_index.h"
#include "server/peer/segment_protocol.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::array kFileNames = {graph::HistoryIndex::kFileName, graph::PathIndex::kFileName};
constexpr PeerTimeouts kTimeouts{.silent = Milliseconds(500), .busy = std::chrono::seconds(4)};

void download_from(PeerClient& peers, const Peer& voter, std::string_view target,
                   const Path& path) {
  const net::ClientRequest request = peers.make_request(voter, "GET", target, kTimeouts);
  const std::unique_ptr<net::ResponseStream> input = peers.open(voter, request);
  const Path staged_path = path.string() + ".download";
  const absl::Cleanup remove_staged_file = [&] {
    std::error_code ignored;
    std::filesystem::remove(staged_path, ignored);
  };
  File file = File::open(staged_path, OpenMode::overwrite);
  copy_stream(*input, file);
  publish_file(staged_path, path);
  spdlog::info("copied {} of {} from voter {}", format_byte_count(file.get_size()), path.string(),
               voter.name);
}

void download_file(PeerClient& peers, replication::RepositoryId repository_id, const Path& path) {
  const std::string target =
      fmt::format("{}{}/{}", kPeerRepositoriesPath, repository_id, path.filename().string());
  for (const Peer& voter : peers.list_voters(compute_checksum(peers.get_self().name))) {
    try {
      if (!peers.is_suspected(voter)) {
        download_from(peers, voter, target, path);
        return;
      }
    } catch (const Error& error) {
      spdlog::debug("cannot copy {} from {}: {}", path.string(), voter.name, error.what());
    }
  }
}

void send_file(RepositoryRegistry& repositories, std::string_view name, net::Request& request,
               net::Response& response) {
  const RepositoryPointer repository =
      repositories.get_known_repository(request.get_unsigned_parameter("repository_id"));
  std::optional<File> file = File::open_if_exists(
      repository->get_history().get_file_path().parent_path() / name, OpenMode::read);
  if (!file) {
    throw Error(ErrorCode::not_found, "this node has saved no {}", name);
  }
  copy_stream(*file, response.start_stream(net::kBinaryContentType));
}

}  // namespace

void register_history_index_routes(Router& router, RepositoryRegistry& repositories) {
  for (const std::string_view name : kFileNames) {
    router.add_route({"GET", fmt::format("{}{{repository_id}}/{}", kPeerRepositoriesPath, name),
                      Access::member, std::bind_front(send_file, std::ref(repositories), name)});
  }
}

void download_history_index(PeerClient& peers, replication::RepositoryId repository_id,
                            const Path& path) {
  for (const std::string_view name : kFileNames) {
    download_file(peers, repository_id, path.parent_path() / name);
  }
}

}  // namespace weir::server
