#pragma once

#include <map>
#include <sstream>

#include "git/object.h"
#include "platform/child_process.h"
#include "util/error.h"

namespace weir {

// Runs the installed Git in one directory, with no user configuration, as an oracle for tests.
class StockGit {
 public:
  explicit StockGit(Path directory) : directory_(std::move(directory)) {}

  ProcessResult try_run(std::vector<std::string> arguments, ByteView input = {}) const {
    arguments.insert(arguments.begin(), {"git", "-c", "user.name=Test", "-c", "user.email=t@test",
                                         "-c", "gc.auto=0", "-c", "maintenance.auto=false"});
    return run_process(
        {.arguments = std::move(arguments),
         .added_environment = {"GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=/dev/null"},
         .directory = directory_},
        input);
  }

  // Returns the standard output. Throws unless Git succeeds.
  Bytes run(const std::vector<std::string>& arguments, ByteView input = {}) const {
    ProcessResult result = try_run(arguments, input);
    if (result.exit.code != 0) {
      throw Error(ErrorCode::internal, "git {} exited with {}", arguments[0], result.exit.code);
    }
    return std::move(result.output);
  }

  // For a command that prints one object id.
  git::ObjectId run_for_id(const std::vector<std::string>& arguments, ByteView input = {}) const {
    const Bytes output = run(arguments, input);
    return git::ObjectId::try_parse_hex(output.substr(0, output.find('\n'))).value();
  }

  void init(git::HashAlgorithm algorithm) const {
    run({"init", "-q", "-b", "main", fmt::format("--object-format={}", to_string(algorithm))});
  }

  // Imports `commit_count` commits to main, each with a small edit that Git stores as a delta.
  void import_history(int commit_count) const {
    Bytes stream;
    Bytes content(2000, 'x');
    for (int index = 0; index < commit_count; ++index) {
      content.insert(index * 7919 % content.size(), fmt::format("line {}\n", index));
      stream += fmt::format(
          "commit refs/heads/main\ncommitter Test <t@test> {} +0000\ndata 0\n"
          "M 100644 inline directory{}/file{}\ndata {}\n{}\n",
          1700000000 + index, index % 3, index % 5, content.size(), content);
    }
    run({"fast-import", "--quiet"}, stream);
  }

  // Every object of the repository.
  std::map<git::ObjectId, git::Object> read_all_objects() const {
    std::map<git::ObjectId, git::Object> objects;
    std::istringstream output(run({"cat-file", "--batch", "--batch-all-objects"}));
    std::string hex;
    std::string type;
    size_t size = 0;
    while (output >> hex >> type >> size) {
      Bytes data(size, '\0');
      output.ignore(1).read(data.data(), size);
      objects[git::ObjectId::try_parse_hex(hex).value()] = {git::parse_object_type(type).value(),
                                                            data};
    }
    return objects;
  }

 private:
  Path directory_;
};

}  // namespace weir
