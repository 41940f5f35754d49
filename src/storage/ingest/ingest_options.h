#pragma once

#include <functional>

#include "git/chunking/chunk.h"
#include "storage/copy_checker.h"
#include "storage/segment/segment.h"

namespace weir::storage {

// What a push takes for each of its objects, until it ends.
inline constexpr uint64_t kPushMemoryBytesPerObject = 160;

// A push past one of these, git::kMaxDeltaObjectBytes or git::kMaxDeltaDepth fails with
// limit_exceeded.
struct IngestLimits {
  // A push is also refused if its objects need more than half of the process's memory limit.
  uint32_t max_object_count = 100'000'000;
  uint64_t max_pack_bytes = 1024 * kGibibyte;
  uint64_t max_blob_bytes = 64 * kGibibyte;
  // For a commit, a tree or a tag.
  uint64_t max_history_object_bytes = 64 * kMebibyte;
  // The content of all objects together may be this many times the size of the pack, plus
  // `inflation_allowance_bytes`. It bounds the work that a small request can cause.
  uint64_t max_inflation_ratio = 10'000;
  uint64_t inflation_allowance_bytes = 16 * kGibibyte;
  // The new commits together may name this many parents for each object of the pack, plus
  // `parent_allowance_count`. Every node keeps each parent in memory.
  uint64_t max_parents_per_object = 8;
  uint64_t parent_allowance_count = 10'000;
};

struct IngestOptions {
  // The repository's epoch, read before the ObjectReader was opened.
  uint64_t epoch = 0;
  IngestLimits limits;
  // A segment ends at the first boundary between delta families past this size.
  uint64_t target_segment_bytes = 256 * kMebibyte;
  // Near the end of a large pack, segments become smaller, down to this size.
  uint64_t min_early_segment_bytes = 16 * kMebibyte;
  // Past this many bytes of a pack, its blobs are verified in batches of this size as they arrive.
  uint64_t batch_bytes = 2 * kMebibyte;
  // A larger blob is stored as chunks.
  uint64_t max_unchunked_blob_bytes = git::kMaxUnchunkedBlobBytes;
  // Optional. Receives each segment as soon as it is complete, so that syncing and replication
  // overlap the rest of a large push. The push may still fail afterwards. Calls do not overlap, but
  // may come from another thread; blocking in it slows the push.
  std::function<void(const SegmentPointer&)> on_segment;
  // If set, an object with a defect that git::find_defect() reports is accepted, and this receives
  // the description. Calls do not overlap.
  std::function<void(const std::string&)> on_malformed_object;
  // Optional. Called before every few MiB that the push writes to disk, from any thread. It throws
  // to end the push.
  std::function<void()> check_free_space;
  // Optional. Called once, by the caller's thread, with the memory that many objects or large
  // deltas will need: 16 KiB of delta can build 1 GiB. It may wait, or throw to end the push.
  std::function<void(uint64_t byte_count)> reserve_memory;
  // If set, an object or chunk whose existing copy is unreadable is stored again, and is listed in
  // IngestedPack::get_replacements(). Otherwise such an object fails the ingest, and existing
  // chunks are not read.
  CopyChecker* copy_checker = nullptr;
};

}  // namespace weir::storage
