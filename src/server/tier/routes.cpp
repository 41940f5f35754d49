#include "server/tier/routes.h"

#include <spdlog/spdlog.h>

#include "platform/random.h"
#include "platform/threads.h"
#include "replication/model/offloaded_segments.h"
#include "server/http/json_body.h"
#include "server/tier/writer_fence.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::string_view kProbePath = "/peer/v1/object-store/probes/";
constexpr std::string_view kNoTableMessage = "its configuration has no [object_store] table";
constexpr std::chrono::seconds kMemberProbeTimeout{3};
// A probe's write takes two requests to the store and its read three, and each may first wait for
// a health probe. A store that no voter can write within the first timeout counts as down.
constexpr std::chrono::seconds kProbeWriteTimeout{15};
constexpr std::chrono::seconds kProbeReadTimeout{45};

S3Bucket& get_bucket(S3Bucket* bucket) {
  if (bucket == nullptr) {
    throw Error(ErrorCode::conflict, "{}", kNoTableMessage);
  }
  return *bucket;
}

// A probe is an object that holds its own key.
void handle_probe(S3Bucket* configured_bucket, net::Request& request, net::Response& /*response*/) {
  S3Bucket& bucket = get_bucket(configured_bucket);
  bucket.update_health();  // The operator may have created the bucket a moment ago.
  const std::string key = fmt::format("probe-{}", request.get_unsigned_parameter("nonce"));
  if (request.method == "PUT") {
    bucket.put_bytes(key, key);
  } else if (request.method == "DELETE") {
    bucket.delete_object(key);
  } else {
    Bytes content(key.size(), '\0');
    read_fully(*bucket.open_object(key, 0, key.size()), content);
    bool is_listed = false;
    bucket.list_objects(key, [&](std::string_view /*key*/) { is_listed = true; });
    if (content != key || !is_listed) {
      throw Error(ErrorCode::conflict, "the store does not return or list an object that it got");
    }
  }
}

// One voter writes an object, and all of them must find it.
void check_voters_share_bucket(replication::ReplicatedLog& log, PeerClient& peers) {
  const std::vector<Peer> voters = log.get_membership().list_voters();
  const std::string target = fmt::format("{}{}", kProbePath, generate_nonce());
  std::optional<Error> failure;
  const auto call = [&](const Peer& voter, std::string method) {
    try {
      peers.send(voter, peers.make_request(voter, std::move(method), target));
    } catch (const Error& error) {
      failure =
          failure.value_or(Error(ErrorCode::conflict, "voter {} cannot use the object store: {}",
                                 voter.name, error.what()));
    }
  };
  call(voters.at(0), "PUT");
  for (const Peer& voter : voters) {
    call(voter, "GET");
  }
  call(voters.at(0), "DELETE");
  if (failure) {
    throw Error(*failure);
  }
}

bool get_flag_field(const nlohmann::json& body, const std::string& name) {
  if (body.contains(name) && !body.at(name).is_boolean()) {
    throw Error(ErrorCode::invalid_input, "field {} must be true or false", name);
  }
  return body.value(name, false);
}

void configure_tier(replication::ReplicatedLog& log, PeerClient& peers, net::Request& request,
                    net::Response& response) {
  const nlohmann::json body = read_json_object(request);
  replication::ConfigureTier command;
  proto::TierSettings& settings = command.arguments;
  settings.set_is_enabled(get_flag_field(body, "is_enabled"));
  settings.set_is_redundant(settings.is_enabled() && get_flag_field(body, "is_redundant"));
  settings.set_cluster_id(generate_random_bytes(replication::kClusterIdBytes));
  if (settings.is_enabled()) {
    check_voters_share_bucket(log, peers);
  }
  log.submit(command);
  spdlog::info("{} set the object store to enabled={}, redundant={}", quote_text(request.identity),
               settings.is_enabled(), settings.is_redundant());
  send_json(response, describe_tier(*log.get_state()));
}

void handle_adoption(replication::ReplicatedLog& log, S3Bucket* bucket, net::Request& request,
                     net::Response& response) {
  if (bucket == nullptr) {
    throw Error(ErrorCode::conflict, "voter {} has no [object_store] table in its configuration",
                log.get_options().self.name);
  }
  adopt_objects(*bucket, log);
  spdlog::info("{} adopted the objects of the object store", quote_text(request.identity));
  send_json(response, describe_tier(*log.get_state()));
}

}  // namespace

void register_tier_routes(Router& router, replication::ReplicatedLog& log, PeerClient& peers,
                          S3Bucket* bucket) {
  router.add_route({"PUT", "/admin/v1/object-store", Access::admin,
                    std::bind_front(configure_tier, std::ref(log), std::ref(peers))});
  router.add_route({"POST", "/admin/v1/object-store/adoption", Access::admin,
                    std::bind_front(handle_adoption, std::ref(log), bucket)});
  for (const char* method : {"PUT", "GET", "DELETE"}) {
    router.add_route({method, fmt::format("{}{{nonce}}", kProbePath), Access::peer,
                      std::bind_front(handle_probe, bucket)});
  }
}

std::vector<std::string> list_bucket_problems(const replication::State& state, PeerClient& peers,
                                              const std::vector<Peer>& voters) {
  std::vector<std::string> problems;
  if (const proto::Tier tier = replication::get_tier(state);
      !tier.settings().is_enabled() && tier.segment_count() == 0) {
    return problems;
  }
  const std::string target = fmt::format("{}{}", kProbePath, generate_nonce());
  const auto try_call = [&](const Peer& voter, std::string method,
                            Deadline deadline) -> std::optional<Error> {
    net::ClientRequest request =
        peers.make_request(voter, std::move(method), target,
                           {.silent = kMemberProbeTimeout, .busy = kProbeReadTimeout});
    request.deadline = std::max(deadline, get_deadline_after(kMemberProbeTimeout));
    try {
      peers.send(voter, request);
      return std::nullopt;
    } catch (const Error& error) {
      return error;
    }
  };
  const std::vector<Peer> members = get_membership(state).list_active_voters();
  const Deadline write_deadline = get_deadline_after(kProbeWriteTimeout);
  const auto writer = std::ranges::find_if(
      members, [&](const Peer& member) { return !try_call(member, "PUT", write_deadline); });
  const bool is_written = writer != members.end();
  const Deadline read_deadline =
      get_deadline_after(is_written ? kProbeReadTimeout : kMemberProbeTimeout);
  std::vector<std::optional<Error>> read_errors(voters.size());
  run_on_threads(voters.size(), voters.size(), [&](size_t index) {
    read_errors[index] = try_call(voters[index], "GET", read_deadline);
  });
  // The store may have failed since the write.
  const bool is_store_available =
      is_written && (std::ranges::none_of(read_errors, &std::optional<Error>::has_value) ||
                     !try_call(*writer, "GET", get_deadline_after(kProbeReadTimeout)));
  for (size_t index = 0; index < voters.size(); ++index) {
    const std::optional<Error>& error = read_errors[index];
    if (error && (is_store_available || std::string_view(error->what()).find(kNoTableMessage) !=
                                            std::string_view::npos)) {
      problems.push_back(fmt::format("voter {} cannot use the object store: {}", voters[index].name,
                                     error->what()));
    }
  }
  if (is_written) {
    try_call(*writer, "DELETE", get_deadline_after(kProbeWriteTimeout));
  }
  return problems;
}

nlohmann::json describe_tier(const replication::State& state) {
  const proto::Tier tier = replication::get_tier(state);
  const bool has_deletions = !replication::list_scheduled_deletions(state, 1).deletions().empty();
  return {{"is_enabled", tier.settings().is_enabled()},
          {"is_redundant", tier.settings().is_redundant()},
          {"cluster_id", encode_hex(tier.settings().cluster_id())},
          {"segment_count", tier.segment_count()},
          {"size_bytes", tier.size_bytes()},
          {"damaged_segment_count", tier.damaged_segment_count()},
          {"has_inherited_objects", tier.first_owned_round() > 0},
          {"has_second_writer", tier.has_second_writer()},
          {"has_scheduled_deletions", has_deletions}};
}

}  // namespace weir::server
