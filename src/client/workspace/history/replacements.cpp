#include "client/workspace/history/replacements.h"

#include "git/commit.h"
#include "platform/environment.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kReplacePrefix = "refs/replace/";
constexpr int kMaxReplacementDepth = 5;

std::vector<LocalRef> list_replace_refs(const LocalRepository& repository) {
  if (find_environment_variable("GIT_NO_REPLACE_OBJECTS") ||
      repository.get_config().get_bool("core.useReplaceRefs") == false) {
    return {};
  }
  return repository.get_refs().list(kReplacePrefix);
}

}  // namespace

ReplacingReader::ReplacingReader(const LocalRepository& repository,
                                 const git::ObjectSource& objects)
    : objects_(objects) {
  for (const LocalRef& ref : list_replace_refs(repository)) {
    if (const auto id = git::ObjectId::try_parse_hex(ref.name.substr(ref.name.rfind('/') + 1))) {
      replacements_.emplace(*id, ref.id);
    }
  }
}

std::optional<git::Object> ReplacingReader::try_read(const git::ObjectId& id) const {
  git::ObjectId current = id;
  for (int depth = 0; depth < kMaxReplacementDepth; ++depth) {
    const auto replacement = replacements_.find(current);
    if (replacement == replacements_.end()) {
      return objects_.try_read(current);
    }
    current = replacement->second;
  }
  throw Error(ErrorCode::limit_exceeded, "the replace refs of {} nest deeper than {}", id,
              kMaxReplacementDepth);
}

void check_only_commits_replaced(LocalRepository& repository) {
  for (const LocalRef& ref : list_replace_refs(repository)) {
    const git::ObjectType type = repository.get_objects()
                                     .try_read_header(ref.id)
                                     .value_or(git::ObjectHeader{.type = git::ObjectType::blob})
                                     .type;
    if (type == git::ObjectType::tree || type == git::ObjectType::blob) {
      throw Error(ErrorCode::invalid_input,
                  "{} replaces a {}, and weir supports only replaced commits; delete the ref, or "
                  "set core.useReplaceRefs to false",
                  quote_text(ref.name), git::to_string(type));
    }
  }
  if (exists(repository.get_directory().common_dir / "info" / "grafts")) {
    throw Error(ErrorCode::invalid_input,
                "weir does not support info/grafts; run 'git replace --convert-graft-file'");
  }
}

void check_no_replace_refs(const LocalRepository& repository, std::string_view revision) {
  if (const std::vector<LocalRef> refs = list_replace_refs(repository); !refs.empty()) {
    throw Error(
        ErrorCode::conflict,
        "{} may give {} another value than the server has; pass a commit id, or delete the ref",
        quote_text(refs.front().name), quote_text(revision));
  }
}

void check_tree_not_replaced(LocalRepository& repository, const git::ObjectId& commit) {
  if (!repository.get_refs().resolve(fmt::format("{}{}", kReplacePrefix, commit))) {
    return;
  }
  const auto original = repository.get_objects().try_read(commit);
  const auto replacement = ReplacingReader(repository, repository.get_objects()).try_read(commit);
  if (original && replacement &&
      git::parse_commit(repository.get_algorithm(), original->data).tree !=
          git::parse_commit(repository.get_algorithm(), replacement->data).tree) {
    throw Error(ErrorCode::conflict,
                "a replace ref gives commit {0} other files; run 'git replace -d {0}'", commit);
  }
}

}  // namespace weir::client
