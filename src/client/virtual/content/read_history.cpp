// The file is a version line, and then for each path a varint day and a string. From version 2 on,
// the blob's id follows as a string, and a varint 1 if the path was read since the last sync.

#include "client/virtual/content/read_history.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "util/clock.h"
#include "util/codec.h"

namespace weir::client {
namespace {

constexpr std::string_view kFirstHeader = "weir reads 1\n";
constexpr std::string_view kHeader = "weir reads 2\n";
constexpr size_t kMaxPathCount = 250'000;
constexpr int64_t kMaxAgeDays = 30;

int64_t get_current_day() {
  return get_unix_time() / std::chrono::seconds(std::chrono::days(1)).count();
}

std::vector<std::string> list_paths_of(auto reads) {
  std::vector<std::string> paths;
  paths.reserve(reads.size());
  for (auto& [path, read] : reads) {
    paths.push_back(std::move(path));
  }
  return paths;
}

}  // namespace

ReadHistory::ReadHistory(Path own_path, Path shared_path)
    : own_path_(std::move(own_path)), shared_path_(std::move(shared_path)) {
  try {
    const bool is_own = exists(own_path_);
    load(read_file_if_exists(is_own ? own_path_ : shared_path_).value_or(""));
    if (!is_own) {
      start_job();
    }
  } catch (const std::exception& error) {
    spdlog::warn("cannot load the read history: {}", error.what());
    reads_.clear();
  }
  has_changed_ = false;
}

void ReadHistory::start_job() {
  const std::scoped_lock lock(mutex_);
  has_changed_ |= std::exchange(job_read_count_, 0) > 0;
  ++job_number_;
}

bool ReadHistory::record_read(const std::string& path, const git::ObjectId& blob_id) {
  const int64_t day = get_current_day();
  const std::scoped_lock lock(mutex_);
  const bool is_known = reads_.contains(path);
  if (!is_known && reads_.size() >= kMaxPathCount && job_read_count_ < reads_.size()) {
    absl::erase_if(reads_,
                   [&](const auto& entry) { return entry.second.job_number != job_number_; });
  }
  if (path.empty() || (!is_known && reads_.size() >= kMaxPathCount)) {
    return false;
  }
  Read& read = reads_[path];
  if (std::exchange(read.job_number, job_number_) != job_number_) {
    read.sequence_number = next_sequence_number_++;
    ++job_read_count_;
    has_changed_ = true;
  }
  has_changed_ |= std::exchange(read.day, day) != day;
  read.blob_id = blob_id;
  return is_known;
}

git::ObjectId ReadHistory::find_read_blob(const std::string& path) const {
  const std::scoped_lock lock(mutex_);
  const auto read = reads_.find(path);
  return read == reads_.end() ? git::ObjectId() : read->second.blob_id;
}

std::vector<std::string> ReadHistory::list_paths() const {
  return list_paths_of(list_reads(/*is_job_only=*/false));
}

std::vector<std::string> ReadHistory::list_job_paths() const {
  return list_paths_of(list_reads(/*is_job_only=*/true));
}

void ReadHistory::save() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_changed_, false)) {
    return;
  }
  const uint64_t job_number = job_number_;
  const int64_t oldest_day = get_current_day() - kMaxAgeDays;
  absl::erase_if(reads_, [&](const auto& entry) {
    return entry.second.day < oldest_day && entry.second.job_number != job_number;
  });
  lock.unlock();
  Bytes content(kHeader);
  Encoder encoder(content);
  for (const auto& [path, read] : list_reads(/*is_job_only=*/false)) {
    encoder.write_varint(read.day);
    encoder.write_string(path);
    encoder.write_string(read.blob_id.get_bytes());
    encoder.write_varint(read.job_number == job_number ? 1 : 0);
  }
  try {
    write_file_atomically(own_path_, content);
    create_directories_durably(shared_path_.parent_path());
    write_file_atomically(shared_path_, content, kPrivatePermissions);
  } catch (const std::exception& error) {
    spdlog::warn("cannot save the read history: {}", error.what());
  }
}

void ReadHistory::load(ByteView content) {
  const bool has_blobs = content.starts_with(kHeader);
  if (!has_blobs && !content.starts_with(kFirstHeader)) {
    return;
  }
  for (Decoder decoder(content.substr(kHeader.size()), "read history"); !decoder.is_at_end();) {
    const auto day = static_cast<int64_t>(decoder.read_varint());
    Read& read = reads_[std::string(decoder.read_string())];
    read = {.sequence_number = next_sequence_number_++, .day = day};
    if (has_blobs) {
      read.blob_id = git::ObjectId::from_bytes(decoder.read_string());
      read.job_number = decoder.read_varint() == 1 ? job_number_ : 0;
      job_read_count_ += read.job_number == job_number_ ? 1 : 0;
    }
  }
}

std::vector<std::pair<std::string, ReadHistory::Read>> ReadHistory::list_reads(
    bool is_job_only) const {
  std::vector<std::pair<std::string, Read>> reads;
  std::unique_lock lock(mutex_);
  std::ranges::copy_if(reads_, std::back_inserter(reads), [&](const auto& entry) {
    return !is_job_only || entry.second.job_number == job_number_;
  });
  lock.unlock();
  std::ranges::sort(reads, {}, [](const auto& entry) {
    return std::pair(~entry.second.job_number, entry.second.sequence_number);
  });
  return reads;
}

}  // namespace weir::client
