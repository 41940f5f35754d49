#include "client/commands/cat.h"

#include "client/store/pack_repair.h"
#include "client/store/paths.h"
#include "client/workspace/checkout/checkout_blobs.h"
#include "client/workspace/history/revision.h"
#include "util/text.h"

namespace weir::client {
namespace {

git::ObjectId resolve_path(LocalRepository& repository, ObjectFetcher& fetcher,
                           std::string_view revision, const std::string& path) {
  const FetchingReader reader(repository, fetcher);
  const git::ObjectId tree =
      git::peel_to_tree(reader, resolve_revision(repository, fetcher, revision));
  const std::optional<git::PathEntry> entry =
      git::find_path(reader, tree, strip_trailing_slash(path));
  if (!entry) {
    throw Error(ErrorCode::not_found, "{} does not exist in {}", quote_text(path),
                quote_text(revision));
  }
  if (entry->mode == git::kModeGitlink) {
    throw Error(ErrorCode::invalid_input, "{} is a submodule at commit {}", quote_text(path),
                entry->id);
  }
  if (!repository.get_objects().contains(entry->id)) {
    fetch_named_blobs(repository, fetcher, {.blobs = {{entry->id}}},
                      std::array{std::string_view(path)});
  }
  return entry->id;
}

git::ObjectId resolve_object(LocalRepository& repository, ObjectFetcher& fetcher,
                             std::string_view name, const Path& current_directory) {
  const size_t colon = name.find(':');
  if (colon == std::string_view::npos) {
    const std::optional<git::ObjectId> id = try_resolve_revision(repository, fetcher, name);
    if (!id) {
      throw Error(ErrorCode::not_found,
                  "there is no branch, tag or object {}; name a file as REVISION:PATH",
                  quote_text(name));
    }
    fetcher.fetch_object(*id);
    return *id;
  }
  std::string path(name.substr(colon + 1));
  if (is_from_current_directory(path)) {
    path = repository.get_relative_path(current_directory / path);
  }
  return resolve_path(repository, fetcher, name.substr(0, colon), path);
}

void write_tree_listing(git::HashAlgorithm algorithm, ByteView tree, Sink& output) {
  for (const git::TreeEntry& entry : git::TreeView(algorithm, tree)) {
    const std::string_view type = entry.is_blob() ? "blob" : entry.is_tree() ? "tree" : "commit";
    output.write(
        fmt::format("{:06o} {} {}\t{}\n", entry.mode, type, entry.id, escape_text(entry.name)));
  }
}

}  // namespace

void write_object(LocalRepository& repository, ObjectFetcher& fetcher, std::string_view name,
                  const Path& current_directory, Sink& output) {
  const ObjectStore& objects = repository.get_objects();
  git::ObjectId id;
  const auto warn = [&](std::string_view message) { fetcher.get_progress().warn(message); };
  run_with_pack_repair(objects, warn, [&](bool /*is_repeated*/) {
    id = resolve_object(repository, fetcher, name, current_directory);
    objects.verify_object(id);  // Bytes that have reached `output` cannot be withdrawn.
  });
  const std::optional<git::ObjectHeader> header = objects.try_read_header(id);
  if (header && header->type == git::ObjectType::tree) {
    write_tree_listing(objects.get_algorithm(), objects.read(id, header->type), output);
  } else {
    objects.read_to_sink(id, output);
  }
}

}  // namespace weir::client
