#include "client/store/reflog.h"

#include <absl/strings/ascii.h>

#include "client/store/git_command.h"
#include "client/store/loose_refs.h"
#include "platform/environment.h"
#include "platform/file_status.h"
#include "util/clock.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

// `git var GIT_COMMITTER_IDENT` fails if the user has configured no identity. The listing gives the
// default one, as Git's own reflog entries do.
std::string query_signature(const GitDirectory& directory) {
  constexpr std::string_view kPrefix = "\nGIT_COMMITTER_IDENT=";
  const Bytes listing = '\n' + run_git(directory, {{"var", "-l"}});
  const size_t position = listing.rfind(kPrefix);
  if (position == Bytes::npos) {
    throw Error(ErrorCode::invalid_input, "'git var -l' names no committer");
  }
  const size_t start = position + kPrefix.size();
  return listing.substr(start, listing.find('\n', start) - start);
}

// The whole lines within the last `max_bytes` of the file.
Bytes read_last_lines(const Path& path, uint64_t max_bytes) {
  const File file = File::open(path, OpenMode::read);
  const uint64_t size = file.get_size();
  Bytes text(std::min(size, max_bytes), '\0');
  file.read_at(size - text.size(), text);
  if (text.size() < size) {
    text.erase(0, text.find('\n'));
  }
  return text;
}

// Returns the time of the entry `line`, in seconds since 1970, or 0 if it has none.
uint64_t parse_entry_time(std::string_view line) {
  line = line.substr(0, line.find('\t'));
  line = line.substr(0, line.rfind(' '));
  return parse_unsigned(line.substr(line.rfind(' ') + 1)).value_or(0);
}

// Whether the last write of `path` precedes the creation of `other_path`. False if that is unknown.
bool is_written_before_creation(const Path& path, const Path& other_path) {
  const std::optional<FileStatus> status = try_get_file_status(path);
  const auto creation_time = status ? try_get_creation_time(other_path) : std::nullopt;
  return creation_time && status->modification_time < *creation_time;
}

}  // namespace

ReflogWriter::ReflogWriter(const GitDirectory& directory, const Config& config)
    : directory_(directory),
      mode_(absl::AsciiStrToLower(config.get_string("core.logAllRefUpdates").value_or("true"))) {}

void ReflogWriter::append(std::string_view name, const git::ObjectId& old_id,
                          const git::ObjectId& new_id, std::string_view message) const {
  const Path path = get_reflog_path(directory_, name);
  std::error_code error;
  if (!is_regular_file(path, error) && !creates_log(name)) {
    return;
  }
  create_directories_durably(path.parent_path());
  File::open(path, OpenMode::append)
      .write(
          fmt::format("{} {} {}\t{}\n", old_id, new_id, format_signature(), escape_text(message)));
}

bool ReflogWriter::creates_log(std::string_view name) const {
  return mode_ == "always" ||
         (try_parse_config_bool(mode_) == true &&
          (name == "HEAD" || name.starts_with("refs/heads/") || name.starts_with("refs/remotes/") ||
           name.starts_with("refs/notes/")));
}

void ReflogWriter::prefetch_signature() const {
  std::call_once(is_signature_requested_, [this] {
    signature_ = std::async(std::launch::async, query_signature, directory_);
  });
}

std::string ReflogWriter::format_signature() const {
  prefetch_signature();
  const std::string& signature = signature_.get();
  if (find_environment_variable("GIT_COMMITTER_DATE")) {
    return signature;
  }
  return fmt::format("{}> {}{}", signature.substr(0, signature.rfind('>')), get_unix_time(),
                     signature.substr(signature.rfind(' ')));
}

std::vector<git::ObjectId> list_reflog_ids(const GitDirectory& directory, std::string_view name,
                                           uint64_t max_bytes) {
  const Path path = get_reflog_path(directory, name);
  std::error_code error;
  const Bytes text = is_regular_file(path, error) ? read_last_lines(path, max_bytes) : "";
  const size_t hex_size = 2 * git::get_hash_size(directory.algorithm);
  std::vector<git::ObjectId> ids;
  for (const std::string_view line : split_trimmed_lines(text)) {
    for (const size_t offset : {size_t{0}, std::min(hex_size + 1, line.size())}) {
      if (const auto id = git::ObjectId::try_parse_hex(line.substr(offset, hex_size))) {
        ids.push_back(*id);
      }
    }
  }
  return ids;
}

std::vector<git::ObjectId> list_pushed_ids(const GitDirectory& directory,
                                           std::string_view tracking_ref, std::string_view branch) {
  const Path tracking_path = get_reflog_path(directory, tracking_ref);
  const Path branch_path = get_reflog_path(directory, branch);
  const size_t hex_size = 2 * git::get_hash_size(directory.algorithm);
  const Bytes branch_log = read_file_if_exists(branch_path).value_or("");
  uint64_t min_time = 0;
  // The entry of the creation may have expired.
  if (branch_log.starts_with(std::string(hex_size, '0'))) {
    min_time = parse_entry_time(branch_log.substr(0, branch_log.find('\n')));
    // An entry's time has whole seconds, so the files' times order the entries of that second.
    min_time += is_written_before_creation(tracking_path, branch_path) ? 1 : 0;
  }
  const Bytes tracking_log = read_file_if_exists(tracking_path).value_or("");
  std::vector<git::ObjectId> ids;
  for (const std::string_view line : split_trimmed_lines(tracking_log)) {
    if (line.find("\tupdate by push") != std::string_view::npos &&
        parse_entry_time(line) >= min_time) {
      if (const auto id = git::ObjectId::try_parse_hex(
              line.substr(std::min(hex_size + 1, line.size()), hex_size))) {
        ids.push_back(*id);
      }
    }
  }
  return ids;
}

}  // namespace weir::client
