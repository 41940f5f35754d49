#include "git/attributes/attributes.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "util/path_text.h"

namespace weir::git {
namespace {

using State = Attribute::State;

constexpr std::string_view kBuiltInRules = "[attr]binary -diff -merge -text\n";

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

Attributes::Attributes(const ExternalAttributes& settings, FileReader read_file)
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
  const Assignments assignments = get_assignments(path, /*is_directory=*/false);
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

bool Attributes::is_set(std::string_view name, std::string_view path, bool is_directory) const {
  return find_attribute(get_assignments(path, is_directory), name).state == State::set;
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

Attributes::Assignments Attributes::get_assignments(std::string_view path,
                                                    bool is_directory) const {
  const DirectoryRules* rules = &get_rules(get_parent_prefix(path));
  std::string lower_case_path;
  if (ignores_case_) {
    lower_case_path = absl::AsciiStrToLower(std::string(path));
    path = lower_case_path;
  }
  Assignments assignments;
  apply_file(local_file_, path, is_directory, assignments);
  for (; rules != nullptr; rules = rules->ancestor) {
    apply_file(rules->file, path.substr(rules->prefix_size), is_directory, assignments);
  }
  apply_file(global_file_, path, is_directory, assignments);
  return assignments;
}

void Attributes::apply_file(const AttributeFile& file, std::string_view relative_path,
                            bool is_directory, Assignments& assignments) const {
  for (auto rule = file.rules.rbegin(); rule != file.rules.rend(); ++rule) {
    if (rule->pattern.matches(relative_path, is_directory)) {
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

}  // namespace weir::git
