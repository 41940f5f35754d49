#include "client/remote_helper/upload_pack_bridge.h"

#include <algorithm>

#include "client/fetch/checked_fetch.h"
#include "client/promises/pins.h"
#include "client/promises/survey.h"
#include "client/remote_helper/lazy_fetch.h"
#include "client/remote_helper/messages.h"
#include "client/store/pack_writer.h"
#include "client/store/promisor_objects.h"
#include "git/filter.h"
#include "util/algorithm.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr ByteView kResponseEndPacket = "0002";

std::string normalize_filter(std::string_view spec) {
  return spec.empty() ? "" : git::ObjectFilter::parse(spec).to_spec();
}

}  // namespace

struct UploadPackBridge::Request {
  Bytes encoded;
  std::string command;
  std::vector<std::string> ref_prefixes;
  std::vector<git::ObjectId> wants;
  std::vector<git::ObjectId> haves;
  std::string filter;
  bool is_done = false;
  bool accepts_unborn = false;
  bool is_shallow = false;  // The repository is.
  bool changes_depth = false;
  bool only_negotiates = false;

  void add_line(git::HashAlgorithm algorithm, std::string_view line) {
    const auto [name, value] = split_word(line);
    if (name.starts_with("command=")) {
      command = split_word(name, '=').second;
    } else if (name == "ref-prefix") {
      ref_prefixes.emplace_back(value);
    } else if (name == "want" || name == "have") {
      (name == "want" ? wants : haves).push_back(git::ObjectId::parse_hex(algorithm, value));
    } else if (name == "filter") {
      filter = normalize_filter(value);
    }
    is_done |= name == "done";
    accepts_unborn |= name == "unborn";
    is_shallow |= name == "shallow";
    changes_depth |= name.starts_with("deepen");
    only_negotiates |= name == "wait-for-done";
  }
};

void UploadPackBridge::serve(Source& input) {
  for (const char* line :
       {"version 2", "ls-refs=unborn", "fetch=shallow wait-for-done filter", "server-option"}) {
    git::write_packet_line(output_, line);
  }
  git::write_packet_line(
      output_, fmt::format("object-format={}", git::to_string(repository_.get_algorithm())));
  output_.write(git::kFlushPacket);
  output_.flush();

  git::PacketReader reader(input);
  while (const std::optional<Request> request = read_request(reader)) {
    try {
      serve_request(*request);
    } catch (const Error& error) {
      git::write_packet_line(output_, "ERR " + describe_failure(error));
    }
    progress_.finish();
    output_.write(kResponseEndPacket);
    output_.flush();
  }
  if (retention_) {
    renew_pins_if_due(repository_, fetcher_, *retention_);
  }
}

// Returns nullopt when Git is finished.
std::optional<UploadPackBridge::Request> UploadPackBridge::read_request(
    git::PacketReader& input) const {
  Request request;
  git::Packet packet = input.read_packet();
  for (; packet.is_data() || packet.type == git::PacketType::delimiter;
       packet = input.read_packet()) {
    if (packet.is_data()) {
      git::append_packet(request.encoded, packet.payload);
      request.add_line(repository_.get_algorithm(), packet.get_line());
    } else {
      request.encoded += git::kDelimiterPacket;
    }
  }
  if (request.encoded.empty() || packet.type != git::PacketType::flush) {
    return std::nullopt;
  }
  request.encoded += git::kFlushPacket;
  sort_and_deduplicate(request.wants);
  return request;
}

void UploadPackBridge::serve_request(const Request& request) {
  if (request.command == "ls-refs") {
    list_refs(request);
  } else if (request.command == "fetch" && try_fetch_natively(request)) {
    remove_stale_pack_files(repository_.get_objects());
    fetcher_.merge_packs();
    write_empty_pack(request);
  } else {
    forward(request);
  }
}

void UploadPackBridge::list_refs(const Request& request) {
  wire::RefsRequest query{request.ref_prefixes};
  if (query.prefixes.size() > wire::kMaxRefPrefixes) {
    query.prefixes.clear();  // Git accepts more refs than it asked for.
  }
  const wire::RefList listing = fetcher_.list_remote_refs(query);
  retention_ = listing.retention;
  const auto is_selected = [&](std::string_view name) {
    return query.prefixes.empty() || std::ranges::any_of(query.prefixes, [&](const auto& prefix) {
             return name.starts_with(prefix);
           });
  };
  if (is_selected("HEAD")) {
    const std::string& target = listing.head_target;
    const wire::RefList other =
        is_selected(target) ? wire::RefList() : fetcher_.list_remote_refs({{target}});
    const wire::Ref* head = (is_selected(target) ? listing : other).find(target);
    if (head != nullptr || request.accepts_unborn) {
      git::write_packet_line(output_, fmt::format("{} HEAD symref-target:{}",
                                                  head ? head->id.to_hex() : "unborn", target));
    }
  }
  for (const wire::Ref& ref : listing.refs) {
    listed_ids_.insert(ref.id);
    git::write_packet_line(output_,
                           fmt::format("{} {}{}", ref.id, ref.name,
                                       ref.peeled_id ? " peeled:" + ref.peeled_id->to_hex() : ""));
  }
  output_.write(git::kFlushPacket);
}

bool UploadPackBridge::try_fetch_natively(const Request& request) {
  if (request.changes_depth || request.only_negotiates ||
      checks_fetched_objects(repository_.get_config())) {
    return false;
  }
  std::vector<git::ObjectId> wants = request.wants;
  if (is_lazy_fetch(request)) {
    wants = fetch_missed_objects(repository_, fetcher_, wants);
    if (wants.empty()) {
      return true;
    }
  } else if (request.filter != normalize_filter(repository_.get_filter())) {
    return false;  // The local history is complete under the workspace's filter only.
  }
  if (request.is_shallow) {
    return false;
  }
  fetch_commits(std::move(wants), request);
  return true;
}

// A false positive is harmless: it changes how the objects are transferred, not which ones.
bool UploadPackBridge::is_lazy_fetch(const Request& request) const {
  return request.is_done && request.haves.empty() &&
         request.filter == normalize_filter("blob:none") &&
         std::ranges::none_of(request.wants, [&](const git::ObjectId& id) {
           return listed_ids_.contains(id) || repository_.get_objects().contains(id);
         });
}

void UploadPackBridge::fetch_commits(std::vector<git::ObjectId> wants, const Request& request) {
  const bool is_refetch =
      request.haves.empty() && std::ranges::any_of(wants, [&](const git::ObjectId& id) {
        return repository_.get_objects().contains(id);
      });
  fetcher_.fetch_commits(CommitRequest{.wants = std::move(wants),
                                       .remote_tips = list_remote_tips(repository_),
                                       .local_tips = request.haves,
                                       .is_refetch = is_refetch});
}

void UploadPackBridge::write_empty_pack(const Request& request) {
  if (!request.is_done) {
    git::write_packet_line(output_, "acknowledgments");
    git::write_packet_line(output_, "ready");
    output_.write(git::kDelimiterPacket);
  }
  git::write_packet_line(output_, "packfile");
  Bytes pack = git::encode_pack_header(0);
  pack += git::hash_bytes(repository_.get_algorithm(), pack).get_bytes();
  git::write_band(output_, git::Band::data, pack);
  output_.write(git::kFlushPacket);
}

void UploadPackBridge::forward(const Request& request) {
  if (!request.haves.empty()) {
    copy_pushed_objects(repository_.get_objects(), list_remote_tips(repository_));
  }
  std::optional<File> response;
  fetcher_.get_remote().stream(
      {.endpoint = "git-upload-pack", .body = request.encoded, .is_git_service = true},
      [&](Source& body) {
        copy_stream(body,
                    response.emplace(File::create_anonymous(repository_.get_directory().git_dir)));
      });
  output_.write(MappedFile(*response).get_data());
}

}  // namespace weir::client
