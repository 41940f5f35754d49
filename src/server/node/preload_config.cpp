#include "server/node/preload_config.h"

#include "git/ref_name.h"

namespace weir::server {
namespace {

std::string parse_branch_name(std::string name) {
  if (name.starts_with("refs/") || !git::is_valid_ref_name("refs/heads/" + name)) {
    throw Error(ErrorCode::invalid_input, "expected the name of one branch, such as 'main'");
  }
  return name;
}

}  // namespace

PreloadOptions read_preload_options(ConfigTable& table, bool is_edge) {
  if (!is_edge && table.has_key("preload")) {
    table.fail("preload", "only an edge preloads");
  }
  PreloadOptions options;
  table.read_byte_count("preload.bytes_per_second", options.bytes_per_second);
  if (options.bytes_per_second == 0) {
    table.fail("preload.bytes_per_second", "expected a positive size");
  }
  for (size_t index = 0; index < table.get_table_count("preload.branches"); ++index) {
    const std::string prefix = fmt::format("preload.branches[{}].", index);
    table.require_key(prefix + "repository");
    table.require_key(prefix + "name");
    PreloadedBranch& branch = options.branches.emplace_back();
    table.read_text(prefix + "repository", branch.repository);
    table.read_parsed(prefix + "name", branch.name, parse_branch_name);
    table.read_parsed_list(prefix + "profiles", branch.profiles, std::identity());
  }
  return options;
}

}  // namespace weir::server
