#include "client/location/borrowers.h"

#include <algorithm>

#include "client/location/workspace_id.h"
#include "client/store/config.h"
#include "util/text.h"

namespace weir::client {
namespace {

// `lender_id` is the read_file_id() of an object directory.
bool has_alternate(const Path& git_dir, const std::string& lender_id) {
  const Path objects = git_dir / "objects";
  if (std::error_code absent; !is_regular_file(objects / "info/alternates", absent)) {
    return false;
  }
  const Bytes content = read_file(objects / "info/alternates");
  return std::ranges::any_of(split_trimmed_lines(content), [&](std::string_view line) {
    return !line.empty() && read_file_id(objects / unquote_c_string(line)) == lender_id;
  });
}

bool is_partial_clone(const Path& git_dir) {
  const Config config = Config::load_file(git_dir / "config");
  return config.get_string("extensions.partialClone") ||
         std::ranges::any_of(config.list("remote."), [](const auto& setting) {
           return setting.first.ends_with(".promisor") &&
                  try_parse_config_bool(setting.second) == true;
         });
}

}  // namespace

std::optional<Path> find_borrower(const GitDirectory& lender) {
  const std::string lender_id = read_file_id(lender.get_objects_directory());
  std::optional<Path> borrower;
  const auto is_borrower = [&](const Path& git_dir) {
    try {
      if (has_alternate(git_dir, lender_id) && !is_partial_clone(git_dir)) {
        borrower = git_dir;
      }
    } catch (const Error&) {
      return false;  // Another user's repository, or one that was just deleted.
    }
    return borrower.has_value();
  };
  const auto has_borrower = [&](const Path& directory) {
    return is_borrower(directory / ".git") || is_borrower(directory);
  };
  const Path start = canonical(lender.common_dir).parent_path();
  if (!find_nearby_directory(start, has_borrower)) {
    find_directory_on_other_file_systems(start, has_borrower);
  }
  return borrower;
}

}  // namespace weir::client
