#include "server/browse/routes.h"

#include "git/profiles/named_profiles.h"
#include "git/tree.h"
#include "net/conditional_request.h"
#include "server/browse/blame.h"
#include "server/browse/content_headers.h"
#include "server/browse/file_diff.h"
#include "server/browse/file_name_index.h"
#include "server/browse/listings.h"
#include "server/browse/state_listings.h"
#include "server/browse/tree_archive.h"
#include "server/checks/portable_names.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

struct ArchiveType {
  std::string_view extension;
  std::string_view content_type;
  ArchiveFormat format;
};

constexpr std::array<ArchiveType, 2> kArchiveTypes = {{
    {".tar.gz", "application/gzip", ArchiveFormat::tar_gzip},
    {".zip", "application/zip", ArchiveFormat::zip},
}};

// The largest body of a file in the class browse.
constexpr uint64_t kMaxBrowsedBytes = 4 * kMebibyte;

git::PathEntry get_file_entry(const BrowseRouteParts& parts, const RevisionReader& revision,
                              std::string_view path) {
  const auto ticket = parts.admission.admit(CostClass::browse);
  const git::PathEntry entry = revision.get_entry(path);
  if (entry.mode == git::kModeTree || entry.mode == git::kModeGitlink) {
    throw Error(ErrorCode::not_found, "{} is a {}, and not a file", quote_text(path),
                entry.mode == git::kModeTree ? "directory" : "submodule");
  }
  return entry;
}

void serve_raw_file(const BrowseRouteParts& parts, net::Request& request, net::Response& response) {
  std::string_view path;
  const RevisionReader revision = RevisionReader::open(
      parts.repositories, parts.edge_cache, request, request.get_parameter("location"), &path);
  const git::PathEntry entry = get_file_entry(parts, revision, path);
  const storage::ObjectInfo info = revision.get_blob_info(entry.id);
  const std::string entity_tag = fmt::format("\"{}\"", entry.id);
  const net::ContentSelection selection = select_content(request.headers, entity_tag, info.size);
  const auto ticket = parts.admission.admit(
      selection.length > kMaxBrowsedBytes ? CostClass::download : CostClass::browse);
  response.status = selection.status;
  set_selection_headers(selection, entity_tag, info.size, response.headers);
  set_user_content_headers(response.headers);
  if (selection.status / 100 != 2) {
    return;
  }
  if (info.is_chunked) {
    Sink& body = response.start_stream(choose_content_type(path, std::nullopt), selection.length);
    revision.write_blob(entry.id, selection.offset, selection.length, body);
  } else {
    const Bytes content = revision.get_objects().read(entry.id, git::ObjectType::blob);
    response.send(choose_content_type(path, content),
                  ByteView(content).substr(selection.offset, selection.length));
  }
}

ArchiveScope parse_archive_scope(const RevisionReader& revision, const net::Request& request) {
  ArchiveScope scope;
  if (request.parameters.contains("path")) {
    scope.path = request.get_parameter("path");
    scope.path.erase(scope.path.find_last_not_of('/') + 1);
    revision.get_entry(scope.path);
  }
  if (request.parameters.contains("profile")) {
    git::Selection selection = git::Selection::create_empty();
    selection.profile_names = {request.get_parameter("profile")};
    scope.profile =
        git::ProfileReader(revision.get_objects(), revision.get_tree()).resolve(selection);
  }
  return scope;
}

void serve_archive(const BrowseRouteParts& parts, net::Request& request, net::Response& response) {
  const std::string_view file_name = request.get_parameter("location");
  const auto* type = std::ranges::find_if(kArchiveTypes, [&](const ArchiveType& candidate) {
    return file_name.ends_with(candidate.extension);
  });
  if (type == kArchiveTypes.end()) {
    throw Error(ErrorCode::not_found, "{} does not end in .tar.gz or .zip", quote_text(file_name));
  }
  const RevisionReader revision =
      RevisionReader::open(parts.repositories, parts.edge_cache, request,
                           file_name.substr(0, file_name.size() - type->extension.size()), nullptr);
  const auto ticket = parts.admission.admit(CostClass::download);
  TreeArchive archive(revision, parse_archive_scope(revision, request));
  if (const uint64_t byte_count = archive.get_conversion_memory_bytes(); byte_count > kMebibyte) {
    AdmissionController::RequestScope::reserve_work_memory(byte_count);
  }
  set_user_content_headers(response.headers);
  response.headers.set("Content-Disposition",
                       fmt::format("attachment; filename=\"{}-{:.12}{}\"",
                                   net::encode_url_component(request.get_parameter("repository")),
                                   revision.get_id(), type->extension));
  archive.write_archive(type->format, response.start_stream(type->content_type));
}

// JSON cannot hold a name that is not UTF-8, so such a FIELD gets a percent-encoded encoded_FIELD.
void add_encoded_names(nlohmann::json& object) {
  for (const char* field : {"name", "path", "old_path", "scope", "default_branch"}) {
    const auto value = object.find(field);
    if (value != object.end() && value->is_string()) {
      if (const auto& name = value->get_ref<const std::string&>(); !is_utf8(name)) {
        object[fmt::format("encoded_{}", field)] = net::encode_url_component(name);
      }
    }
  }
}

void send_result(net::Response& response, nlohmann::json result) {
  add_encoded_names(result);
  for (nlohmann::json& value : result) {
    if (value.is_array()) {
      std::ranges::for_each(value, add_encoded_names);
    }
  }
  set_user_content_headers(response.headers);
  send_json(response, result);
}

// One request of the JSON API.
struct BrowseQuery {
  const BrowseRouteParts& parts;
  const net::Request& request;
  const RevisionReader& revision;
  std::string_view path;

  git::ObjectId get_base_tree() const {
    return request.parameters.contains("base")
               ? RevisionReader::open(parts.repositories, parts.edge_cache, request,
                                      request.get_parameter("base"), nullptr)
                     .get_tree()
               : find_parent_tree(revision);
  }

  bool follows_renames() const {
    const std::string_view value = request.parameters.contains("follow")
                                       ? request.get_parameter("follow")
                                       : std::string_view("true");
    if (value != "true" && value != "false") {
      throw Error(ErrorCode::invalid_input, "follow is {}; expected true or false",
                  quote_text(value));
    }
    return value == "true";
  }
};

struct JsonEndpoint {
  std::string_view name;
  bool has_path;
  std::function<nlohmann::json(const BrowseQuery& query)> answer_query;
};

std::vector<JsonEndpoint> make_json_endpoints() {
  return {
      {"entry", true,
       [](const BrowseQuery& query) { return describe_path(query.revision, query.path); }},
      {"files", false,
       [index = std::make_shared<FileNameIndex>()](const BrowseQuery& query) {
         return index->list_file_page(query.revision, query.request.get_parameter("query"),
                                      PageRequest::parse(query.request));
       }},
      {"profiles", false,
       [](const BrowseQuery& query) {
         return list_profile_page(query.revision, PageRequest::parse(query.request));
       }},
      {"tree", true,
       [](const BrowseQuery& query) {
         return list_directory_page(query.revision, query.path, PageRequest::parse(query.request));
       }},
      {"commits", false,
       [](const BrowseQuery& query) {
         return list_commit_page(query.revision, PageRequest::parse(query.request));
       }},
      {"changes", false,
       [](const BrowseQuery& query) {
         return list_change_page(query.revision, query.get_base_tree(),
                                 PageRequest::parse(query.request));
       }},
      {"diff", true,
       [](const BrowseQuery& query) {
         return describe_file_diff(query.revision, query.get_base_tree(), query.path);
       }},
      {"history", true,
       [](const BrowseQuery& query) {
         return list_history_page(query.revision, query.path, query.follows_renames(),
                                  PageRequest::parse(query.request));
       }},
      {"blame", true,
       [](const BrowseQuery& query) { return describe_blame(query.revision, query.path); }},
  };
}

void serve_json(const BrowseRouteParts& parts, const JsonEndpoint& endpoint, net::Request& request,
                net::Response& response) {
  std::string_view path;
  const RevisionReader revision =
      RevisionReader::open(parts.repositories, parts.edge_cache, request,
                           request.get_parameter("location"), endpoint.has_path ? &path : nullptr);
  const auto ticket = parts.admission.admit(CostClass::browse);
  send_result(response, endpoint.answer_query({parts, request, revision, path}));
}

void serve_state_page(const BrowseRouteParts& parts,
                      nlohmann::json (*list_page)(const RefSnapshot&, const net::Request&),
                      net::Request& request, net::Response& response) {
  const RefSnapshot refs = parts.repositories.get_repository(request)->read_refs();
  const auto ticket = parts.admission.admit(CostClass::browse);
  send_result(response, list_page(refs, request));
}

void serve_repositories(const BrowseRouteParts& parts, net::Request& request,
                        net::Response& response) {
  const replication::StatePtr state = parts.repositories.get_replica().read_current_state();
  send_result(response, list_readable_repositories(*state, request));
}

}  // namespace

void register_browse_routes(Router& router, const BrowseRouteParts& parts) {
  router.add_route({"GET", "/{repository}.git/raw/{location...}", Access::read,
                    std::bind_front(serve_raw_file, parts)});
  router.add_route({"GET", "/{repository}.git/archive/{location...}", Access::read,
                    std::bind_front(serve_archive, parts)});
  router.add_route(
      {"GET", "/browse/v1/repositories", Access::user, std::bind_front(serve_repositories, parts)});
  router.add_route({"GET", "/{repository}.git/browse/v1/refs", Access::read,
                    std::bind_front(serve_state_page, parts, list_ref_page)});
  router.add_route({"GET", "/{repository}.git/browse/v1/locks", Access::read,
                    std::bind_front(serve_state_page, parts, list_lock_page)});
  for (const JsonEndpoint& endpoint : make_json_endpoints()) {
    router.add_route(
        {"GET", fmt::format("/{{repository}}.git/browse/v1/{}/{{location...}}", endpoint.name),
         Access::read, std::bind_front(serve_json, parts, endpoint)});
  }
}

}  // namespace weir::server
