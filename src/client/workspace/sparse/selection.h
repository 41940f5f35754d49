// What the user chose to check out, and how a workspace records it.

#pragma once

#include "client/store/config.h"
#include "git/sparse_profile.h"

namespace weir::client {

// The content of a profile or a sparse file: named profiles and directories, whose union is checked
// out. The default value selects the whole tree.
struct Selection {
  std::vector<std::string> profile_names;
  git::SparseProfile directories;

  // Selects only the files of the root directory.
  static Selection create_empty() { return {{}, git::SparseProfile::from_directories({})}; }

  // Parses one directory or "%include NAME" a line, in UTF-8 or in UTF-16 with a byte order mark.
  // Throws invalid_input with `file_name` and the line number.
  static Selection parse(ByteView content, std::string_view file_name);

  void add(const Selection& other);

  bool operator==(const Selection&) const = default;
};

// The sparse state of a working tree. It lives in Git's info/sparse-checkout: `cone` as patterns
// and `selection` as comments. So they change together, and `git sparse-checkout` replaces both.
struct SparseState {
  Selection selection;
  git::SparseProfile cone;  // `selection` with its profiles resolved at some commit.

  std::string to_sparse_checkout() const;
  // Returns nullopt unless the patterns are in cone form.
  static std::optional<SparseState> parse_sparse_checkout(std::string_view text);

  bool operator==(const SparseState&) const = default;
};

// Returns nullopt if the working tree has sparse patterns that are not in cone form.
std::optional<SparseState> read_sparse_state(const GitDirectory& directory);

// Writes the patterns and Git's sparse settings durably.
void write_sparse_state(const GitDirectory& directory, const SparseState& state);

// False if the user turned index.sparse off, for a tool that cannot read a sparse index.
bool allows_sparse_index(const Config& config);

}  // namespace weir::client
