#pragma once

#include <compare>
#include <filesystem>
#include <iosfwd>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace weir {

// A path as UTF-8 text with '/' between its names, on every system. Linux passes the bytes on
// unchanged, whether or not they are valid UTF-8. std::filesystem::path holds UTF-16 on Windows and
// joins names with '\', so its text is unfit for Git's arguments and for Weir's files.
//
// The methods have the names and results of those of std::filesystem::path, and use no file system.
class Path {
 public:
  // NOLINTBEGIN(google-explicit-constructor)
  Path() = default;
  Path(std::string text) : text_(std::move(text)) {}
  Path(std::string_view text) : text_(text) {}
  Path(const char* text) : text_(text) {}

  // These two convert from and to the system's encoding and separator.
  Path(const std::filesystem::path& system_path);
  operator std::filesystem::path() const;

  operator std::string() const { return text_; }
  // NOLINTEND(google-explicit-constructor)

  const std::string& string() const& { return text_; }
  std::string string() && { return std::move(text_); }
  const char* c_str() const { return text_.c_str(); }
  bool empty() const { return text_.empty(); }
  void clear() { text_.clear(); }

  bool is_absolute() const { return get_root_size() != 0; }
  bool is_relative() const { return !is_absolute(); }
  bool has_relative_path() const { return get_root_size() < text_.size(); }
  bool has_parent_path() const { return text_.find('/') != std::string::npos; }
  bool has_filename() const { return !get_filename_text().empty(); }

  Path relative_path() const { return text_.substr(get_root_size()); }
  Path parent_path() const;
  Path filename() const { return get_filename_text(); }
  Path stem() const;
  Path extension() const { return get_extension_text(); }
  Path lexically_normal() const;
  Path lexically_relative(const Path& base) const;

  // What iterating over a std::filesystem::path gives: any root, each name, and "" for a final '/'.
  std::vector<Path> list_names() const;
  // The first of those, or an empty path.
  Path get_first_name() const;

  Path& replace_filename(const Path& name);
  Path& replace_extension(const Path& extension = {});
  Path& operator+=(std::string_view suffix);
  Path& operator/=(const Path& other);

  friend Path operator/(Path left, const Path& right) { return std::move(left /= right); }
  // Paths are compared name by name, so "a//b" equals "a/b", and "a/b" precedes "a.b".
  friend bool operator==(const Path& left, const Path& right) { return left.compare(right) == 0; }
  friend std::weak_ordering operator<=>(const Path& left, const Path& right) {
    return left.compare(right);
  }
  friend std::ostream& operator<<(std::ostream& stream, const Path& path);

 private:
  // The length of the root with its separators, such as "/" or "C:/". Zero for a relative path.
  size_t get_root_size() const;
  std::string_view get_filename_text() const;
  std::string_view get_extension_text() const;
  std::weak_ordering compare(const Path& other) const;

  std::string text_;
};

// The operations of the standard library that mean the same on every system. Those that remove,
// rename, or concern links or permissions do not: see file_system.h.
using std::filesystem::create_directories;
using std::filesystem::create_directory;
using std::filesystem::equivalent;
using std::filesystem::exists;
using std::filesystem::file_size;
using std::filesystem::is_directory;
using std::filesystem::is_regular_file;
using std::filesystem::last_write_time;
using std::filesystem::space;

// These have the results and the exceptions of the functions of std::filesystem.
Path get_current_directory();
Path absolute(const Path& path);
Path canonical(const Path& path);
Path canonical(const Path& path, std::error_code& error);
Path weakly_canonical(const Path& path);
Path weakly_canonical(const Path& path, std::error_code& error);

}  // namespace weir
