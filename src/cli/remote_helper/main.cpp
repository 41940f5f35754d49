

#include "client/remote_helper/helper.h"
#include "client/remote_helper/messages.h"
#include "platform/process.h"
#include "platform/tbb_lifetime.h"

namespace weir::cli {
namespace {

constexpr char kUsage[] =
    "Git runs git-remote-weir REMOTE URL in a workspace that 'weir clone' or 'weir adopt' has set "
    "up. It is not run directly.\n";

int run(const client::HelperTarget& target) {
  try {
    const std::unique_ptr<client::LocalRepository> repository =
        client::open_served_repository(target);
    if (!repository) {
      replace_process({"git", "remote-http", target.remote_name, target.url});
    }
    initialize_process();
    client::run_remote_helper(*repository, target);
    return EXIT_SUCCESS;
  } catch (const std::exception& exception) {
    fmt::print(stderr, "weir: error: {}\n", client::describe_failure(to_error(exception)));
    return EXIT_FAILURE;
  }
}

}  // namespace
}  // namespace weir::cli

int main(int argument_count, char** arguments) {
  weir::keep_tbb_workers_until_exit();
  if (argument_count != 3) {
    std::fputs(weir::cli::kUsage, stderr);
    return EXIT_FAILURE;
  }
  return weir::cli::run({.remote_name = arguments[1], .url = arguments[2]});
}
