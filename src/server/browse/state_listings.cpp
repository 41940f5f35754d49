#include "server/browse/state_listings.h"

#include <absl/strings/ascii.h>

#include "replication/model/locks.h"
#include "replication/model/refs.h"
#include "server/auth/token_text.h"
#include "server/http/credentials.h"
#include "util/text.h"

namespace weir::server {
namespace {

using nlohmann::json;
using replication::Scope;

std::string get_optional_parameter(const net::Request& request, std::string_view name) {
  return request.parameters.contains(name) ? request.get_parameter(name) : "";
}

// Whether a text contains the parameter "query", with ASCII letters in either case.
class QueryFilter {
 public:
  explicit QueryFilter(const net::Request& request)
      : folded_query_(absl::AsciiStrToLower(get_optional_parameter(request, "query"))) {}

  bool matches(std::string_view text) const {
    return absl::AsciiStrToLower(std::string(text)).find(folded_query_) != std::string::npos;
  }

 private:
  const std::string folded_query_;
};

}  // namespace

json list_readable_repositories(const replication::State& state, const net::Request& request) {
  const auto token = find_token_by_text(state, parse_credentials(request.headers).secret);
  json items = json::array();
  for (const replication::RepositoryRecord& repository : list_repositories(state)) {
    // A token that has been revoked since the authorization is not found, and has no scope.
    const auto is_granted = [&](Scope scope) {
      return request.is_administrator || (token && has_scope(state, *token, repository.id, scope));
    };
    if (!is_repository_deleted(state, repository.id) && is_granted(Scope::read)) {
      items.push_back({{"name", repository.name},
                       {"default_branch", get_head_branch(state, repository)},
                       {"is_empty", !has_refs(state, repository.id)},
                       {"may_write", is_granted(Scope::write)},
                       {"may_break_locks", is_granted(Scope::maintain)}});
    }
  }
  std::ranges::sort(items.get_ref<json::array_t&>(), {},
                    [](const json& item) { return item.at("name").get<std::string>(); });
  return {{"identity", request.identity},
          {"is_administrator", request.is_administrator},
          {"has_token", token.has_value()},
          {"items", std::move(items)}};
}

json list_ref_page(const RefSnapshot& refs, const net::Request& request) {
  const PageRequest page = PageRequest::parse(request);
  const QueryFilter filter(request);
  PageBuilder builder(page);
  for (const std::string_view prefix : {"refs/heads/", "refs/tags/"}) {
    visit_refs(*refs.state, refs.record.id, prefix,
               [&](std::string_view name, const replication::RefRecord& ref) {
                 if (!builder.is_full() && name >= page.cursor &&
                     filter.matches(name.substr(prefix.size())) &&
                     builder.reserve_item(name, name.size())) {
                   builder.add_item({{"name", name}, {"id", ref.value.to_hex()}});
                 }
               });
  }
  return builder.take_page();
}

json list_lock_page(const RefSnapshot& refs, const net::Request& request) {
  const PageRequest page = PageRequest::parse(request);
  const std::optional<uint64_t> after_id = page.cursor.empty() ? 0 : parse_unsigned(page.cursor);
  if (!after_id) {
    throw Error(ErrorCode::invalid_input, "cursor is not the next_cursor of a page of locks");
  }
  const QueryFilter filter(request);
  const std::string owner = get_optional_parameter(request, "owner");
  PageBuilder builder(page);
  visit_locks_after(*refs.state, refs.record.id, *after_id,
                    [&](const replication::LockRecord& lock) {
                      if ((owner.empty() || lock.owner == owner) &&
                          (filter.matches(lock.path) || filter.matches(lock.owner)) &&
                          builder.reserve_item(std::to_string(lock.id - 1), lock.path.size())) {
                        builder.add_item({{"id", std::to_string(lock.id)},
                                          {"path", lock.path},
                                          {"owner", lock.owner},
                                          {"unix_time", lock.unix_time},
                                          {"scope", lock.scope}});
                      }
                      return !builder.is_full();
                    });
  return builder.take_page();
}

}  // namespace weir::server
