#include "platform/path.h"

#include <algorithm>
#include <ostream>

namespace weir {
namespace {

// Removes the first character of the non-empty `text`, and returns its rank in the order of paths.
// A run of separators counts as one character, which precedes all others.
int take_character_rank(std::string_view& text) {
  const bool is_separator = text.front() == '/';
  const int rank = is_separator ? -1 : static_cast<unsigned char>(text.front());
  text.remove_prefix(is_separator ? std::min(text.find_first_not_of('/'), text.size()) : 1);
  return rank;
}

}  // namespace

Path Path::parent_path() const {
  const size_t root_size = get_root_size();
  size_t size = text_.size() - get_filename_text().size();
  while (size > root_size && text_[size - 1] == '/') {
    --size;
  }
  return text_.substr(0, size);
}

Path Path::stem() const {
  const std::string_view name = get_filename_text();
  return name.substr(0, name.size() - get_extension_text().size());
}

Path Path::lexically_normal() const {
  return operator std::filesystem::path().lexically_normal();
}

Path Path::lexically_relative(const Path& base) const {
  return operator std::filesystem::path().lexically_relative(base);
}

std::vector<Path> Path::list_names() const {
  const std::filesystem::path path = *this;
  std::vector<Path> names(path.begin(), path.end());
  if (path.has_root_name() && path.has_root_directory()) {
    names.erase(names.begin());
    names.front() = path.root_path();  // Such as "C:/".
  }
  return names;
}

Path Path::get_first_name() const {
  return text_.substr(0, is_absolute() ? get_root_size() : text_.find('/'));
}

Path& Path::replace_filename(const Path& name) {
  text_.resize(text_.size() - get_filename_text().size());
  return *this /= name;
}

Path& Path::replace_extension(const Path& extension) {
  text_.resize(text_.size() - get_extension_text().size());
  text_.append(extension.empty() || extension.text_.starts_with('.') ? "" : ".");
  return *this += extension.text_;
}

Path& Path::operator+=(std::string_view suffix) {
  text_.append(suffix);
  return *this;
}

Path& Path::operator/=(const Path& other) {
  if (other.is_absolute()) {
    return *this = other;
  }
  text_.append(has_filename() ? "/" : "");
  return *this += other.text_;
}

std::string_view Path::get_filename_text() const {
  return std::string_view(text_).substr(text_.rfind('/') + 1);
}

std::string_view Path::get_extension_text() const {
  const std::string_view name = get_filename_text();
  const size_t offset = name.rfind('.');
  return offset == std::string_view::npos || offset == 0 || name == ".." ? "" : name.substr(offset);
}

std::weak_ordering Path::compare(const Path& other) const {
  std::weak_ordering order = is_absolute() <=> other.is_absolute();
  std::string_view left = text_;
  std::string_view right = other.text_;
  while (std::is_eq(order) && !left.empty() && !right.empty()) {
    order = take_character_rank(left) <=> take_character_rank(right);
  }
  return std::is_eq(order) ? left.size() <=> right.size() : order;
}

std::ostream& operator<<(std::ostream& stream, const Path& path) {
  return stream << path.text_;
}

Path absolute(const Path& path) {
  return std::filesystem::absolute(path);
}

}  // namespace weir
