// The response to a backup request: a version, then files as checksummed frames.
// docs/internals/backup.md describes the format.

#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "util/stream.h"

namespace weir::wire {

// The last file of every stream. It is JSON, and names the other files of the snapshot.
inline constexpr std::string_view kBackupManifestName = "manifest";
inline constexpr uint64_t kBackupFormatVersion = 1;
// With this query parameter, a backup or a restore goes on past entries that have no intact copy.
inline constexpr std::string_view kAllowDamageParameter = "allow_damage";
// With this one, a backup has the records that belong to no repository.
inline constexpr std::string_view kClusterRecordsParameter = "cluster_records";
// With this one, their restore includes the tokens.
inline constexpr std::string_view kTokensParameter = "tokens";

class BackupStreamWriter {
 public:
  // `output` must outlive the writer.
  explicit BackupStreamWriter(Sink& output);

  // `name` consists of lower-case letters, digits and inner dots.
  void write_file(std::string_view name, absl::FunctionRef<void(Sink&)> write_content);

 private:
  void write_frame(ByteView payload);

  Sink& output_;
};

// Every method throws corruption for a stream that is malformed, damaged or cut short.
class BackupStreamReader {
 public:
  // `input` must outlive the reader.
  explicit BackupStreamReader(Source& input);

  // Returns the name of the next file, which is safe to use as a path component.
  std::string read_file_name();
  // Call it once after each name.
  void read_file_content(Sink& output);

 private:
  // The result is valid until the next read.
  ByteView read_frame();
  ByteView read_exactly(size_t size);

  Source& input_;
  Bytes buffer_;
};

// Throws corruption unless `name` is a valid file name of a backup.
void check_backup_file_name(std::string_view name);

}  // namespace weir::wire
