#include "bench/engine/clients/smart_http.h"

#include <absl/container/flat_hash_set.h>

#include "git/pack_stream.h"
#include "git/pkt_line.h"
#include "util/text.h"

namespace weir::bench {
namespace {

// An overloaded server may queue a request for long. Stock Git waits without a limit.
constexpr Milliseconds kStallTimeout = std::chrono::minutes(30);
constexpr Milliseconds kConnectTimeout = std::chrono::minutes(1);

Bytes encode_command(git::HashAlgorithm algorithm, std::string_view command) {
  Bytes body;
  git::append_packet_line(body, fmt::format("command={}", command));
  git::append_packet_line(body, fmt::format("object-format={}", git::to_string(algorithm)));
  return body.append(git::kDelimiterPacket);
}

void skip_to_pack(git::PacketReader& reader) {
  git::Packet packet;
  do {
    packet = reader.read_packet();
    if (packet.type == git::PacketType::end_of_input || packet.payload.starts_with("ERR ")) {
      throw Error(ErrorCode::unavailable, "the fetch response has no pack: {}",
                  quote_text(packet.get_line()));
    }
  } while (packet.get_line() != "packfile");
}

void resolve_pack(Source& source, const git::ResolveOptions& options,
                  git::ResolvedObjectVisitor visit) {
  git::PackStreamReader reader(source, options.algorithm);
  Bytes pack = git::encode_pack_header(reader.get_entry_count());
  MemorySink output(pack);
  std::vector<uint64_t> offsets;
  while (reader.read_entry_header()) {
    offsets.push_back(reader.get_entry_offset());
    reader.read_entry_data(&output, nullptr);
  }
  git::resolve_entries(pack, offsets, options, visit);
}

void check_push_report(ByteView response, size_t command_count) {
  MemorySource source(response);
  git::PacketReader reader(source);
  size_t accepted_count = 0;
  for (git::Packet packet = reader.read_packet(); packet.is_data(); packet = reader.read_packet()) {
    if (packet.payload.starts_with("ok ")) {
      ++accepted_count;
    } else if (packet.get_line() != "unpack ok") {
      throw Error(ErrorCode::conflict, "the push was refused: {}", quote_text(packet.get_line()));
    }
  }
  if (accepted_count != command_count) {
    throw Error(ErrorCode::conflict, "the push report accepts {} of {} commands", accepted_count,
                command_count);
  }
}

}  // namespace

net::Headers make_upload_pack_headers() {
  return {{"Git-Protocol", "version=2"}, {"Content-Type", "application/x-git-upload-pack-request"}};
}

Bytes encode_ls_refs_request(git::HashAlgorithm algorithm, std::string_view prefix) {
  Bytes body = encode_command(algorithm, "ls-refs");
  git::append_packet_line(body, fmt::format("ref-prefix {}", prefix));
  return body.append(git::kFlushPacket);
}

RefMap parse_ls_refs_response(git::HashAlgorithm algorithm, ByteView response) {
  MemorySource source(response);
  git::PacketReader reader(source);
  const size_t hex_size = 2 * git::get_hash_size(algorithm);
  RefMap refs;
  git::Packet packet = reader.read_packet();
  for (; packet.is_data(); packet = reader.read_packet()) {
    const std::string_view line = packet.get_line();
    const git::ObjectId id = git::ObjectId::parse_hex(algorithm, line.substr(0, hex_size));
    refs.emplace(line.substr(hex_size + 1), id);
  }
  if (packet.type != git::PacketType::flush) {
    throw Error(ErrorCode::unavailable, "the ls-refs response ends without a flush packet");
  }
  return refs;
}

SmartHttpClient::SmartHttpClient(net::HttpClient& http, std::string repository_url)
    : http_(http), url_(std::move(repository_url)) {
  const Bytes capabilities =
      send_request("/info/refs?service=git-upload-pack", {{"Git-Protocol", "version=2"}}, "");
  if (capabilities.find("object-format=sha256") != Bytes::npos) {
    algorithm_ = git::HashAlgorithm::sha256;
  }
}

RefMap SmartHttpClient::list_refs(std::string_view prefix) {
  return parse_ls_refs_response(algorithm_,
                                send_request(kUploadPackPath, make_upload_pack_headers(),
                                             encode_ls_refs_request(algorithm_, prefix)));
}

void SmartHttpClient::fetch_objects(const FetchRequest& request, git::ResolvedObjectVisitor visit) {
  const Bytes response =
      send_request(kUploadPackPath, make_upload_pack_headers(), encode_fetch_request(request));
  MemorySource source(response);
  git::PacketReader reader(source);
  skip_to_pack(reader);
  git::SidebandSource pack(reader);
  absl::flat_hash_set<git::ObjectId> missing(request.wants.begin(), request.wants.end());
  git::ResolveOptions options{.algorithm = algorithm_};
  if (request.base_source != nullptr) {
    options.read_external_base = [&](const git::ObjectId& id) {
      return request.base_source->try_read(id);
    };
  }
  resolve_pack(pack, options, [&](const git::ResolvedObject& object) {
    missing.erase(object.id);
    visit(object);
  });
  if (!missing.empty()) {
    throw Error(ErrorCode::corruption, "the pack lacks {} requested objects, such as {}",
                missing.size(), *missing.begin());
  }
}

void SmartHttpClient::push_refs(const std::vector<PushCommand>& commands,
                                const std::vector<git::Object>& objects) {
  Bytes entries;
  for (const git::Object& object : objects) {
    git::append_object_entry(entries, object.type, object.data);
  }
  push_entries(commands, entries, static_cast<uint32_t>(objects.size()));
}

void SmartHttpClient::push_entries(const std::vector<PushCommand>& commands, ByteView entries,
                                   uint32_t entry_count, std::string_view push_option) {
  Bytes body;
  for (const PushCommand& command : commands) {
    std::string line = fmt::format("{} {} {}", command.old_id, command.new_id, command.ref_name);
    if (body.empty()) {
      line += fmt::format("{}report-status object-format={}", '\0', git::to_string(algorithm_));
      line += push_option.empty() ? "" : " push-options";
    }
    git::append_packet(body, line);
  }
  body += git::kFlushPacket;
  if (!push_option.empty()) {
    git::append_packet(body, push_option);
    body += git::kFlushPacket;
  }
  const size_t pack_offset = body.size();
  body.append(git::encode_pack_header(entry_count)).append(entries);
  body += git::hash_bytes(algorithm_, ByteView(body).substr(pack_offset)).get_bytes();
  const net::Headers headers{{"Content-Type", "application/x-git-receive-pack-request"}};
  check_push_report(send_request("/git-receive-pack", headers, body), commands.size());
}

Bytes SmartHttpClient::send_request(std::string_view path, net::Headers headers, ByteView body) {
  ++request_count_;
  net::ClientResponse response = http_.send({.method = body.empty() ? "GET" : "POST",
                                             .url = url_ + std::string(path),
                                             .headers = std::move(headers),
                                             .body = body,
                                             .connect_timeout = kConnectTimeout,
                                             .stall_timeout = kStallTimeout});
  received_bytes_ += response.body.size();
  return std::move(response.body);
}

Bytes SmartHttpClient::encode_fetch_request(const FetchRequest& request) const {
  Bytes body = encode_command(algorithm_, "fetch");
  git::append_packet_line(body, "ofs-delta");
  git::append_packet_line(body, "no-progress");
  git::append_packet_line(body, "filter " + request.filter);
  if (request.is_shallow) {
    git::append_packet_line(body, "deepen 1");
    for (const git::ObjectId& id : request.haves) {
      git::append_packet_line(body, fmt::format("shallow {}", id));
    }
  }
  if (request.base_source != nullptr) {
    git::append_packet_line(body, "thin-pack");
  }
  for (const git::ObjectId& id : request.wants) {
    git::append_packet_line(body, fmt::format("want {}", id));
  }
  for (const git::ObjectId& id : request.haves) {
    git::append_packet_line(body, fmt::format("have {}", id));
  }
  git::append_packet_line(body, "done");
  return body.append(git::kFlushPacket);
}

}  // namespace weir::bench
