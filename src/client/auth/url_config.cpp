#include "client/auth/url_config.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "net/http.h"
#include "platform/child_process.h"
#include "platform/environment.h"
#include "util/text.h"
#include "wire/token.h"

namespace weir::client {
namespace {

using Entries = std::vector<UrlConfig::Entry>;

constexpr std::string_view kSection = "http.";

Entries list_entries(const Config& config) {
  Entries entries;
  for (const auto& [key, value] : config.list(kSection)) {
    const size_t name_offset = key.rfind('.') + 1;
    const size_t scope_size = std::max(name_offset - 1, kSection.size()) - kSection.size();
    entries.push_back({.key = key,
                       .scope = key.substr(kSection.size(), scope_size),
                       .name = key.substr(name_offset),
                       .value = value});
  }
  return entries;
}

std::string format_section_header(const std::string& scope) {
  return scope.empty() ? "[http]"
                       : fmt::format("[http \"{}\"]",
                                     absl::StrReplaceAll(scope, {{"\\", "\\\\"}, {"\"", "\\\""}}));
}

// It becomes an argument of a process, which other users can read, so it has no secret.
std::string format_url_to_match(const net::Url& url) {
  const bool has_user = !url.user.empty() && !url.user.starts_with(wire::kTokenPrefix);
  return fmt::format("{}://{}{}{}", url.scheme,
                     has_user ? net::encode_url_component(url.user) + "@" : "", url.get_authority(),
                     url.path);
}

// Git applies an entry unless an earlier one of that name matches better. --get-urlmatch prints
// only the last that applies, which loses the other values of a key such as extraHeader. So entry N
// gets a key of its own, eN, in which it competes with those before it. The values are indexes.
Entries select_applied_entries(const Entries& entries, const net::Url& url) {
  std::string input;
  for (size_t index = 0; index < entries.size(); ++index) {
    for (size_t earlier = 0; earlier <= index; ++earlier) {
      if (entries[earlier].name == entries[index].name) {
        input += fmt::format("{}\ne{} = {}\n", format_section_header(entries[earlier].scope), index,
                             earlier);
      }
    }
  }
  const ProcessResult result =
      run_process({.arguments = {"git", "config", "--file=-", "--get-urlmatch", "http",
                                 format_url_to_match(url)}},
                  input);
  constexpr int kNoMatchExitCode = 1;
  if (result.exit.code > kNoMatchExitCode) {
    throw Error(ErrorCode::invalid_input, "git config --get-urlmatch failed with exit code {}",
                result.exit.code);
  }
  const std::vector<std::string_view> winners = split_trimmed_lines(result.output);
  Entries applied;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (std::ranges::count(winners, fmt::format("http.e{0} {0}", index)) > 0) {
      applied.push_back(entries[index]);
    }
  }
  return applied;
}

}  // namespace

UrlConfig::UrlConfig(const Config& config, const net::Url& url)
    : config_(config), entries_(list_entries(config)) {
  if (!std::ranges::all_of(entries_, &std::string::empty, &Entry::scope)) {
    entries_ = select_applied_entries(entries_, url);
  }
}

std::optional<std::string> UrlConfig::get_string(std::string_view name,
                                                 const char* variable) const {
  if (auto value = variable != nullptr ? find_environment_variable(variable) : std::nullopt) {
    return value;
  }
  const Entry* entry = find_last(name);
  return entry == nullptr ? std::nullopt : std::optional(entry->value);
}

std::optional<bool> UrlConfig::get_bool(std::string_view name) const {
  const Entry* entry = find_last(name);
  return entry == nullptr ? std::nullopt : config_.get_bool(entry->key);
}

std::vector<std::string> UrlConfig::get_all(std::string_view name) const {
  std::vector<std::string> values;
  for (const Entry& entry : entries_) {
    if (entry.name == name && entry.value.empty()) {
      values.clear();
    } else if (entry.name == name) {
      values.push_back(entry.value);
    }
  }
  return values;
}

const UrlConfig::Entry* UrlConfig::find_last(std::string_view name) const {
  const auto entry = std::ranges::find(entries_.rbegin(), entries_.rend(), name, &Entry::name);
  return entry == entries_.rend() ? nullptr : &*entry;
}

}  // namespace weir::client
