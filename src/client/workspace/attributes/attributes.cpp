#include "client/workspace/attributes/attributes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "client/store/paths.h"
#include "platform/environment.h"
#include "platform/permissions.h"
#include "util/text.h"

namespace weir::client {
namespace {

using State = Attribute::State;

constexpr char kSystemFile[] = "/etc/gitattributes";
constexpr std::string_view kBuiltInRules = "[attr]binary -diff -merge -text\n";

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

const Attribute& find_attribute(const std::vector<const Attribute*>& assignments,
                                std::string_view name) {
  static const Attribute unspecified;
  const auto found = std::ranges::find(assignments, name, &Attribute::name);
  return found == assignments.end() ? unspecified : **found;
}

// Interprets `text` or its older name `crlf`. Returns nullopt if it selects nothing.
std::optional<TextDetection> parse_text_attribute(const Attribute& attribute) {
  if (attribute.state == State::set || attribute.value == "input") {
    return TextDetection::always;
  }
  if (attribute.value == "auto") {
    return TextDetection::automatic;
  }
  return attribute.state == State::unset ? std::optional(TextDetection::never) : std::nullopt;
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
  return {
      .global_rules = read_system_rules() + read_rules(get_user_file_path(directory, config)),
      .local_rules = read_rules(directory.common_dir / "info" / "attributes"),
      .detects_text = is_true || is_input,
      .prefers_crlf = is_true || (!is_input && get_lower_case("core.eol") == "crlf"),
      .ignores_case = config.get_bool("core.ignorecase").value_or(false),
  };
}

uint64_t AttributeSettings::compute_checksum() const {
  return weir::compute_checksum(fmt::format("{} {} {} {}\n{}{}", detects_text, prefers_crlf,
                                            ignores_case, global_rules.size(), global_rules,
                                            local_rules));
}

Attributes::Attributes(const AttributeSettings& settings, FileReader read_file)
    : detects_text_(settings.detects_text),
      prefers_crlf_(settings.prefers_crlf),
      ignores_case_(settings.ignores_case),
      read_file_(std::move(read_file)),
      global_file_(parse_file(std::string(kBuiltInRules) + settings.global_rules)),
      local_file_(parse_file(settings.local_rules)) {
  const AttributeFile& root_file = rules_by_prefix_[""].file =
      parse_file(read_file_(kAttributeFileName).value_or(""));
  // Files below the root cannot define macros.
  for (const AttributeFile* file : {&global_file_, &root_file, &local_file_}) {
    for (const AttributeFile::Macro& macro : file->macros) {
      macros_[macro.name] = macro.attributes;
    }
  }
}

Conversion Attributes::get_conversion(std::string_view path) const {
  const Assignments assignments = get_assignments(path);
  const Attribute* text = &find_attribute(assignments, "text");
  if (!parse_text_attribute(*text)) {
    text = &find_attribute(assignments, "crlf");
  }
  const std::string& eol = find_attribute(assignments, "eol").value;
  const bool has_eol = eol == "lf" || eol == "crlf";
  const TextDetection default_detection =
      detects_text_ ? TextDetection::automatic : TextDetection::never;

  Conversion conversion;
  conversion.text =
      parse_text_attribute(*text).value_or(has_eol ? TextDetection::always : default_detection);
  conversion.writes_crlf = conversion.text != TextDetection::never &&
                           (has_eol ? eol == "crlf" : prefers_crlf_ && text->value != "input");
  conversion.expands_ident = find_attribute(assignments, "ident").state == State::set;
  conversion.filter_driver = find_attribute(assignments, "filter").value;
  conversion.is_lockable = find_attribute(assignments, "lockable").state == State::set;
  const std::string encoding =
      absl::AsciiStrToUpper(find_attribute(assignments, "working-tree-encoding").value);
  if (encoding != "UTF-8" && encoding != "UTF8") {
    conversion.encoding = encoding;
  }
  return conversion;
}

const Attributes::DirectoryRules& Attributes::get_rules(std::string_view prefix) const {
  std::vector<std::string> unread_prefixes;
  std::unique_lock lock(mutex_);
  auto known = rules_by_prefix_.end();
  while ((known = rules_by_prefix_.find(absl::string_view(prefix.data(), prefix.size()))) ==
         rules_by_prefix_.end()) {
    unread_prefixes.emplace_back(prefix);
    prefix = get_parent_prefix(prefix);
  }
  const DirectoryRules* rules = &known->second;
  for (; !unread_prefixes.empty(); unread_prefixes.pop_back()) {
    const std::string& unread = unread_prefixes.back();
    lock.unlock();
    DirectoryRules child{.file = parse_file(read_file_(unread + kAttributeFileName).value_or("")),
                         .prefix_size = unread.size(),
                         .ancestor = rules->file.rules.empty() ? rules->ancestor : rules};
    lock.lock();
    rules = &rules_by_prefix_.try_emplace(unread, std::move(child)).first->second;
  }
  return *rules;
}

AttributeFile Attributes::parse_file(std::string_view text) const {
  return AttributeFile::parse(text, ignores_case_);
}

Attributes::Assignments Attributes::get_assignments(std::string_view path) const {
  const DirectoryRules* rules = &get_rules(get_parent_prefix(path));
  std::string lower_case_path;
  if (ignores_case_) {
    lower_case_path = absl::AsciiStrToLower(std::string(path));
    path = lower_case_path;
  }
  Assignments assignments;
  apply_file(local_file_, path, assignments);
  for (; rules != nullptr; rules = rules->ancestor) {
    apply_file(rules->file, path.substr(rules->prefix_size), assignments);
  }
  apply_file(global_file_, path, assignments);
  return assignments;
}

void Attributes::apply_file(const AttributeFile& file, std::string_view relative_path,
                            Assignments& assignments) const {
  for (auto rule = file.rules.rbegin(); rule != file.rules.rend(); ++rule) {
    if (rule->pattern.matches(relative_path, false)) {
      assign(rule->attributes, assignments);
    }
  }
}

// Later attributes take precedence. A macro expands once at most, so the loop ends.
void Attributes::assign(const std::vector<Attribute>& attributes, Assignments& assignments) const {
  std::vector<const Attribute*> pending;
  const auto push_all = [&](const std::vector<Attribute>& list) {
    std::ranges::transform(list, std::back_inserter(pending),
                           [](const Attribute& attribute) { return &attribute; });
  };
  push_all(attributes);
  while (!pending.empty()) {
    const Attribute* attribute = pending.back();
    pending.pop_back();
    if (std::ranges::count(assignments, attribute->name, &Attribute::name) > 0) {
      continue;
    }
    assignments.push_back(attribute);
    const auto macro = macros_.find(attribute->name);
    if (attribute->state == State::set && macro != macros_.end()) {
      push_all(macro->second);
    }
  }
}

}  // namespace weir::client
