#include "suite/client_fixture.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "platform/directory.h"
#include "platform/environment.h"
#include "platform/process.h"
#include "platform/random.h"

namespace weir {
namespace {

void collect_files(const Directory& directory, Files& files) {
  for (const std::string& name : directory.list_names()) {
    const std::string path = directory.get_prefix() + name;
    if (const std::optional<Directory> child = directory.open_below(name + '/')) {
      if (path != ".git") {
        collect_files(*child, files);
      }
    } else {
      File file = directory.open_file(name.c_str(), OpenMode::read).value();
      files[path] = read_all(file, UINT64_MAX, path);
    }
  }
}

// For `git fast-import`.
std::string format_entries(const Files& files, std::string_view mode) {
  std::string text;
  for (const auto& [path, content] : files) {
    text += fmt::format("M {} inline {}\ndata {}\n{}\n", mode, path, content.size(), content);
  }
  return text;
}

std::vector<std::string> list_differences(const Files& actual, const Files& expected) {
  Files differences;
  std::ranges::set_symmetric_difference(actual, expected,
                                        std::inserter(differences, differences.end()));
  const auto paths = std::views::keys(differences);
  return {paths.begin(), paths.end()};
}

}  // namespace

FileDescriptor hold_file(const Path& path, DWORD access, DWORD sharing) {
  FileDescriptor file = adopt_handle(::CreateFileW(to_extended_path(path).c_str(), access, sharing,
                                                   nullptr, OPEN_EXISTING, 0, nullptr));
  check_call(file.is_open(), "open", path);
  return file;
}

Files read_files(const Path& root) {
  Files files;
  collect_files(Directory::open_root(root), files);
  return files;
}

Files make_files(size_t count, std::string_view version) {
  Files files;
  for (size_t index = 0; index < count; ++index) {
    files[fmt::format("d{:02}/f{:04}.txt", index / 50, index)] =
        fmt::format("file {}\nversion {}\n", index, version);
  }
  return files;
}

void ClientTest::SetUp() {
  const std::string cluster_url = find_environment_variable("WEIR_URL").value_or("");
  token_ = find_environment_variable("WEIR_TOKEN").value_or("");
  ASSERT_FALSE(cluster_url.empty() || token_.empty()) << "set WEIR_URL and WEIR_TOKEN";
  const Path program_directory = get_weir_program_path().parent_path();
  environment_ = {"XDG_CACHE_HOME=" + (root_ / "cache").string(),
                  "XDG_STATE_HOME=" + (root_ / "state").string(),
                  fmt::format("PATH={};{}", program_directory.string(),
                              find_environment_variable("PATH").value_or("")),
                  "GIT_TERMINAL_PROMPT=0"};
  set_config("user.name", "Test");
  set_config("user.email", "test@example.com");
  set_config("core.autocrlf", "false");
  set_config("core.symlinks", "false");
  const std::string name = generate_unique_name("windows-test-");
  run({"weir", "admin", "repo", "create", name, "--default-branch", "main"}, root_);
  repository_name_ = name;
  url_ = fmt::format("{}/{}.git", cluster_url, name);
  run({"git", "init", "--quiet", "--bare", "author.git"}, root_);
}

void ClientTest::TearDown() {
  if (!repository_name_.empty()) {
    environment_.push_back("WEIR_TOKEN=" + token_);
    run({"weir", "admin", "repo", "delete", repository_name_, "--yes"}, root_);
  }
}

ProcessOptions ClientTest::make_options(std::vector<std::string> words,
                                        const Path& directory) const {
  if (words.front() == "weir") {
    words.front() = get_weir_program_path();
  }
  return {.arguments = std::move(words),
          .added_environment = environment_,
          .directory = directory.empty() ? workspace_ : directory};
}

CommandResult ClientTest::try_run(std::vector<std::string> words, const Path& directory,
                                  ByteView input) const {
  const File errors = File::create_in_memory("the messages");
  ProcessOptions options = make_options(std::move(words), directory);
  options.error_descriptor = errors.get_descriptor();
  ProcessResult result = run_process(std::move(options), input);
  return {result.exit.code, std::move(result.output), Bytes(MappedFile(errors).get_data())};
}

Bytes ClientTest::run(std::vector<std::string> words, const Path& directory, ByteView input) const {
  CommandResult result = try_run(words, directory, input);
  if (result.code != 0) {
    throw Error(ErrorCode::internal, "'{}' exited with {}: {}", fmt::join(words, " "), result.code,
                result.errors);
  }
  EXPECT_THAT(result.errors, testing::Not(testing::HasSubstr("weir: warning:")));
  return std::move(result.output);
}

void ClientTest::publish(const Files& files, const Files& links) {
  const std::string stream = fmt::format(
      "commit refs/heads/main\ncommitter Test <test@example.com> now\ndata 0\n{}deleteall\n{}{}",
      std::exchange(has_commit_, true) ? "from refs/heads/main^0\n" : "",
      format_entries(files, "100644"), format_entries(links, "120000"));
  const Path author = root_ / "author.git";
  run({"git", "-c", "core.protectNTFS=false", "-c", "core.ignoreCase=false", "-c",
       "fastimport.unpackLimit=1", "fast-import", "--quiet", "--date-format=now"},
      author, stream);
  push_refs({"main"});
}

void ClientTest::push_refs(std::vector<std::string> refspecs) const {
  refspecs.insert(
      refspecs.begin(),
      {"git", "-c", "http.extraHeader=Authorization: Bearer " + token_, "push", "--quiet", url_});
  run(std::move(refspecs), root_ / "author.git");
}

void ClientTest::clone(std::vector<std::string> options) const {
  options.insert(options.begin(), {"weir", "clone", url_, workspace_});
  run(std::move(options), root_);
}

void ClientTest::allow_any_path() const {
  run({"weir", "admin", "rule", "remove", repository_name_, "portable-paths"}, root_);
}

void ClientTest::set_config(const std::string& key, const std::string& value) {
  environment_.push_back(fmt::format("GIT_CONFIG_KEY_{}={}", config_count_, key));
  environment_.push_back(fmt::format("GIT_CONFIG_VALUE_{}={}", config_count_, value));
  environment_.push_back(fmt::format("GIT_CONFIG_COUNT={}", ++config_count_));
}

// Unlike `git status`, `git diff-files` lists a file whose stat data alone differs.
void ClientTest::expect_clean_workspace(const Files& files) const {
  EXPECT_THAT(list_differences(read_files(workspace_), files), testing::IsEmpty());
  EXPECT_EQ(run({"git", "diff-files", "--name-only"}), "");
  EXPECT_EQ(run({"git", "status", "--porcelain"}), "");
}

}  // namespace weir
