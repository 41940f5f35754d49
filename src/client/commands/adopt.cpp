#include "client/commands/adopt.h"

#include "client/remote_helper/setup.h"
#include "util/text.h"

namespace weir::client {

void adopt(LocalRepository& repository, ObjectFetcher& fetcher) {
  const std::string& remote_name = repository.get_remote_name();
  try {
    fetcher.list_remote_refs({.prefixes = {"HEAD"}});
  } catch (const Error& error) {
    throw Error(error.get_code(), "cannot use remote {} as a Weir repository: {}",
                quote_text(remote_name), error.what());
  }
  std::vector<ConfigChange> settings = get_workspace_settings(repository.get_config(), remote_name);
  settings.push_back({fmt::format("remote.{}.promisor", remote_name), {"true"}});
  update_config(repository.get_directory(), settings);
}

void remove_helper(const LocalRepository& repository) {
  update_config(repository.get_directory(), {get_helper_removal(repository.get_remote_name())});
}

}  // namespace weir::client
