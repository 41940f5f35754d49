#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "platform/random.h"
#include "replication/model/refs.h"
#include "server/auth/lock_rights.h"
#include "server/http/json_body.h"
#include "server/locks/last_fetches.h"
#include "server/locks/lock_service.h"
#include "server/locks/routes.h"
#include "util/text.h"

namespace weir::server {
namespace {

using nlohmann::json;
using replication::LockRecord;

constexpr std::string_view kLfsContentType = "application/vnd.git-lfs+json";
constexpr uint64_t kMaxPageSize = 10'000;
constexpr const char* kIdSeparator = "-";
constexpr int kCreatedStatus = 201;
// Git LFS repeats no request after it, and shows the message.
constexpr int kNotImplementedStatus = 501;

json to_json(const LockRecord& lock) {
  return {{"id", std::to_string(lock.id)},
          {"path", lock.path},
          {"locked_at", fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<time_t>(lock.unix_time)))},
          {"owner", {{"name", lock.owner}}}};
}

// One request. Each public method returns the body of the response.
class LfsExchange {
 public:
  LfsExchange(const LockRouteParts& parts, LastFetches& fetches, net::Request& request,
              net::Response& response)
      : parts_(parts),
        fetches_(fetches),
        request_(request),
        response_(response),
        repository_(parts.repositories.get_repository(request)),
        refs_(repository_->read_refs()) {}

  // A Git LFS client names no workspace, so a lock that its user already holds is a conflict too.
  json create_lock() {
    const json body = read_json_object(request_);
    const std::string path = get_string_field(body, "path");
    const std::string branch = get_branch(body);
    const std::vector<LockRecord> conflicts = acquire_lock(path, branch);
    if (!conflicts.empty()) {
      response_.status = net::get_http_status(ErrorCode::conflict);
      return {{"lock", to_json(conflicts.front())},
              {"message", fmt::format("already locked by {}", conflicts.front().owner)}};
    }
    const std::optional<LockRecord> lock = find_lock(*parts_.replica.get_state(), refs_.record.id,
                                                     path, get_lock_scope(refs_, branch));
    if (!lock || lock->owner != request_.identity) {
      throw Error(ErrorCode::conflict, "the lock on {} was released at once", quote_text(path));
    }
    response_.status = kCreatedStatus;
    return {{"lock", to_json(*lock)}};
  }

  json list_locks() {
    json body = {{"locks", json::array()}};
    const auto add_lock = [&](const LockRecord& lock) { body["locks"].push_back(to_json(lock)); };
    const std::string scope =
        get_lock_scope(refs_, get_full_name(get_optional_parameter("refspec")));
    const std::string path = get_optional_parameter("path");
    const std::string id = get_optional_parameter("id");
    if (path.empty() && id.empty()) {
      const std::string limit = get_optional_parameter("limit");
      visit_page(scope, get_optional_parameter("cursor"),
                 limit.empty() ? 0 : request_.get_unsigned_parameter("limit"), body, add_lock);
    } else if (id.empty() && !request_.parameters.contains("refspec")) {
      add_unscoped_match(path, scope, body["locks"]);
    } else if (const auto lock = id.empty() ? find_lock(*refs_.state, refs_.record.id, path, scope)
                                            : find_by_id(id);
               lock && (path.empty() || lock->path == path)) {
      add_lock(*lock);
    }
    return body;
  }

  json verify_locks() {
    const json query = read_json_object(request_);
    const json limit = query.value("limit", json());
    json body = {{"ours", json::array()}, {"theirs", json::array()}};
    visit_page(
        get_lock_scope(refs_, get_branch(query)), find_string_field(query, "cursor").value_or(""),
        limit.is_number_unsigned() ? limit.get<uint64_t>() : 0, body, [&](const LockRecord& lock) {
          body[lock.owner == request_.identity ? "ours" : "theirs"].push_back(to_json(lock));
        });
    return body;
  }

  json delete_lock() {
    const json body = read_json_object(request_);
    const LockRecord lock = select_released_lock(body);
    begin_transaction().release_locks({lock}, body.value("force", json()) == true);
    return {{"lock", to_json(lock)}};
  }

 private:
  // To unlock a path, Git LFS 3.3 searches for it without a ref and accepts only one result. So
  // that result has the ids of the lock in `default_scope` and of the caller's locks in the other
  // scopes (of all, if the caller may break locks), and the ref of the release chooses among them.
  void add_unscoped_match(const std::string& path, const std::string& default_scope,
                          json& locks) const {
    std::vector<std::string> scopes = list_lock_scopes(*refs_.state, refs_.record.id);
    std::ranges::stable_partition(scopes,
                                  [&](const std::string& scope) { return scope == default_scope; });
    const bool includes_all_owners = may_break_locks(*refs_.state, refs_.record.id, request_);
    std::vector<uint64_t> ids;
    for (const std::string& scope : scopes) {
      const auto lock = find_lock(*refs_.state, refs_.record.id, path, scope);
      if (lock &&
          (scope == default_scope || includes_all_owners || lock->owner == request_.identity)) {
        if (ids.empty()) {
          locks.push_back(to_json(*lock));
        }
        ids.push_back(lock->id);
        locks.back()["id"] = fmt::to_string(fmt::join(ids, kIdSeparator));
      }
    }
  }

  // Of the locks that the request's {id} names, returns the one in the scope of the ref in `body`.
  LockRecord select_released_lock(const json& body) const {
    const std::string& id_list = request_.get_parameter("id");
    const std::vector<std::string> ids = absl::StrSplit(id_list, kIdSeparator);
    const std::string branch = get_branch(body);
    const bool accepts_any_scope = ids.size() == 1 && branch == get_full_name("");
    const std::string scope = get_lock_scope(refs_, branch);
    std::optional<LockRecord> lock;
    for (const std::string& id : ids) {
      if (std::optional<LockRecord> candidate = find_by_id(id)) {
        if (accepts_any_scope || candidate->scope == scope) {
          return std::move(*candidate);
        }
        lock = std::move(candidate);
      }
    }
    if (!lock) {
      throw Error(ErrorCode::not_found, "there is no lock with id {}", quote_text(id_list));
    }
    throw Error(ErrorCode::conflict,
                "nothing was unlocked: lock {} on {} does not cover {}; unlock it on {}", lock->id,
                quote_text(lock->path), quote_text(branch),
                lock->scope.empty() ? "the default branch" : quote_text(lock->scope));
  }

  LockTransaction begin_transaction() {
    return {*repository_,
            parts_.admission,
            {request_.identity, may_break_locks(*refs_.state, refs_.record.id, request_),
             generate_nonce()},
            response_};
  }

  static std::string get_full_name(const std::string& name) {
    return name.starts_with("refs/") ? name : "refs/heads/" + name;
  }

  static std::string get_branch(const json& body) {
    return get_full_name(find_string_field(body.value("ref", json()), "name").value_or(""));
  }

  std::string get_optional_parameter(std::string_view name) const {
    return request_.parameters.contains(name) ? request_.get_parameter(name) : "";
  }

  std::optional<LockRecord> find_by_id(std::string_view text) const {
    const std::optional<uint64_t> id = parse_unsigned(text);
    return id ? find_lock(*refs_.state, refs_.record.id, *id) : std::nullopt;
  }

  // The user may have fetched from another node since, so a refusal is not repeated.
  std::vector<LockRecord> acquire_lock(const std::string& path, const std::string& branch) {
    const auto fetched_tip = fetches_.find_tip(refs_.record.id, request_.identity);
    std::vector<git::ObjectId> bases = find_bases(branch);
    const bool is_outdated = fetched_tip && !bases.empty() && bases.front() != fetched_tip &&
                             bases == find_bases(get_head_branch(*refs_.state, refs_.record));
    if (is_outdated) {
      bases = {*fetched_tip};
    }
    try {
      return begin_transaction().acquire_locks({path}, branch, bases, /*is_forced=*/false);
    } catch (const Error& error) {
      if (!is_outdated || error.get_code() != ErrorCode::conflict) {
        throw;
      }
      fetches_.erase_tip(refs_.record.id, request_.identity);
      throw Error(ErrorCode::conflict, "{}\nRun 'git pull --rebase --autostash', and lock again.",
                  error.what());
    }
  }

  // The API names a branch and no commit. One that was never pushed stands for the default branch.
  std::vector<git::ObjectId> find_bases(const std::string& branch) const {
    for (const std::string& candidate : {branch, get_head_branch(*refs_.state, refs_.record)}) {
      if (const std::optional<replication::RefRecord> ref =
              find_ref(*refs_.state, refs_.record.id, candidate)) {
        return {ref->peeled_value.value_or(ref->value)};
      }
    }
    return {};
  }

  // A cursor is the id of the previous page's last lock. A `limit` of 0 means the maximum.
  void visit_page(const std::string& scope, const std::string& cursor, uint64_t limit, json& body,
                  absl::FunctionRef<void(const LockRecord&)> visit) const {
    std::optional<uint64_t> last_id = cursor.empty() ? 0 : parse_unsigned(cursor);
    if (!last_id) {
      throw Error(ErrorCode::invalid_input, "{} is not a cursor", quote_text(cursor));
    }
    const auto ticket = parts_.admission.admit(CostClass::small);
    uint64_t remaining_count = limit == 0 ? kMaxPageSize : std::min(limit, kMaxPageSize);
    visit_locks_after(*refs_.state, refs_.record.id, *last_id, [&](const LockRecord& lock) {
      if (lock.scope != scope) {
        return true;
      }
      if (remaining_count-- == 0) {
        body["next_cursor"] = std::to_string(*last_id);
        return false;
      }
      visit(lock);
      last_id = lock.id;
      return true;
    });
  }

  const LockRouteParts& parts_;
  LastFetches& fetches_;
  net::Request& request_;
  net::Response& response_;
  const RepositoryPointer repository_;
  const RefSnapshot refs_;
};

// Git LFS shows an error's message only if it is JSON.
void serve_request(const LockRouteParts& parts, const std::shared_ptr<LastFetches>& fetches,
                   json (LfsExchange::*serve)(), net::Request& request, net::Response& response) {
  json body;
  try {
    body = (LfsExchange(parts, *fetches, request, response).*serve)();
  } catch (const Error& error) {
    // Its clients read status 409 as "there is a lock", and expect that lock in the body.
    const bool is_refusal = error.get_code() == ErrorCode::conflict;
    response.status =
        net::get_http_status(is_refusal ? ErrorCode::permission_denied : error.get_code());
    net::set_error_headers(error, response.headers);
    body = {{"message", error.what()}};
  }
  response.send(kLfsContentType, body.dump(-1, ' ', false, json::error_handler_t::replace));
}

void refuse_objects(net::Request& /*request*/, net::Response& response) {
  response.status = kNotImplementedStatus;
  const json body = {
      {"message",
       "Weir stores large files as ordinary Git blobs, and no LFS objects. Convert "
       "the repository, or set lfs.url to your LFS server: see docs/operators/migration.md"}};
  response.send(kLfsContentType, body.dump());
}

}  // namespace

void register_lfs_lock_routes(Router& router, const LockRouteParts& parts) {
  const auto fetches = std::make_shared<LastFetches>();
  LastFetches::observe_routes(fetches, router, parts);
  const auto add_route = [&](const char* method, const char* suffix, Access access, auto serve) {
    router.add_route({method, fmt::format("/{{repository}}.git/info/lfs/locks{}", suffix), access,
                      std::bind_front(serve_request, parts, fetches, serve)});
  };
  add_route("POST", "", Access::write, &LfsExchange::create_lock);
  add_route("GET", "", Access::read, &LfsExchange::list_locks);
  add_route("POST", "/verify", Access::write, &LfsExchange::verify_locks);
  add_route("POST", "/{id}/unlock", Access::write, &LfsExchange::delete_lock);
  router.add_route(
      {"POST", "/{repository}.git/info/lfs/objects/batch", Access::read, refuse_objects});
}

}  // namespace weir::server
