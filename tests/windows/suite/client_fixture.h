// Runs weir.exe and Git against the cluster at WEIR_URL, with the administrator's WEIR_TOKEN.

#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "platform/child_process.h"
#include "platform/windows/system_call.h"

namespace weir {

using Files = std::map<std::string, Bytes>;  // Content by path.

struct CommandResult {
  int code = 0;
  Bytes output;
  Bytes errors;
};

// Opens the file as an editor would.
FileDescriptor hold_file(const Path& path, DWORD access, DWORD sharing);
// Everything below `root` but the directory .git at its top.
Files read_files(const Path& root);
// `count` files in directories of 50, whose content depends on `version`.
Files make_files(size_t count, std::string_view version);

// Each test has a new repository, which it deletes at its end.
class ClientTest : public testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;

  // The first word is "weir" or "git". It runs in `directory`, by default the workspace.
  ProcessOptions make_options(std::vector<std::string> words, const Path& directory = {}) const;
  CommandResult try_run(std::vector<std::string> words, const Path& directory = {},
                        ByteView input = {}) const;
  // Returns the output. A failure throws.
  Bytes run(std::vector<std::string> words, const Path& directory = {}, ByteView input = {}) const;

  // Pushes a commit with exactly `files` to main. It touches no file of such a name.
  void publish(const Files& files, const Files& links = {});
  // From the repository that publish() commits in.
  void push_refs(std::vector<std::string> refspecs) const;
  void clone(std::vector<std::string> options = {}) const;
  void allow_any_path() const;
  // For all later commands.
  void set_config(const std::string& key, const std::string& value);

  // Also checks that Git trusts the stat data of each entry in the index.
  void expect_clean_workspace(const Files& files) const;

  TemporaryDirectory directory_;
  const Path root_ = canonical(directory_.get_path());
  Path workspace_ = root_ / "work space";
  std::string repository_name_;
  std::string url_;
  std::string token_;
  std::vector<std::string> environment_;

 private:
  size_t config_count_ = 0;
  bool has_commit_ = false;
};

}  // namespace weir
