#include "client/remote_helper/upload_pack_bridge.h"

#include <algorithm>

#include "client/fetch/checked_fetch.h"
#include "client/promises/pins.h"
#include "client/promises/survey.h"
#include "client/remote_helper/lazy_fetch.h"
#include "client/remote_helper/messages.h"
#include "client/remote_helper/setup.h"
#include "client/store/pack_writer.h"
#include "client/store/promisor_objects.h"
#include "client/store/shallow_file.h"
#include "client/transport/retry_policy.h"
#include "git/filter.h"
#include "platform/process.h"
#include "util/algorithm.h"
#include "util/retry.h"
#include "util/text.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr ByteView kResponseEndPacket = "0002";
// Applies only if the boundary stays and another process has inherited Git's end of the pipe.
constexpr std::chrono::minutes kPackStoreTimeout{30};
constexpr Milliseconds kPackStorePollInterval{10};

std::string normalize_filter(std::string_view spec) {
  return spec.empty() ? "" : git::ObjectFilter::parse(spec).to_spec();
}

bool omits_trees(std::string_view spec) {
  const git::ObjectFilter filter =
      spec.empty() ? git::ObjectFilter() : git::ObjectFilter::parse(spec);
  return filter.tree_depth_limit || !filter.keeps_type(git::ObjectType::tree);
}

// The message of a node's own failure ends with " [CODE]".
std::optional<ErrorCode> parse_failure_code(std::string_view message) {
  if (const size_t start = message.rfind(" [");
      start != std::string_view::npos && message.ends_with(']')) {
    return parse_error_code(message.substr(start + 2, message.size() - start - 3));
  }
  return std::nullopt;
}

// Once its response has begun, the server reports a failure on the error band or in an ERR packet.
// A permanent refusal goes to Git, and is not repeated.
void throw_if_transient_error(ByteView response) {
  constexpr std::string_view kErrorPrefix = "ERR ";
  MemorySource source(response);
  git::PacketReader reader(source);
  for (git::Packet packet = reader.read_packet(); packet.type != git::PacketType::end_of_input;
       packet = reader.read_packet()) {
    const bool is_error_band = packet.payload.starts_with(static_cast<char>(git::Band::error));
    if (!is_error_band && !packet.payload.starts_with(kErrorPrefix)) {
      continue;
    }
    const std::string_view message =
        packet.get_line().substr(is_error_band ? 1 : kErrorPrefix.size());
    if (const auto code = parse_failure_code(message); code && RetryPolicy::is_transient(*code)) {
      // Remote::stream() retries these two codes: an outage until the timeout, damage a few times.
      throw Error(is_outage(*code) ? ErrorCode::unavailable : ErrorCode::corruption,
                  "remote error: {}", escape_text(message));
    }
  }
}

}  // namespace

struct UploadPackBridge::Request {
  Bytes encoded;  // Without the haves, the filter, "done" and the flush packet.
  std::string command;
  std::vector<std::string> ref_prefixes;
  std::vector<git::ObjectId> wants;
  std::vector<git::ObjectId> haves;
  std::vector<git::ObjectId> boundary;  // The repository's shallow commits.
  std::string filter;
  bool is_done = false;
  bool accepts_unborn = false;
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
    } else if (name == "shallow") {
      boundary.push_back(git::ObjectId::parse_hex(algorithm, value));
    } else if (name == "filter") {
      filter = normalize_filter(value);
    }
    if (name != "have" && name != "filter" && name != "done") {
      git::append_packet(encoded, std::string(line) + '\n');
    }
    is_done |= name == "done";
    accepts_unborn |= name == "unborn";
    changes_depth |= name.starts_with("deepen");
    only_negotiates |= name == "wait-for-done";
  }
};

void UploadPackBridge::serve(Source& input) {
  for (const char* line : {"version 2", "ls-refs=unborn", "fetch=shallow wait-for-done filter",
                           "server-option", "object-info=size type"}) {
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
  copy_deepened_history();
  if (retention_) {
    add_missing_settings(repository_, progress_);  // `git fetch` may run `git gc` next.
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
      request.add_line(repository_.get_algorithm(), packet.get_line());
    } else {
      request.encoded += git::kDelimiterPacket;
    }
  }
  if (request.encoded.empty() || packet.type != git::PacketType::flush) {
    return std::nullopt;
  }
  sort_and_deduplicate(request.wants);
  // A fetched commit later serves as a have, which stands for all the trees of its history.
  if (repository_.has_all_trees() && omits_trees(request.filter)) {
    request.filter = normalize_filter(repository_.get_filter());
  }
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
  const bool is_lazy = is_lazy_fetch(request);
  if (is_lazy) {
    // Git 2.56 also asks for the blobs that a running merge has just written.
    std::erase_if(wants, std::bind_front(&UploadPackBridge::has_blob_or_tree, this));
    if (!wants.empty()) {
      wants = fetch_missed_objects(repository_, fetcher_, wants);
    }
    if (wants.empty()) {
      return true;
    }
  } else if (request.filter != normalize_filter(repository_.get_filter())) {
    return false;  // The local history is complete under the workspace's filter only.
  }
  if (!request.boundary.empty()) {
    return false;
  }
  // Git does not tell the helper of --refetch. It only offers no commit.
  fetcher_.fetch_commits(CommitRequest{.wants = std::move(wants),
                                       .remote_tips = list_remote_tips(repository_),
                                       .local_tips = request.haves,
                                       .is_refetch = request.haves.empty() && !is_lazy});
  return true;
}

// A false positive is harmless: it changes how the objects are transferred, not which ones.
bool UploadPackBridge::is_lazy_fetch(const Request& request) const {
  return request.is_done && request.haves.empty() &&
         request.filter == normalize_filter("blob:none") &&
         std::ranges::none_of(request.wants, [&](const git::ObjectId& id) {
           return listed_ids_.contains(id) ||
                  (repository_.get_objects().contains(id) && !has_blob_or_tree(id));
         });
}

bool UploadPackBridge::has_blob_or_tree(const git::ObjectId& id) const {
  const ObjectStore& objects = repository_.get_objects();
  const auto header = objects.contains(id) ? objects.try_read_header(id) : std::nullopt;
  return header && (header->type == git::ObjectType::blob || header->type == git::ObjectType::tree);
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

// A shallow workspace has no remote-tracking ref for most of the branches that it pushes.
void UploadPackBridge::copy_pushed_haves(std::vector<git::ObjectId> haves) {
  const ObjectStore& objects = repository_.get_objects();
  const PromisorObjects promisor_objects(objects);
  std::erase_if(haves, [&](const git::ObjectId& id) { return promisor_objects.contains(id); });
  for (const git::ObjectId& id :
       find_unreachable_objects(objects.get_algorithm(), fetcher_.get_remote(), haves)) {
    std::erase(haves, id);
  }
  copy_pushed_objects(objects, haves);
}

std::optional<Bytes> UploadPackBridge::encode_forwarded_request(const Request& request) {
  std::vector<git::ObjectId> haves = request.haves;
  if (!haves.empty()) {
    copy_pushed_objects(repository_.get_objects(), list_remote_tips(repository_));
  }
  // Git may store the response as a promisor pack, so the rule of fetch/haves.h applies. A round
  // without a have would make the server send its pack, which Git expects only after "done".
  if (!haves.empty() && !request.only_negotiates) {
    copy_pushed_haves(haves);
    const PromisorObjects promisor_objects(repository_.get_objects());
    std::erase_if(haves, [&](const git::ObjectId& id) { return !promisor_objects.contains(id); });
    if (haves.empty() && !request.is_done) {
      return std::nullopt;
    }
  }
  Bytes body = request.encoded;
  if (!request.filter.empty()) {
    git::append_packet(body, fmt::format("filter {}\n", request.filter));
  }
  for (const git::ObjectId& id : haves) {
    git::append_packet(body, fmt::format("have {}\n", id));
  }
  if (request.is_done) {
    git::append_packet(body, "done\n");
  }
  return body.append(git::kFlushPacket);
}

void UploadPackBridge::forward(const Request& request) {
  const std::optional<Bytes> encoded = encode_forwarded_request(request);
  if (!encoded) {
    git::write_packet_line(output_, "acknowledgments");
    git::write_packet_line(output_, "NAK");
    output_.write(git::kFlushPacket);
    return;
  }
  if (request.changes_depth) {
    std::ranges::copy(request.boundary, std::back_inserter(deepened_boundary_));
    sort_and_deduplicate(deepened_boundary_);
  }
  std::optional<File> response;
  fetcher_.get_remote().stream(
      {.endpoint = "git-upload-pack", .body = *encoded, .is_git_service = true}, [&](Source& body) {
        copy_stream(body,
                    response.emplace(File::create_anonymous(repository_.get_directory().git_dir)));
        throw_if_transient_error(MappedFile(*response).get_data());
      });
  output_.write(MappedFile(*response).get_data());
}

// Without a filter, Git stores the older history as local objects, below promisor commits. It takes
// a commit off the boundary only when that history is complete.
void UploadPackBridge::copy_deepened_history() {
  if (deepened_boundary_.empty()) {
    return;
  }
  // Git ends its requests before it stores the pack. Afterwards it closes the pipe, and waits for
  // this process.
  std::vector<git::ObjectId> boundary;
  poll_until(
      [&] {
        const bool is_finished = is_standard_output_closed();
        boundary = read_shallow_boundary(repository_.get_directory());
        return is_finished || !std::ranges::includes(boundary, deepened_boundary_);
      },
      kPackStoreTimeout, kPackStorePollInterval);
  const ObjectStore& objects = repository_.get_objects();
  objects.refresh();
  std::erase_if(deepened_boundary_,
                [&](const git::ObjectId& id) { return std::ranges::binary_search(boundary, id); });
  copy_referenced_objects(objects, deepened_boundary_);
}

}  // namespace weir::client
