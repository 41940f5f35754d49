// What a checkout does with blobs as they arrive.

#pragma once

#include "client/fetch/blob_fetch.h"
#include "client/workspace/checkout/content_arena.h"
#include "client/workspace/checkout/file_writer.h"

namespace weir::client {

// Opens the file at `path` if it is regular and readable, as a source of a large blob's chunks.
std::optional<File> open_regular_file(const Directory& root, std::string_view path);

// The working tree that a consumer reads and writes.
struct ConsumerTarget {
  const Path& work_tree;
  const Directory& root;
  FlushMode flush_mode;
};

// Offers the checked-out files as bases, and receives large blobs into unnamed files. `changes` are
// in the order of the request. The arguments of each consumer must outlive it.
class ChangeConsumer : public BlobConsumer {
 public:
  // With `trusts_any_file`, a file is offered although its stat data differs from the index. That
  // is safe if the delta is not stored, since its result is verified.
  ChangeConsumer(const ConsumerTarget& target, std::span<FileChange* const> changes,
                 bool trusts_any_file)
      : target_(target), changes_(changes), trusts_any_file_(trusts_any_file) {}

  std::optional<ByteView> read_base(size_t index, const git::ObjectId& base_id,
                                    Bytes& buffer) override;
  void prefetch_bases(std::span<const size_t> indexes) override;
  std::optional<File> open_base_file(size_t index) override;
  bool trusts_base_file(size_t index) override;
  std::unique_ptr<BlobStream> open_stream(size_t index, uint64_t size) override;

 protected:
  FileChange& get_change(size_t index) const { return *changes_[index]; }

 private:
  const ConsumerTarget target_;
  const std::span<FileChange* const> changes_;
  const bool trusts_any_file_;
  std::atomic<size_t> unnamed_file_count_ = 0;
};

// Keeps each blob, or its much smaller delta, in memory until the files are written.
class KeepingConsumer final : public ChangeConsumer {
 public:
  KeepingConsumer(const ConsumerTarget& target, std::span<FileChange* const> changes,
                  ContentArena& arena)
      : ChangeConsumer(target, changes, false), arena_(arena) {}

  void consume(size_t index, ByteView content) override;
  void consume_delta(size_t index, ByteView content, ByteView delta) override;

 private:
  ContentArena& arena_;
};

// Writes each blob to all of its paths at once.
class WritingConsumer final : public ChangeConsumer {
 public:
  WritingConsumer(const ConsumerTarget& target, std::span<FileChange* const> changes,
                  bool stores_blobs);

  // Makes has_base() go by the disk state of the changes, and no longer by the index.
  void mark_inspected() { is_inspected_ = true; }
  // Call it before the first small blob is delivered. `writer` must outlive the deliveries.
  void set_writer(FileWriter& writer) { writer_ = &writer; }

  bool has_base(size_t index, uint64_t size) override;
  void expect_blob(size_t index, uint64_t size) override;
  std::optional<ByteView> read_base(size_t index, const git::ObjectId& base_id,
                                    Bytes& buffer) override;
  void open_bases(std::span<const size_t> indexes) override;
  void close_bases() override { writer_->close_prefetched_files(); }
  void release_base() override { writer_->close_old_file(); }
  void consume(size_t index, ByteView content) override { write_files(index, content, false); }
  void consume_delta(size_t index, ByteView content, ByteView /*delta*/) override {
    write_files(index, content, true);
  }

 private:
  void write_files(size_t index, ByteView content, bool resembles_old_file);

  FileWriter* writer_ = nullptr;
  bool is_inspected_ = false;
  std::vector<uint32_t> next_with_same_blob_;  // An index, or zero at the end of the chain.
};

}  // namespace weir::client
