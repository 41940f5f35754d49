// Path patterns with the syntax of .gitignore, as used by sparse filters and .gitattributes.
// Paths are relative to the directory of the pattern file, with no leading or trailing '/'.

#pragma once

#include <optional>
#include <string>
#include <vector>

namespace weir::git {

// Matches all of `text` against a glob with `*`, `?`, `[...]`, `\` and `**`. Only `**` as a whole
// path component matches '/'. The time is at most proportional to the product of the two lengths.
bool match_glob(std::string_view glob, std::string_view text);

// The part of `glob` before its first special character. Every match starts with it.
std::string_view get_literal_prefix(std::string_view glob);

// One line of a pattern file.
class PathPattern {
 public:
  explicit PathPattern(std::string_view line);

  // Ignores negation, and does not consider the ancestors of `path`.
  bool matches(std::string_view path, bool is_directory) const;
  // The line starts with '!'.
  bool is_negated() const { return is_negated_; }

 private:
  std::string glob_;
  size_t literal_prefix_size_ = 0;  // The bytes of `glob_` before its first special character.
  bool is_negated_ = false;
  bool is_directory_only_ = false;
  bool is_basename_only_ = false;
};

// A pattern file. Thread-safe.
class PatternList {
 public:
  // Skips comments, blank lines, a byte order mark, carriage returns and unescaped trailing spaces.
  static PatternList parse(std::string_view text);

  // The last matching pattern decides: true if it is plain, false if it is negated. Returns nullopt
  // if none matches; a sparse filter then uses the result of the parent directory. It throws if
  // this thread's CancellationCheck does.
  std::optional<bool> match(std::string_view path, bool is_directory) const;

  // Whether `sparse:oid` keeps the blob at `path`: the result of match() for the path itself or
  // else for its nearest ancestor that has one, and false if there is none.
  bool selects_file(std::string_view path) const;

 private:
  std::vector<PathPattern> patterns_;
};

}  // namespace weir::git
