#include "server/node/config.h"

#include <boost/algorithm/string/replace.hpp>

#include "support/error_matchers.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kMinimalConfig = R"(name = "a"
url = "http://127.0.0.1:7400"
data_directory = "data"
no_auth = true
etcd.client_port = 7401

[[voters]]
name = "a"
url = "http://127.0.0.1:7400/"
etcd_peer_url = "http://127.0.0.1:7402"
)";

NodeConfig parse_with_prefix(std::string_view lines) {
  return parse_node_config("/etc/weir/node.toml", fmt::format("{}\n{}", lines, kMinimalConfig));
}

NodeConfig parse_with_replacement(std::string_view text, std::string_view replacement) {
  return parse_node_config(
      "node.toml", boost::replace_first_copy(std::string(kMinimalConfig), text, replacement));
}

TEST(NodeConfigTest, DerivesDefaultsFromTheRequiredKeys) {
  const NodeConfig config = parse_with_prefix("");
  EXPECT_EQ(config.listen_address.to_string(), "127.0.0.1:7400");
  EXPECT_EQ(config.replica.data_directory, "/etc/weir/data");
  EXPECT_EQ(config.replica.self.etcd_peer_url, "http://127.0.0.1:7402");
  EXPECT_EQ(config.replica.retention, std::chrono::days(14));
}

TEST(NodeConfigTest, ReadsValuesWithUnits) {
  const NodeConfig config = parse_with_prefix(
      "retention = '30s'\ncache.edge_disk = '2GiB'\ncache.objects = 4096\n"
      "admission.bulk.max_queued = 7\nlisten = '127.0.0.2:1'");
  EXPECT_EQ(config.replica.retention, 30s);
  EXPECT_EQ(config.storage.edge_cache_bytes, 2 * kGibibyte);
  EXPECT_EQ(config.caches.object_cache_bytes, 4096);
  EXPECT_EQ(config.admission.limits[static_cast<size_t>(CostClass::bulk)].max_queued_count, 7);
  EXPECT_EQ(config.listen_address.to_string(), "127.0.0.2:1");
}

TEST(NodeConfigTest, AcceptsAFileSavedOnWindows) {
  const std::string text =
      "\xEF\xBB\xBF" + boost::replace_all_copy(std::string(kMinimalConfig), "\n", "  \r\n\r\n");
  EXPECT_EQ(parse_node_config("node.toml", text).replica.self, parse_with_prefix("").replica.self);
  std::string utf16_text = "\xFF\xFE";
  for (const char character : std::string_view(kMinimalConfig)) {
    utf16_text += {character, '\0'};
  }
  EXPECT_EQ(parse_node_config("node.toml", utf16_text).replica.self,
            parse_with_prefix("").replica.self);
}

TEST(NodeConfigTest, NamesTheLineAndKeyOfABadValue) {
  const std::pair<const char*, const char*> cases[] = {
      {"retension = '1d'", "node.toml:1: retension: this key is not known"},
      {"'push.max_objects' = 1", R"("push.max_objects": this key is not known)"},
      {"storage.scrub = 1", "node.toml:1: storage.scrub: this key is not known"},
      {"retention = 14", "node.toml:1: retention: expected text"},
      {"retention = '0s'", "node.toml:1: retention: expected a positive duration"},
      {"retention = '3M'", "node.toml:1: retention: invalid duration '3M'"},
      {"retention = '3m'", "node.toml:1: retention: the unit m could mean minutes or months"},
      {"runtime_directory = '~/run'", "node.toml:1: runtime_directory: a leading ~"},
      {"runtime_directory = 'data/run'", "runtime_directory: expected a path outside"},
      {"runtime_directory = '/etc/weir/data/'", "runtime_directory: expected a path outside"},
      {"membership_file = 'run/../data/members'", "membership_file: expected a path outside"},
      {"etcd.quota = 8", "node.toml:1: etcd.quota: expected at least 1MiB"},
      {"object_store.access_key = 'key'", "object_store.url: this key is required"},
      {"cache.objects = -1", "node.toml:1: cache.objects: expected a size"},
      {"cache.open_files = 0", "node.toml:1: cache.open_files: expected an integer from 1"},
      {"role = 'master'", "node.toml:1: role: 'master' is not one of voter, edge"},
      {"listen = '0.0.0.0:7400'", "node.toml:1: listen: a node without authentication"},
      {"retention = ", "node.toml:1: "},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_with_prefix(test_case.first); },
                ThrowsError(ErrorCode::invalid_input, test_case.second));
  }
}

TEST(NodeConfigTest, AcceptsAPathThatOnlyStartsLikeTheDataDirectory) {
  EXPECT_EQ(parse_with_prefix("runtime_directory = 'data.run'").replica.runtime_directory,
            "/etc/weir/data.run");
}

TEST(NodeConfigTest, RequiresTheVotersOfANodeWithoutALog) {
  const std::string_view text = kMinimalConfig.substr(0, kMinimalConfig.find("[[voters]]"));
  EXPECT_THAT([&] { parse_node_config("/etc/weir/node.toml", text); },
              ThrowsError(ErrorCode::invalid_input, "voters: this key is required"));
}

TEST(NodeConfigTest, RejectsMissingAndContradictoryKeys) {
  EXPECT_THAT([] { parse_with_replacement("data_directory", "# data_directory"); },
              ThrowsError(ErrorCode::invalid_input, "data_directory: this key is required"));
  EXPECT_THAT([] { parse_with_replacement("7401", "70000"); },
              ThrowsError(ErrorCode::invalid_input, "from 1 to 65535"));
  EXPECT_THAT([] { parse_with_replacement("7400", "7500"); },
              ThrowsError(ErrorCode::invalid_input, "has another role or URL"));
  EXPECT_THAT([] { parse_with_replacement("\"a\"", "\"joining\""); },
              ThrowsError(ErrorCode::invalid_input, "etcd.peer_url: this key is required"));
  EXPECT_THAT([] { parse_with_replacement("[[voters]]", "[[voters]]\nport = 1"); },
              ThrowsError(ErrorCode::invalid_input, "voters[0].port: this key is not known"));
}

}  // namespace
}  // namespace weir::server
