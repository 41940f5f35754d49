#include "client/virtual/converted_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "client/store/pack_repair.h"
#include "platform/threads.h"
#include "util/algorithm.h"
#include "util/text.h"
#include "wire/large_files.h"
#include "wire/promised_objects.h"

namespace weir::client {
namespace {

// Each thread mostly waits for fsync(2).
constexpr size_t kWriterThreadCount = 32;
constexpr size_t kQueryThreadCount = 4;

// False if no rule of `text` can convert a file, unless the configuration asks for CRLF.
bool may_convert(std::string_view text) {
  return std::ranges::any_of(std::array{"crlf", "ident", "encoding", "filter"},
                             [&](const char* word) { return text.find(word) != text.npos; });
}

void fetch_all(ObjectFetcher& fetcher, std::ranges::range auto&& ids) {
  std::vector<RequestedObject> blobs;
  blobs.reserve(std::ranges::size(ids));
  for (const git::ObjectId& id : ids) {
    blobs.push_back({id});
  }
  throw_if_missing(fetcher.fetch_objects(std::move(blobs)));
}

// Whether `conversion` leaves a blob with a NUL as it is.
bool spares_binary_files(const Conversion& conversion) {
  return conversion.text == git::TextDetection::automatic && !conversion.expands_ident &&
         conversion.encoding.empty();
}

// Returns those of the absent `ids` that the server knows to be binary, sorted.
std::vector<git::ObjectId> find_binary_blobs(Remote& remote, std::span<const git::ObjectId> ids) {
  const size_t request_count =
      (ids.size() + wire::kMaxClassifiedBlobCount - 1) / wire::kMaxClassifiedBlobCount;
  std::mutex mutex;
  std::vector<git::ObjectId> binary_ids;
  run_on_threads(request_count, kQueryThreadCount, [&](size_t index) {
    const auto rest = ids.subspan(index * wire::kMaxClassifiedBlobCount);
    const auto part = rest.first(std::min(rest.size(), wire::kMaxClassifiedBlobCount));
    const Bytes body =
        wire::IdList{part.front().get_algorithm(), {part.begin(), part.end()}}.encode();
    try {
      const auto list = remote.download_message<wire::IdList>(
          {.endpoint = std::string(wire::kBinaryBlobsEndpoint), .body = body});
      const std::scoped_lock lock(mutex);
      std::ranges::copy(list.ids, std::back_inserter(binary_ids));
    } catch (const Error& error) {
      // A node of release 0.5.0 lacks the endpoint.
      if (error.get_code() != ErrorCode::not_found) {
        throw;
      }
    }
  });
  sort_and_deduplicate(binary_ids);
  return binary_ids;
}

}  // namespace

ConvertedFiles::ConvertedFiles(const WorkingDirectory& directory, ObjectFetcher& fetcher,
                               SelectedTree target,
                               const std::vector<git::ObjectId>& attribute_files)
    : directory_(directory),
      fetcher_(fetcher),
      target_(std::move(target)),
      paths_(trees_, target_.id),
      attributes_(directory.attribute_settings,
                  [this](const std::string& path) { return read_attribute_file(path); }) {
  fetch_all(fetcher, attribute_files);
  const AttributeSettings& settings = directory.attribute_settings;
  may_convert_changed_files_ =
      settings.prefers_crlf || may_convert(settings.global_rules) ||
      may_convert(settings.local_rules) ||
      std::ranges::any_of(attribute_files, [&](const git::ObjectId& id) {
        return may_convert(directory.objects.read(id, git::ObjectType::blob));
      });
}

void ConvertedFiles::add_changed_files(const SelectedTree& old_tree) {
  if (may_convert_changed_files_) {
    compare_trees(trees_, "", old_tree, target_,
                  [this](const std::string& path, const git::ObjectId& id) { add_file(path, id); });
  }
}

void ConvertedFiles::add_path(const std::string& path) {
  const std::optional<git::PathEntry> entry = paths_.find_entry(path);
  if (entry && entry->mode == git::kModeTree) {
    compare_trees(trees_, path.empty() ? path : path + '/', {}, {entry->id, target_.cone},
                  [this](const std::string& file, const git::ObjectId& id) { add_file(file, id); });
  } else if (entry && S_ISREG(entry->mode)) {
    add_file(path, entry->id);
  }
}

void ConvertedFiles::write_files(const Path& incoming_directory, proto::SwitchRequest& request) {
  erase_binary_files();
  if (files_.empty()) {
    return;
  }
  create_directories_durably(incoming_directory);
  const std::vector<std::pair<std::string, git::ObjectId>> files(files_.begin(), files_.end());
  const auto write_file = [&](size_t index) {
    const auto& [path, id] = files[index];
    File file = File::open(incoming_directory / std::to_string(written_files_.size() + index),
                           OpenMode::overwrite, kPrivatePermissions);
    write_converted_blob(directory_.objects, id, attributes_.get_conversion(path), file);
    file.sync();
  };
  const auto warn = [this](std::string_view message) { fetcher_.get_progress().warn(message); };
  run_with_pack_repair(directory_.objects, warn, [&](bool /*is_repeated*/) {
    fetch_all(fetcher_, files_ | std::views::values);
    run_on_threads(files.size(), kWriterThreadCount, write_file);
  });
  for (const auto& [path, id] : files) {
    request.add_converted_paths(path);
  }
  written_files_.insert(files.begin(), files.end());
  files_.clear();
}

void ConvertedFiles::erase_binary_files() {
  const auto may_be_spared = [this](const auto& file) {
    return spares_binary_files(attributes_.get_conversion(file.first));
  };
  std::vector<git::ObjectId> absent_ids;
  for (const auto& [path, id] : files_ | std::views::filter(may_be_spared)) {
    if (!directory_.objects.contains(id) && !binary_blobs_.contains(id)) {
      absent_ids.push_back(id);
    }
  }
  sort_and_deduplicate(absent_ids);
  if (!absent_ids.empty()) {
    const std::vector<git::ObjectId> ids = find_binary_blobs(fetcher_.get_remote(), absent_ids);
    binary_blobs_.insert(ids.begin(), ids.end());
  }
  std::erase_if(files_, [&](const auto& file) {
    return binary_blobs_.contains(file.second) && may_be_spared(file);
  });
}

std::optional<Bytes> ConvertedFiles::read_attribute_file(const std::string& path) {
  std::unique_lock lock(mutex_);
  const std::optional<git::PathEntry> entry = paths_.find_entry(path);
  lock.unlock();
  return entry && S_ISREG(entry->mode) ? std::optional(fetcher_.read_object(entry->id).data)
                                       : std::nullopt;
}

void ConvertedFiles::add_file(const std::string& path, const git::ObjectId& id) {
  const Conversion conversion = attributes_.get_conversion(path);
  if (directory_.filters.has_smudge_command(conversion.filter_driver)) {
    throw Error(ErrorCode::invalid_input,
                "{} has the filter driver {}, which a virtual workspace does not run; leave it out "
                "of the profile, list the driver in weir.skipFilter, or clone without --virtual",
                quote_text(path), quote_text(conversion.filter_driver));
  }
  if (conversion.may_change_blob() && !written_files_.contains({path, id})) {
    const std::scoped_lock lock(mutex_);
    files_.emplace(path, id);
  }
}

}  // namespace weir::client
