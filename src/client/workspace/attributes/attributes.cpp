#include "client/workspace/attributes/attributes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "platform/environment.h"
#include "platform/permissions.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr char kSystemFile[] = "/etc/gitattributes";

// Git also goes on without a file that it cannot read.
std::string read_rules(const Path& path) {
  std::error_code error;
  const bool has_content = is_regular_file(path, error) && is_readable(path);
  return has_content ? std::string(strip_byte_order_mark(read_file(path))) + '\n' : "";
}

std::string read_system_rules() {
  bool is_disabled = false;
  const std::string value = find_environment_variable("GIT_ATTR_NOSYSTEM").value_or("");
  return absl::SimpleAtob(value, &is_disabled) && is_disabled ? "" : read_rules(kSystemFile);
}

Path get_user_file_path(const GitDirectory& directory, const Config& config) {
  const std::optional<Path> path = config.get_path("core.attributesfile");
  return path ? directory.work_tree / *path : get_user_config_directory() / "git" / "attributes";
}

}  // namespace

AttributeSettings AttributeSettings::load(const GitDirectory& directory, const Config& config) {
  if (!config.get_string("attr.tree").value_or("").empty() ||
      find_environment_variable("GIT_ATTR_SOURCE")) {
    throw Error(ErrorCode::invalid_input, "attr.tree and GIT_ATTR_SOURCE are not supported");
  }
  const auto get_lower_case = [&](const std::string& key) {
    return absl::AsciiStrToLower(config.get_string(key).value_or(""));
  };
  const bool is_input = get_lower_case("core.autocrlf") == "input";
  const bool is_true = !is_input && config.get_bool("core.autocrlf").value_or(false);
  return {{
      .global_rules = read_system_rules() + read_rules(get_user_file_path(directory, config)),
      .local_rules = read_rules(directory.common_dir / "info" / "attributes"),
      .detects_text = is_true || is_input,
      .prefers_crlf = is_true || (!is_input && get_lower_case("core.eol") == "crlf"),
      .ignores_case = config.get_bool("core.ignorecase").value_or(false),
  }};
}

uint64_t AttributeSettings::compute_checksum() const {
  return weir::compute_checksum(fmt::format("{} {} {} {}\n{}{}", detects_text, prefers_crlf,
                                            ignores_case, global_rules.size(), global_rules,
                                            local_rules));
}

}  // namespace weir::client
