#pragma once

#include <string_view>

namespace weir::git {

inline constexpr size_t kMaxRefNameBytes = 1024;

// Whether `name` starts with "refs/", passes `git check-ref-format` and has at most
// kMaxRefNameBytes.
bool is_valid_ref_name(std::string_view name);

// Throws invalid_input, naming `name` and the violated rule, unless is_valid_ref_name(name).
void check_ref_name(std::string_view name);

// For a ref that other clients will fetch. It also refuses valid names that they cannot store, or
// that occupy a whole namespace.
void check_published_ref_name(std::string_view name);

// Throws invalid_input if `glob`, a pattern of match_glob() over full names, can match neither a
// valid ref name nor a parent of one. Also refuses an unescaped '{', which is no wildcard.
void check_ref_glob(std::string_view glob);

}  // namespace weir::git
