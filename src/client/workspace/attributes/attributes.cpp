#include "client/workspace/attributes/attributes.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "client/workspace/paths.h"
#include "util/environment.h"
#include "util/text.h"

namespace weir::client {
namespace {

using State = Attribute::State;

constexpr std::string_view kFileName = ".gitattributes";
constexpr char kSystemFile[] = "/etc/gitattributes";
constexpr std::string_view kBuiltInRules = "[attr]binary -diff -merge -text\n";

std::string read_rules(const Path& path) {
  return std::string(strip_byte_order_mark(read_file_if_exists(path).value_or(""))) + '\n';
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
  const auto get_lower_case = [&](const std::string& key) {
    return absl::AsciiStrToLower(config.get_string(key).value_or(""));
  };
  const bool is_input = get_lower_case("core.autocrlf") == "input";
  const bool is_true = !is_input && config.get_bool("core.autocrlf").value_or(false);
  return {
      .global_rules = read_rules(kSystemFile) + read_rules(get_user_file_path(directory, config)),
      .local_rules = read_rules(directory.common_dir / "info" / "attributes"),
      .detects_text = is_true || is_input,
      .prefers_crlf = is_true || (!is_input && get_lower_case("core.eol") == "crlf"),
  };
}

Attributes::Attributes(const AttributeSettings& settings, const Index& index,
                       const git::ObjectReader& objects)
    : detects_text_(settings.detects_text),
      prefers_crlf_(settings.prefers_crlf),
      global_file_(AttributeFile::parse(std::string(kBuiltInRules) + settings.global_rules)),
      local_file_(AttributeFile::parse(settings.local_rules)) {
  for (const IndexEntry& entry : index.entries) {
    const bool is_file = entry.mode == git::kModeFile || entry.mode == git::kModeExecutable;
    if (is_file && entry.path.ends_with(kFileName) && get_base_name(entry.path) == kFileName) {
      if (const std::optional<git::Object> blob = objects.try_read(entry.id)) {
        files_by_prefix_.emplace(get_parent_prefix(entry.path), AttributeFile::parse(blob->data));
      }
    }
  }
  // Files below the root cannot define macros.
  add_macros(global_file_);
  add_macros(files_by_prefix_[""]);
  add_macros(local_file_);
}

Conversion Attributes::get_conversion(std::string_view path) const {
  Assignments assignments;
  apply_file(local_file_, path, assignments);
  std::string_view prefix = path;
  do {
    prefix = get_parent_prefix(prefix);
    if (const auto file = files_by_prefix_.find(prefix); file != files_by_prefix_.end()) {
      apply_file(file->second, path.substr(prefix.size()), assignments);
    }
  } while (!prefix.empty());
  apply_file(global_file_, path, assignments);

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
  const std::string encoding =
      absl::AsciiStrToUpper(find_attribute(assignments, "working-tree-encoding").value);
  if (encoding != "UTF-8" && encoding != "UTF8") {
    conversion.encoding = encoding;
  }
  return conversion;
}

void Attributes::add_macros(const AttributeFile& file) {
  for (const AttributeFile::Macro& macro : file.macros) {
    macros_[macro.name] = macro.attributes;
  }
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
