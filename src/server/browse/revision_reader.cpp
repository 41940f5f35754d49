#include "server/browse/revision_reader.h"

#include "server/upload_pack/revision.h"
#include "storage/chunk_reader.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr size_t kMaxRefNameSegmentCount = 64;
// An edge fetches about this much of a large file ahead of the client.
constexpr uint64_t kChunkBatchBytes = 32 * kMebibyte;

// The starts of `location` that may be a revision, shortest first.
std::vector<std::string_view> list_candidate_names(std::string_view location, bool has_path) {
  if (!has_path) {
    return {location};
  }
  std::vector<std::string_view> names;
  // A branch or tag named "refs" or "refs/heads" must not capture every full name.
  size_t size = location.starts_with("refs/") ? location.find('/', location.find('/') + 1) : 0;
  while (names.size() < kMaxRefNameSegmentCount && size < location.size()) {
    size = location.find('/', size + 1);
    names.push_back(location.substr(0, size));
  }
  return names;
}

git::ObjectId get_root_tree(const git::ObjectSource& objects, const git::ObjectId& id) {
  // peel_to_tree() would read a blob whole, also one that a tag names.
  if (objects.find_type(id) == git::ObjectType::blob ||
      git::peel_tags(objects, id).type == git::ObjectType::blob) {
    throw Error(ErrorCode::not_found, "{} is a blob or a tag of one; expected a commit or a tree",
                id);
  }
  return git::peel_to_tree(objects, id);
}

}  // namespace

RevisionReader RevisionReader::open(RepositoryRegistry& repositories, EdgeCache* edge_cache,
                                    const net::Request& request, std::string_view location,
                                    std::string_view* path) {
  const RepositoryPointer repository = repositories.get_repository(request);
  std::optional<RefSnapshot> refs;
  for (const std::string_view name : list_candidate_names(location, path != nullptr)) {
    std::optional<git::ObjectId> id = git::ObjectId::try_parse_hex(name);
    if (!id || id->get_algorithm() != repository->get_algorithm()) {
      if (!refs) {
        refs = repository->read_refs();
      }
      id = upload_pack::find_named_ref(*refs, name);
    }
    if (id) {
      if (path != nullptr) {
        *path = location.substr(std::min(name.size() + 1, location.size()));
      }
      return {repository, edge_cache, *id};
    }
  }
  if (location == "HEAD" || (path != nullptr && location.starts_with("HEAD/"))) {
    throw Error(ErrorCode::not_found, "the repository's default branch has no commits");
  }
  throw Error(ErrorCode::not_found, "{} {} a branch, a tag or a full object id",
              quote_text(location), path != nullptr ? "does not start with" : "is not");
}

RevisionReader::RevisionReader(RepositoryPointer repository, EdgeCache* edge_cache,
                               const git::ObjectId& id)
    : repository_(std::move(repository)),
      edge_cache_(edge_cache),
      id_(id),
      objects_(repository_->open_reader({&id, 1})),
      tree_(get_root_tree(objects_, id)) {}

git::ObjectId RevisionReader::get_commit_id() const {
  const git::PeeledObject object = git::peel_tags(objects_, id_);
  if (object.type != git::ObjectType::commit) {
    throw Error(ErrorCode::not_found, "{} is not a commit", id_);
  }
  return object.id;
}

graph::CommitPosition RevisionReader::get_commit_position() const {
  const storage::Ordinal commit = get_reader().get_ordinal(get_commit_id());
  return get_history().get_positions(get_reader(), {&commit, 1}).front();
}

git::PathEntry RevisionReader::get_entry(std::string_view path) const {
  const std::optional<git::PathEntry> entry = git::find_path(objects_, tree_, path);
  if (!entry) {
    throw Error(ErrorCode::not_found, "{} has no path {}", id_, quote_text(path));
  }
  return *entry;
}

storage::ObjectInfo RevisionReader::get_blob_info(const git::ObjectId& id) const {
  const storage::ObjectReader& reader = objects_.get_reader();
  return reader.get_info(reader.get_ordinal(id));
}

void RevisionReader::prefetch_blobs(std::span<const git::ObjectId> ids) const {
  if (edge_cache_ == nullptr) {
    return;
  }
  const storage::ObjectReader& reader = objects_.get_reader();
  std::vector<storage::EntryLocation> entries;
  entries.reserve(ids.size());
  for (const git::ObjectId& id : ids) {
    entries.push_back(reader.locate(reader.get_ordinal(id)));
  }
  prefetch_entries(entries);
}

void RevisionReader::write_blob(const git::ObjectId& id, uint64_t offset, uint64_t length,
                                Sink& output) const {
  const storage::ObjectReader& reader = objects_.get_reader();
  const storage::Ordinal ordinal = reader.get_ordinal(id);
  CallbackSink part([&](ByteView data) {
    const uint64_t skipped_bytes = std::min<uint64_t>(offset, data.size());
    data = data.substr(skipped_bytes, length);
    offset -= skipped_bytes;
    length -= data.size();
    output.write(data);
  });
  if (!reader.get_info(ordinal).is_chunked) {
    reader.write_content(ordinal, part);
    return;
  }
  const git::Manifest manifest = storage::read_manifest(reader, ordinal);
  auto chunk = manifest.chunks.begin();
  for (; chunk != manifest.chunks.end() && offset >= chunk->size; ++chunk) {
    offset -= chunk->size;
  }
  while (length > 0 && chunk != manifest.chunks.end()) {
    std::vector<git::ObjectId> ids;
    const uint64_t batch_bytes = std::min(offset + length, kChunkBatchBytes);
    for (uint64_t size = 0; size < batch_bytes && chunk != manifest.chunks.end(); ++chunk) {
      ids.push_back(chunk->id);
      size += chunk->size;
    }
    const std::vector<storage::EntryLocation> entries = storage::locate_chunks(reader, ids);
    prefetch_entries(entries);
    storage::write_decoded_chunks(entries, part);
  }
}

void RevisionReader::prefetch_entries(std::span<const storage::EntryLocation> entries) const {
  if (edge_cache_ != nullptr) {
    edge_cache_->prefetch_entries(repository_->get_id(), entries);
  }
}

}  // namespace weir::server
