#include "git/object_check.h"

#include <algorithm>

#include "git/commit.h"
#include "git/tree.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::git {
namespace {

std::string to_lower_ascii(std::string_view text) {
  std::string result(text);
  for (char& character : result) {
    if (character >= 'A' && character <= 'Z') {
      character += 'a' - 'A';
    }
  }
  return result;
}

// Whether `text` starts with a code point that HFS+ ignores in names. All take three bytes.
bool starts_with_ignorable_code_point(std::string_view text) {
  const std::string_view sequence = text.substr(0, 3);
  const auto is_between = [&](std::string_view first, std::string_view last) {
    return sequence.size() == 3 && sequence >= first && sequence <= last;
  };
  return is_between("\xe2\x80\x8c", "\xe2\x80\x8f") ||  // U+200C to U+200F
         is_between("\xe2\x80\xaa", "\xe2\x80\xae") ||  // U+202A to U+202E
         is_between("\xe2\x81\xaa", "\xe2\x81\xaf") ||  // U+206A to U+206F
         sequence == "\xef\xbb\xbf";                    // U+FEFF
}

std::string normalize_for_hfs(std::string_view name) {
  std::string result;
  while (!name.empty()) {
    if (starts_with_ignorable_code_point(name)) {
      name.remove_prefix(3);
    } else {
      result.push_back(name.front());
      name.remove_prefix(1);
    }
  }
  return to_lower_ascii(result);
}

// NTFS ignores an alternate data stream's name, and trailing spaces and periods.
std::string normalize_for_ntfs(std::string_view name) {
  name = name.substr(0, name.find(':'));
  return to_lower_ascii(name.substr(0, name.find_last_not_of(". ") + 1));
}

// NTFS shortens ".gitmodules" to "gitmod~1" to "gitmod~4", and then to a hash prefix and a number.
bool is_gitmodules_short_name(std::string_view name) {
  constexpr size_t kShortNameSize = 8;
  const size_t tilde = name.find('~');
  if (name.size() != kShortNameSize || tilde == std::string_view::npos) {
    return false;
  }
  const std::string_view stem = name.substr(0, tilde);
  const std::string_view number = name.substr(tilde + 1);
  if (!parse_unsigned(number) || number.starts_with('0')) {
    return false;
  }
  return (stem == "gitmod" && number <= "4") || std::string_view("gi7eba").starts_with(stem);
}

bool is_reserved_name(std::string_view name, bool is_symlink) {
  const auto is_reserved = [&](std::string_view normalized) {
    return normalized == ".git" || (is_symlink && normalized == ".gitmodules");
  };
  if (is_reserved(normalize_for_hfs(name))) {
    return true;
  }
  // Windows takes a backslash as a separator.
  for (size_t start = 0; start < name.size();) {
    const size_t end = std::min(name.find('\\', start), name.size());
    const std::string component = normalize_for_ntfs(name.substr(start, end - start));
    if (is_reserved(component) || component == "git~1" ||
        (is_symlink && is_gitmodules_short_name(component))) {
      return true;
    }
    start = end + 1;
  }
  return false;
}

// True for nearly all names, which then need no normalization.
bool is_plain_name(std::string_view name) {
  if (name.front() == '.' || static_cast<uint8_t>(name.front()) >= 0x80) {
    return false;
  }
  return std::ranges::none_of(name, [](char character) {
    return character == '/' || character == '\\' || character == '~';
  });
}

// Finds a file and a tree with one name. They need not be adjacent: "a" < "a.c" < "a/".
class NameClashDetector {
 public:
  bool add_and_find_clash(const TreeEntry& entry) {
    while (!file_names_.empty() && !entry.name.starts_with(file_names_.back())) {
      file_names_.pop_back();
    }
    if (!entry.is_tree()) {
      file_names_.push_back(entry.name);
      return false;
    }
    return !file_names_.empty() && file_names_.back() == entry.name;
  }

 private:
  absl::InlinedVector<std::string_view, 8> file_names_;  // Each is a prefix of the next.
};

using Defect = std::optional<std::string>;

Defect find_tree_defect(HashAlgorithm algorithm, ByteView content) {
  TreeEntry previous{.mode = kModeFile, .name = ""};
  NameClashDetector detector;
  Defect defect;
  while (!content.empty()) {
    const TreeEntry entry = take_tree_entry(algorithm, content);
    const auto describe = [&](std::string_view cause) {
      return fmt::format("entry {} {}", quote_text(entry.name), cause);
    };
    if (entry.name.size() > kMaxTreeEntryNameBytes) {
      throw Error(ErrorCode::invalid_input, "{} {} bytes", describe("is longer than"),
                  kMaxTreeEntryNameBytes);
    }
    if (defect) {
      continue;  // The rest must still be parsed.
    }
    const auto order = compare_tree_entries(previous, entry);
    if (!is_safe_entry_name(entry.name, entry.mode)) {
      defect = describe("has a name that is unsafe to check out");
    } else if (order > 0) {
      defect = describe("is not in sorted order");
    } else if (order == 0 || detector.add_and_find_clash(entry)) {
      defect = describe("is a duplicate");
    }
    previous.mode = entry.mode;
    previous.name = entry.name;
  }
  return defect;
}

Defect find_header_defect(ByteView content) {
  const size_t headers_end = content.find("\n\n");
  if (content.substr(0, headers_end).find('\0') != ByteView::npos) {
    return "a header contains a NUL byte";
  }
  if (headers_end == ByteView::npos && !content.ends_with('\n')) {
    return "the last header has no line feed";
  }
  return std::nullopt;
}

Defect find_commit_defect(HashAlgorithm algorithm, ByteView content) {
  const Commit commit = parse_commit(algorithm, content);
  const size_t hex_size = 2 * get_hash_size(algorithm);
  const size_t links_size =
      std::string_view("tree \n").size() + hex_size +
      (commit.parents.size() * (std::string_view("parent \n").size() + hex_size));
  if (content.size() == links_size) {
    throw Error(ErrorCode::invalid_input, "Git cannot parse a commit that ends after its links");
  }
  if (Defect defect = find_header_defect(content)) {
    return defect;
  }
  for (const auto& [header_name, identity] :
       {std::pair("author", commit.author), std::pair("committer", commit.committer)}) {
    const size_t email_end = identity.find('>', identity.find('<'));
    if (identity.find_first_of("0123456789", email_end) == std::string_view::npos) {
      return fmt::format("the {} is {}: expected 'NAME <EMAIL> SECONDS ZONE'", header_name,
                         quote_text(identity));
    }
  }
  return std::nullopt;
}

Defect find_content_defect(HashAlgorithm algorithm, ObjectType type, ByteView content) {
  if (type == ObjectType::tree) {
    return find_tree_defect(algorithm, content);
  }
  if (type == ObjectType::commit) {
    return find_commit_defect(algorithm, content);
  }
  if (type == ObjectType::tag) {
    parse_tag(algorithm, content);
    constexpr size_t kMinTagBytesWithoutId = 24;
    if (const size_t min_size = kMinTagBytesWithoutId + (2 * get_hash_size(algorithm));
        content.size() < min_size) {
      throw Error(ErrorCode::invalid_input, "it has {} bytes; Git cannot parse a tag below {}",
                  content.size(), min_size);
    }
    return find_header_defect(content);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_defect(const ObjectId& id, ObjectType type, ByteView content) {
  const auto describe = [&](std::string_view cause) {
    return fmt::format("invalid {} {}: {}", to_string(type), id, cause);
  };
  try {
    const Defect defect = find_content_defect(id.get_algorithm(), type, content);
    return defect ? Defect(describe(*defect)) : std::nullopt;
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}", describe(error.what()));
  }
}

void check_object(const ObjectId& id, ObjectType type, ByteView content) {
  if (const Defect defect = find_defect(id, type, content)) {
    throw Error(ErrorCode::invalid_input, "{}", *defect);
  }
}

bool is_safe_entry_name(std::string_view name, uint32_t mode) {
  if (name.empty()) {
    return false;
  }
  if (is_plain_name(name)) {
    return true;
  }
  return name != "." && name != ".." && name.find('/') == std::string_view::npos &&
         !is_reserved_name(name, mode == kModeSymlink);
}

}  // namespace weir::git
