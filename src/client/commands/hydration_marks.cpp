#include "client/commands/hydration_marks.h"

#include "client/host_store/host_store.h"
#include "client/store/pack_merge.h"
#include "client/store/promisor_objects.h"
#include "client/store/staged_file.h"
#include "platform/file_system.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// It has an empty file for each hydrated large blob.
Path get_hydrated_directory(const LocalRepository& repository) {
  return repository.get_directory().get_weir_directory() / "hydrated";
}

Path get_small_blob_mark_path(const GitDirectory& directory) {
  return directory.get_weir_directory() / "keeps-blobs";
}

}  // namespace

void mark_blobs_hydrated(LocalRepository& repository) {
  const Path directory = get_hydrated_directory(repository);
  const ObjectStore& objects = repository.get_objects();
  // A local blob enters a promisor pack, and so becomes evictable, after it has been pushed.
  PackList packs = objects.get_packs();
  std::erase_if(packs, [&](const PackPointer& pack) {
    return pack->get_path().parent_path() != objects.get_directory() / "pack" ||
           (pack->is_promisor() && !find_sole_large_blob(*pack));
  });
  std::vector<git::ObjectId> ids = list_packed_blobs(objects, packs);
  std::ranges::copy(objects.list_loose_objects(), std::back_inserter(ids));
  for (const git::ObjectId& id : ids) {
    if (const auto header = objects.try_read_header(id);
        header && header->size >= wire::kLargeBlobBytes) {
      StagedFile(directory).rename_to(directory / id.to_hex());
    }
  }
  create_directories_durably(repository.get_directory().get_weir_directory());
  write_file_atomically(get_small_blob_mark_path(repository.get_directory()), "");
}

bool has_hydrated_small_blobs(const GitDirectory& directory) {
  return exists(get_small_blob_mark_path(directory));
}

bool is_large_blob_hydrated(const LocalRepository& repository, const git::ObjectId& id) {
  return exists(get_hydrated_directory(repository) / id.to_hex());
}

void unmark_small_blobs(const GitDirectory& directory) {
  remove_file(get_small_blob_mark_path(directory));
}

void unmark_large_blob(const LocalRepository& repository, const git::ObjectId& id) {
  remove_file(get_hydrated_directory(repository) / id.to_hex());
}

}  // namespace weir::client
