#include "client/remote_helper/helper.h"

#include <iostream>

#include "client/remote_helper/messages.h"
#include "client/remote_helper/push_bridge.h"
#include "client/remote_helper/upload_pack_bridge.h"
#include "net/address.h"
#include "platform/process.h"
#include "util/text.h"

namespace weir::client {
namespace {

class RemoteHelper {
 public:
  RemoteHelper(LocalRepository& repository, const HelperTarget& target)
      : repository_(repository), push_bridge_(repository_, fetcher_) {
    repository_.select_remote(target.remote_name, target.url);
  }

  void run() {
    for (std::string line; std::getline(std::cin, line) && !line.empty();) {
      const auto [command, argument] = split_word(line);
      if (command == "capabilities") {
        reply("option\nobject-format\npush\nstateless-connect\n\n");
      } else if (command == "option") {
        reply(set_option(argument) ? "ok\n" : "unsupported\n");
      } else if (command == "list") {
        reply(push_bridge_.list_refs() + "\n");
      } else if (command == "push") {
        reply(push_bridge_.push(read_push_batch(argument)) + "\n");
      } else if (command == "stateless-connect" && argument == "git-upload-pack") {
        serve_upload_pack();
        return;
      } else if (command == "stateless-connect") {
        reply("fallback\n");
      } else {
        throw Error(ErrorCode::invalid_input, "unknown helper command {}", quote_text(line));
      }
    }
  }

 private:
  void reply(std::string_view text) {
    progress_.finish();
    output_.write(text);
    output_.flush();
  }

  bool set_option(std::string_view argument) {
    const auto [name, value] = split_word(argument);
    if (name == "progress") {
      progress_.set_enabled(value == "true");
      return true;
    }
    return push_bridge_.set_option(name, value);
  }

  static std::vector<std::string> read_push_batch(std::string_view first_refspec) {
    std::vector<std::string> refspecs = {std::string(first_refspec)};
    for (std::string line; std::getline(std::cin, line);) {
      if (line.empty()) {
        return refspecs;
      }
      refspecs.emplace_back(split_word(line).second);
    }
    throw Error(ErrorCode::invalid_input, "the input ends inside a batch of pushes");
  }

  // Git sends no packet before the advertisement, so std::cin has buffered none.
  void serve_upload_pack() {
    reply("\n");
    File input = open_standard_input();
    UploadPackBridge(repository_, fetcher_, progress_, output_).serve(input);
  }

  ProgressLine progress_;
  LocalRepository& repository_;
  ObjectFetcher fetcher_{repository_, progress_};
  PushBridge push_bridge_;
  File output_file_ = open_standard_output();
  BufferedSink output_{output_file_};
};

}  // namespace

std::unique_ptr<LocalRepository> open_served_repository(const HelperTarget& target) {
  if (!target.url.starts_with("http://") && !target.url.starts_with("https://")) {
    // Git passes the URL as the name if there is no remote.
    const std::string remote_name = net::strip_credentials(target.remote_name);
    throw Error(
        ErrorCode::invalid_input,
        "remote {} needs an http or https URL, not {}. If it is no longer a Weir cluster, run "
        "'git config --unset remote.{}.vcs'",
        quote_text(remote_name), quote_text(net::strip_credentials(target.url)),
        escape_text(remote_name));
  }
  const char* git_dir = std::getenv("GIT_DIR");
  if (git_dir == nullptr || std::getenv("GIT_OBJECT_DIRECTORY") != nullptr) {
    return nullptr;
  }
  try {
    auto repository =
        std::make_unique<LocalRepository>(GitDirectory::open_without_work_tree(git_dir));
    const Config& config = repository->get_config();
    const std::string prefix = fmt::format("remote.{}.", target.remote_name);
    if (config.get_string(prefix + "vcs") == "weir" &&
        (config.get_bool(prefix + "promisor") == true ||
         PushResultWriter::find(repository->get_directory())) &&
        config.get_integer("protocol.version").value_or(2) == 2) {
      return repository;
    }
    return nullptr;
  } catch (const Error&) {
    return nullptr;
  }
}

void run_remote_helper(LocalRepository& repository, const HelperTarget& target) {
  RemoteHelper(repository, target).run();
}

}  // namespace weir::client
