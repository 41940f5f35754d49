#include "server/browse/tree_archive.h"

#include <algorithm>

#include "git/commit.h"
#include "git/object_check.h"
#include "git/tree_diff.h"
#include "util/cancellation_check.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr size_t kPrefetchedFileCount = 512;
constexpr uint64_t kMaxAttributeFileBytes = 4 * kMebibyte;
constexpr uint64_t kMaxLinkTargetBytes = 4 * kKibibyte;
constexpr uint64_t kBinaryProbeBytes = 64 * kKibibyte;
// The blob, and the results of two steps that may each double it.
constexpr uint64_t kMemoryPerConvertedByte = 7;

std::optional<int64_t> find_commit_time(const RevisionReader& revision) {
  const git::ObjectSource& objects = revision.get_objects();
  const git::PeeledObject object = git::peel_tags(objects, revision.get_id());
  if (object.type != git::ObjectType::commit) {
    return std::nullopt;
  }
  const Bytes content = objects.read(object.id, object.type);
  return git::parse_commit(objects.get_algorithm(), content).get_commit_time();
}

// Whether `path` is `directory` or below it. The root is the empty path.
bool is_within(std::string_view path, std::string_view directory) {
  return directory.empty() || path == directory ||
         (path.starts_with(directory) && path[directory.size()] == '/');
}

bool is_regular_file(const git::PathEntry& entry) {
  return entry.mode == git::kModeFile || entry.mode == git::kModeExecutable;
}

// Returns the size. `kind` says why the blob has that limit.
uint64_t check_blob_size(const RevisionReader& revision, std::string_view path,
                         const git::ObjectId& id, uint64_t max_bytes, std::string_view kind) {
  const uint64_t size = revision.get_blob_info(id).size;
  if (size > max_bytes) {
    throw Error(ErrorCode::limit_exceeded, "{} has {} bytes, and the limit for {} is {}",
                quote_text(path), size, kind, format_byte_count(max_bytes));
  }
  return size;
}

}  // namespace

TreeArchive::TreeArchive(const RevisionReader& revision, ArchiveScope scope)
    : revision_(revision),
      scope_(std::move(scope)),
      commit_time_(find_commit_time(revision)),
      directories_{{"", {git::kModeTree, revision.get_tree()}}},
      attributes_({}, std::bind_front(&TreeArchive::read_attribute_file, this)) {
  visit_members([&](const Member& member) {
    if (is_regular_file(member.entry)) {
      check_file(member);
    } else if (member.entry.mode == git::kModeSymlink) {
      check_blob_size(revision_, member.path, member.entry.id, kMaxLinkTargetBytes, "a link");
    }
  });
}

uint64_t TreeArchive::get_conversion_memory_bytes() const {
  return kMemoryPerConvertedByte * max_converted_bytes_;
}

void TreeArchive::write_archive(ArchiveFormat format, Sink& output) {
  ArchiveWriter writer(format, commit_time_.value_or(get_unix_time()), output);
  std::vector<Member> batch;
  visit_members([&](const Member& member) {
    batch.push_back(member);
    if (batch.size() == kPrefetchedFileCount) {
      write_members(std::exchange(batch, {}), writer);
    }
  });
  write_members(batch, writer);
  writer.finish();
}

// As in Git, a directory is a member once a file below it is in scope, even an ignored one.
void TreeArchive::visit_members(absl::FunctionRef<void(const Member&)> visit) {
  size_t visited_directory_count = 1;
  const auto visit_entry = [&](const git::TreeChange& change) {
    const git::TreeEntry& entry = *change.new_entry;
    if (!is_in_scope(change.path, entry.is_tree())) {
      return false;
    }
    if (!git::is_safe_entry_name(entry.name, entry.mode)) {
      throw Error(ErrorCode::invalid_input, "the path {} is unsafe to extract",
                  quote_text(change.path));
    }
    while (!is_within(change.path, directories_.back().path)) {
      directories_.pop_back();
    }
    visited_directory_count = std::min(visited_directory_count, directories_.size());
    const bool is_ignored = attributes_.is_set("export-ignore", change.path, !entry.is_blob());
    Member member{std::string(change.path), {entry.mode, entry.id}};
    if (entry.is_tree()) {
      CancellationCheck::throw_if_cancelled();
      directories_.push_back(std::move(member));
      return !is_ignored;
    }
    for (; visited_directory_count < directories_.size(); ++visited_directory_count) {
      visit(directories_[visited_directory_count]);
    }
    if (!is_ignored) {
      visit(member);
    }
    return false;
  };
  directories_.resize(1);
  const git::ObjectSource& objects = revision_.get_objects();
  git::diff_trees(objects, git::ObjectId(objects.get_algorithm()), revision_.get_tree(),
                  visit_entry);
}

bool TreeArchive::is_in_scope(std::string_view path, bool is_directory) const {
  if (!is_directory) {
    return is_within(path, scope_.path) && scope_.profile.includes_file(path);
  }
  return (is_within(path, scope_.path) || is_within(scope_.path, path)) &&
         scope_.profile.get_coverage(path) != git::Coverage::none;
}

// The first entry of a directory causes this call, so that directory is the walk's last one.
std::optional<Bytes> TreeArchive::read_attribute_file(const std::string& path) const {
  const git::ObjectSource& objects = revision_.get_objects();
  const auto file = git::find_path(objects, directories_.back().entry.id, git::kAttributeFileName);
  if (!file || file->mode == git::kModeTree || file->mode == git::kModeGitlink) {
    return std::nullopt;
  }
  check_blob_size(revision_, path, file->id, kMaxAttributeFileBytes, "an attribute file");
  return objects.read(file->id, git::ObjectType::blob);
}

std::optional<git::Conversion> TreeArchive::find_conversion(const Member& file) const {
  git::Conversion conversion = attributes_.get_conversion(file.path);
  // "* text=auto eol=crlf" covers every large asset, and a NUL proves that one is not text.
  if (conversion.writes_crlf && conversion.text == git::TextDetection::automatic) {
    if (const storage::ObjectInfo info = revision_.get_blob_info(file.entry.id); info.is_chunked) {
      Bytes start;
      MemorySink sink(start);
      revision_.write_blob(file.entry.id, 0, std::min(info.size, kBinaryProbeBytes), sink);
      conversion.writes_crlf = start.find('\0') == Bytes::npos;
    }
  }
  return conversion.may_change_blob() ? std::optional(std::move(conversion)) : std::nullopt;
}

void TreeArchive::check_file(const Member& file) {
  if (commit_time_ && attributes_.is_set("export-subst", file.path, /*is_directory=*/false)) {
    throw Error(ErrorCode::invalid_input,
                "{} has the attribute export-subst, which is not supported; the archive of the "
                "tree {} has the file unchanged",
                quote_text(file.path), revision_.get_tree());
  }
  if (find_conversion(file)) {
    const uint64_t size = check_blob_size(revision_, file.path, file.entry.id, kMaxConvertedBytes,
                                          "a file that its attributes convert");
    max_converted_bytes_ = std::max(max_converted_bytes_, size);
  }
}

void TreeArchive::write_members(std::span<const Member> members, ArchiveWriter& writer) const {
  std::vector<git::ObjectId> blob_ids;
  for (const Member& member : members) {
    if (is_regular_file(member.entry)) {
      blob_ids.push_back(member.entry.id);
    }
  }
  revision_.prefetch_blobs(blob_ids);
  CallbackSink content_sink(std::bind_front(&ArchiveWriter::write_content, &writer));
  for (const Member& member : members) {
    const git::ObjectId& id = member.entry.id;
    const bool is_executable = member.entry.mode == git::kModeExecutable;
    if (member.entry.mode == git::kModeSymlink) {
      writer.add_link(member.path, revision_.get_objects().read(id, git::ObjectType::blob));
    } else if (!is_regular_file(member.entry)) {
      writer.add_directory(member.path);  // A submodule is an empty directory.
    } else if (const std::optional<git::Conversion> conversion = find_conversion(member)) {
      const Bytes blob = revision_.get_objects().read(id, git::ObjectType::blob);
      const std::optional<Bytes> converted = git::convert_to_file(*conversion, id, blob);
      const ByteView content = converted ? *converted : blob;
      writer.add_file(member.path, is_executable, content.size());
      writer.write_content(content);
    } else {
      const uint64_t size = revision_.get_blob_info(id).size;
      writer.add_file(member.path, is_executable, size);
      revision_.write_blob(id, 0, size, content_sink);
    }
  }
}

}  // namespace weir::server
