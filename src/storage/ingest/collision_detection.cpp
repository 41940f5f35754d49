#include "storage/ingest/collision_detection.h"

#include <git2.h>
#include <git2/sys/odb_backend.h>

#include "util/c_pointer.h"
#include "util/error.h"

namespace weir::storage {
namespace {

bool has_detected_collision() {
  const git_error* error = git_error_last();
  return error != nullptr && error->klass == GIT_ERROR_SHA;
}

void check_result(int result, std::string_view subject) {
  if (result >= 0) {
    return;
  }
  if (has_detected_collision()) {
    throw Error(ErrorCode::invalid_input, "{} is part of a SHA-1 collision attack", subject);
  }
  const git_error* error = git_error_last();
  throw Error(ErrorCode::internal, "libgit2 cannot hash {}: {}", subject,
              error != nullptr ? error->message : "unknown error");
}

void initialize_library() {
  static const int result = git_libgit2_init();
  check_result(result, "objects");
}

// libgit2 hashes a stream only on its way into an object database, so this is a database whose one
// backend discards what it gets. It is the backend and the stream itself.
class Sha1Hasher final : public git::BlobHasher, git_odb_backend, git_odb_stream {
 public:
  explicit Sha1Hasher(uint64_t size)
      : git_odb_backend{.version = GIT_ODB_BACKEND_VERSION},
        git_odb_stream{},
        subject_(fmt::format("a blob of {} bytes", size)) {
    initialize_library();
    writestream = [](git_odb_stream** stream, git_odb_backend* self, git_object_size_t,
                     git_object_t) {
      *stream = static_cast<Sha1Hasher*>(self);
      return 0;
    };
    git_odb_backend::free = [](git_odb_backend*) {};
    backend = this;
    git_odb_stream::write = [](git_odb_stream*, const char*, size_t) { return 0; };
    finalize_write = [](git_odb_stream*, const git_oid*) { return 0; };
    git_odb_stream::free = [](git_odb_stream*) {};

    git_odb* database = nullptr;
    check_result(git_odb_new(&database), subject_);
    database_.reset(database);
    check_result(git_odb_add_backend(database, this, /*priority=*/1), subject_);
    git_odb_stream* stream = nullptr;
    check_result(git_odb_open_wstream(&stream, database, size, GIT_OBJECT_BLOB), subject_);
    stream_.reset(stream);
  }
  Sha1Hasher(Sha1Hasher&&) = delete;

  void write(ByteView data) override {
    check_result(git_odb_stream_write(stream_.get(), data.data(), data.size()), subject_);
  }

  // git_odb_stream_finalize_write() succeeds after a collision, and only sets the last error.
  git::ObjectId finish() override {
    git_oid id{};
    git_error_clear();
    const int result = git_odb_stream_finalize_write(&id, stream_.get());
    check_result(has_detected_collision() ? -1 : result, subject_);
    return {git::HashAlgorithm::sha1, reinterpret_cast<const char*>(id.id)};
  }

 private:
  const std::string subject_;
  CPointer<git_odb, git_odb_free> database_;
  CPointer<git_odb_stream, git_odb_stream_free> stream_;
};

}  // namespace

void check_for_collision_attack(const git::ObjectId& id, git::ObjectType type, ByteView content) {
  if (id.get_algorithm() != git::HashAlgorithm::sha1) {
    return;
  }
  initialize_library();
  git_oid ignored{};
  // Both enumerations have the values of the pack format. A null pointer is refused.
  const int result = git_odb_hash(&ignored, content.empty() ? "" : content.data(), content.size(),
                                  static_cast<git_object_t>(type));
  if (result < 0) {
    check_result(result, fmt::format("{} {}", git::to_string(type), id));
  }
}

std::unique_ptr<git::BlobHasher> make_checking_hasher(git::HashAlgorithm algorithm, uint64_t size) {
  if (algorithm == git::HashAlgorithm::sha1) {
    return std::make_unique<Sha1Hasher>(size);
  }
  return std::make_unique<git::PlainBlobHasher>(algorithm, size);
}

}  // namespace weir::storage
