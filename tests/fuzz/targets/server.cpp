// What a node reads from clients, from its configuration file and from the replicated log.

#include "fuzz_target.h"
#include "net/conditional_request.h"
#include "net/openid_discovery.h"
#include "replication/etcd/workarounds/protobuf.h"
#include "replication/model/cluster_image.h"
#include "replication/model/locks.h"
#include "replication/model/pins.h"
#include "replication/model/repository_image.h"
#include "replication/model/update_refs.h"
#include "replication/state/command.h"
#include "replication/state/snapshot.h"
#include "replication/state/state_machine.h"
#include "server/auth/sign_in/claim_check.h"
#include "server/auth/sign_in/signed_token.h"
#include "server/bundles/piece_key.h"
#include "server/bundles/piece_store.h"
#include "server/diff/slice_key.h"
#include "server/http/browser_session.h"
#include "server/http/credentials.h"
#include "server/native/history_plan.h"
#include "server/node/config.h"
#include "server/push/receive_pack_request.h"
#include "server/sites/client_address.h"
#include "server/upload_pack/fetch_request.h"
#include "util/text.h"

namespace weir::fuzz {
namespace {

using namespace replication;
using namespace server;
using namespace std::string_literals;

constexpr std::string_view kConfig = R"(name = "a"
url = "http://127.0.0.1:7400"
data_directory = "data"
no_auth = true
retention = "14d"
etcd.client_port = 7401
cache.objects = "1GiB"
[[voters]]
name = "a"
url = "http://127.0.0.1:7400/"
etcd_peer_url = "http://127.0.0.1:7402"
)";

// The header {"alg":"ES256"}, the claims {"iss":"i","aud":"c","sub":"s","email":"e","iat":1,
// "exp":9}, and an arbitrary signature.
constexpr std::string_view kProviderToken =
    "eyJhbGciOiJFUzI1NiJ9."
    "eyJpc3MiOiJpIiwiYXVkIjoiYyIsInN1YiI6InMiLCJlbWFpbCI6ImUiLCJpYXQiOjEsImV4cCI6OX0.AAAAAAAA";
// The base point of P-256.
constexpr std::string_view kKeySet = R"({"keys": [{"kty": "EC", "crv": "P-256",
    "x": "axfR8uEsQkf4vOblY6RA8ncDfYEt6zOg9KE5RdiYwpY",
    "y": "T-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU"}]})";

void check_provider_token(ByteView input) {
  const SignedToken token{std::string(input)};
  check_property(!SigningKeySet(kKeySet).verify_signature(token));
  check_claims({.issuer = "i", .client_id = "c"}, token.get_unverified_claims(), 2);
}

void select_range(ByteView input) {
  constexpr uint64_t kSize = 1000;
  const auto [range, tags] = split_arguments(input);
  const net::ContentSelection selection =
      net::select_content({{"Range", range}, {"If-None-Match", tags}}, "\"a\"", kSize);
  check_property(selection.length <= kSize && selection.offset <= kSize - selection.length);
}

void run_http_connection(ByteView input) {
  serve_connection(input, [](net::Request& request, net::Response& response) {
    apply_browser_policy(request, response);
    parse_credentials(request.headers);
    response.send(net::kTextContentType, std::to_string(request.read_body(kMebibyte).size()));
  });
}

// The input is the file of a piece, which a node adopts at its start.
void run_piece_file(ByteView input) {
  static const TemporaryDirectory directory;
  Metrics metrics;
  const DiskSpace disk([] { return std::filesystem::space_info{.available = kGibibyte}; }, 0);
  PieceStore store(directory.get_path(), kGibibyte, disk, metrics);
  store.add_piece(1, "key", PieceContent(Bytes()));
  write_file(std::filesystem::directory_iterator(directory.get_path())->path(), input);
  store.remove_pieces(1, [](ByteView /*key*/) { return false; });
  const std::optional<PieceContent> content = store.find_piece(1, "key");
  check_property(!content || content->get_size() < input.size());
}

void run_fetch_request(ByteView input) {
  upload_pack::FetchRequest request;
  for (const std::string_view line : split_trimmed_lines(input)) {
    if (!request.try_parse_line(kAlgorithm, line)) {
      request.try_parse_flag(line);
    }
  }
}

void run_push_request(ByteView input) {
  MemorySource source(input);
  git::PacketReader reader(source);
  read_receive_pack_request(reader, kAlgorithm);
}

void run_text(ByteView input) {
  const std::string escaped = escape_text(input);
  check_property(std::ranges::none_of(escaped, [](char c) { return c >= 0 && c < ' '; }));
  check_property(escape_text(escaped) == escaped);
  check_property(net::decode_url_component(net::encode_url_component(input)) == input);
  const auto [size, duration] = split_arguments(input);
  format_byte_count(parse_byte_count(size));
  check_property(parse_duration(format_duration(parse_duration(duration))) ==
                 parse_duration(duration));
}

void run_networks(ByteView input) {
  const auto [network_text, forwarded_for] = split_arguments(input);
  const net::IpNetwork network = net::IpNetwork::parse(network_text);
  check_property(net::IpNetwork::parse(network.to_string()) == network);
  find_client_address(network.get_first_address(), forwarded_for, {&network, 1});
}

State make_state() {
  State state;
  const RepositoryId id = CreateRepository{"game"}.apply(state).id;
  CreateRepository{"empty"}.apply(state);
  UpdateRefs{.repository_id = id,
             .updates = {{"refs/heads/a", git::ObjectId(), get_sample_id()}},
             .segments = {{"segment"}}}
      .apply(state);
  return state;
}

// An exception that is not an Error would stop every node at the same log entry.
void run_command(ByteView input) {
  static const State initial_state = make_state();
  State state = initial_state;
  try {
    apply_command(state, input);
  } catch (const Error& error) {
    if (std::string_view(error.what()).find("unknown command") == std::string_view::npos) {
      throw;
    }
  }
}

// The records of a backup. A node must be able to use and to back up whatever it has restored.
void run_cluster_image(ByteView input) {
  static const State initial_state = make_state();
  State state = initial_state;
  RestoreClusterImage{deserialize<ClusterImage>(input)}.apply(state);
  try {
    const SiteIndex sites(list_sites(state));
    deserialize<ClusterImage>(serialize(make_cluster_image(state)));
  } catch (const Error& error) {
    throw Error(ErrorCode::internal, "a restored record is unusable: {}", error.what());
  }
}

ChangeSite make_site_change() {
  ChangeSite command;
  command.change.set_name("farm");
  command.change.add_networks("10.1.0.0/16");
  command.change.add_networks("fd00::/8");
  return command;
}

ChangeUser make_user_change() {
  ChangeUser command;
  command.change.set_identity("bob");
  return command;
}

Bytes make_cluster_image_input() {
  State state = make_state();
  make_site_change().apply(state);
  make_user_change().apply(state);
  ChangeGroup group;
  group.change.set_name("artists");
  group.change.set_creates_group(true);
  group.change.add_added_members("oidc:art");
  group.apply(state);
  const Grant grant{get_repository(state, "game").id, Scope::write};
  CreateToken{{.id = "token", .identity = "ada", .grants = {grant}}}.apply(state);
  return serialize(make_cluster_image(state));
}

std::vector<Bytes> make_commands() {
  const State state = make_state();
  const RepositoryId id = get_repository(state, "game").id;
  return {encode_command(
              UpdateRefs{.repository_id = id, .updates = {{"refs/heads/a", get_sample_id(), {}}}}),
          encode_command(RestoreRepository{get_repository(state, "empty").id,
                                           make_repository_image(state, id)}),
          encode_command(make_site_change()), encode_command(make_user_change())};
}

Bytes make_push_request() {
  Bytes request;
  git::append_packet(
      request, fmt::format("{0} {0} refs/heads/a{1}atomic push-options", get_sample_id(), '\0'));
  return request + "0000000aunlock0000";
}

}  // namespace

std::vector<FuzzTarget> list_server_targets() {
  const git::ObjectId id = get_sample_id();
  const TreePair trees{id, id};
  return {
      {"http-connection",
       run_http_connection,
       {"POST /a.git/b?c=d%20e HTTP/1.1\r\nAuthorization: Basic YTpi\r\nExpect: 100-continue\r\n"
        "Sec-Fetch-Site: same-origin\r\nCookie: a=b; __Host-weir-token=c\r\n"
        "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"
        "PUT / HTTP/1.0\r\nContent-Encoding: gzip\r\nContent-Length: 20\r\n\r\n"
        "\x1f\x8b\x08\0\0\0\0\0\0\x03\x03\0\0\0\0\0\0\0\0\0"s}},
      {"url", net::Url::parse, {"https://a%40b:c@[::1]:7443/game.git/"}},
      {"text",
       run_text,
       {"64MiB\0"
        "14d"s}},
      {"fetch-request",
       run_fetch_request,
       {fmt::format("want {0}\nshallow {0}\ndeepen 2\nfilter blob:none\ndone\n", id),
        "deepen-since 1\ndeepen-not a"}},
      {"push-request", run_push_request, {make_push_request()}},
      {"bundle-piece-key",
       std::bind_front(PieceKey::decode, kAlgorithm),
       {PieceKey{SliceKey{.parts = {{trees, 0, 1}}}}.encode(),
        wire::encode_single_blob_key({id, id}), TreePieceKey{{{trees, 0, 1}}}.encode()}},
      {"piece-file", run_piece_file, {"piecekey\0\0\0\3"s + Bytes(sizeof(uint64_t), '\0')}},
      {"history-key", decode_history_key, {Bytes(storage::SegmentId::kSize, 'a') + "\1\2\3"}},
      {"node-config", std::bind_front(parse_node_config, "node.toml"), {Bytes(kConfig)}},
      {"range-request", select_range, {"bytes=5-20\0W/\"b\", \"c\""s}},
      {"provider-token", check_provider_token, {Bytes(kProviderToken)}},
      {"provider-keys", [](ByteView input) { return SigningKeySet(input); }, {Bytes(kKeySet)}},
      {"provider-metadata",
       std::bind_front(net::parse_provider_endpoints, "i"),
       {R"({"issuer": "i", "jwks_uri": "https://example.com/keys"})"}},
      {"log-entry", decode_entry, {encode_entry(1, split_request({}, "command"))}},
      {"log-command", run_command, make_commands()},
      {"cluster-image", run_cluster_image, {make_cluster_image_input()}},
      {"networks",
       run_networks,
       {"10.1.0.0/16\0"
        "fd00::1, 10.1.0.5"s}},
      {"state-snapshot", decode_snapshot, {encode_snapshot(make_state())}},
      {"protobuf",
       [](ByteView input) { ProtobufMessage(input).get_message(3).get_integer(2); },
       {"\x08\x02\x1a\x02\x10\x01"}},
  };
}

}  // namespace weir::fuzz
