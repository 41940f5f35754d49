#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "git/pack_index.h"
#include "git/pack_stream.h"
#include "platform/file.h"

namespace weir::bench {

// Pack entries back to back. Offsets count from the start of `bytes`.
struct EntryRun {
  Bytes bytes;
  std::vector<git::PackIndexEntry> entries;
};

// Encodes the successive versions of one file or directory as `git repack` would: in chains of up
// to 50, with the newest version whole and each older one as a delta against its successor.
class ChainEncoder {
 public:
  // `run` must outlive the encoder.
  ChainEncoder(git::HashAlgorithm algorithm, git::ObjectType type, int compression_level,
               EntryRun& run)
      : algorithm_(algorithm), type_(type), compression_level_(compression_level), run_(run) {}

  git::ObjectId add_version(Bytes content);
  // Appends the buffered versions to the run. Call it after the last version.
  void finish_chain();

 private:
  struct Version {
    git::ObjectId id;
    Bytes content;
  };

  const git::HashAlgorithm algorithm_;
  const git::ObjectType type_;
  const int compression_level_;
  EntryRun& run_;
  std::vector<Version> versions_;
};

// Receives the entries of a repository, whose bytes do not depend on the number of threads.
class PackOutput {
 public:
  using RunEncoder = absl::FunctionRef<void(size_t run_index, EntryRun& run)>;

  virtual ~PackOutput() = default;

  // Calls `encode_run` in parallel and appends the runs in order. `max_run_bytes` is an estimate
  // that limits how many runs are in memory.
  void append_runs(size_t run_count, uint64_t max_run_bytes, RunEncoder encode_run);

  virtual uint64_t get_size() const = 0;
  // Called after the last blob and before the first tree.
  virtual void finish_blobs() {}

 private:
  virtual void append_run(const EntryRun& run) = 0;
};

// Writes one pack and its index.
class PackFileOutput final : public PackOutput {
 public:
  PackFileOutput(Path directory, git::HashAlgorithm algorithm, uint32_t entry_count);

  uint64_t get_size() const override { return writer_.get_offset(); }

  // Writes the trailer and the index, and gives both files their final names.
  void finish_pack();

 private:
  void append_run(const EntryRun& run) override;

  const Path directory_;
  File file_;
  git::PackStreamWriter writer_;
  std::vector<git::PackIndexEntry> entries_;
};

}  // namespace weir::bench
