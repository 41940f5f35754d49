// The conversions between a blob and a working-tree file that attributes select: line endings,
// `ident` and `working-tree-encoding`. They produce the bytes that Git produces.

#pragma once

#include "git/object_id.h"

namespace weir::git {

enum class TextDetection {
  never,      // -text: line endings are left alone.
  automatic,  // text=auto: line endings are converted unless the content looks binary.
  always,     // text
};

struct Conversion {
  TextDetection text = TextDetection::never;
  bool writes_crlf = false;  // Implies `text` != never.
  bool expands_ident = false;
  std::string encoding;       // Empty for UTF-8, which needs no conversion.
  std::string filter_driver;  // The value of the `filter` attribute. No function here runs it.
  bool is_lockable = false;   // The file is read-only unless the user holds its lock.

  bool may_change_blob() const { return writes_crlf || expands_ident || !encoding.empty(); }
  bool writes_same_bytes(const Conversion& other) const {
    return writes_crlf == other.writes_crlf && (!writes_crlf || text == other.text) &&
           expands_ident == other.expands_ident && encoding == other.encoding &&
           filter_driver == other.filter_driver;
  }
  bool operator==(const Conversion&) const = default;
};

// Whether the C library can convert between UTF-8 and `encoding`.
bool is_encoding_supported(const std::string& encoding);

// Returns nullopt if the encodings are unknown or `content` is invalid. Git then keeps the bytes.
std::optional<Bytes> transcode(ByteView content, const std::string& from, const std::string& to);

// Returns the text of a file that a user has saved: `content` in UTF-8 if it is UTF-16 with a byte
// order mark, as Windows PowerShell writes by default, and otherwise unchanged.
Bytes decode_user_text(ByteView content);

// Returns the file's bytes for blob `id`, or nullopt if they equal `blob`.
std::optional<Bytes> convert_to_file(const Conversion& conversion, const ObjectId& id,
                                     ByteView blob);

// Returns the blob's bytes for a working-tree file, or nullopt if they equal `file`.
std::optional<Bytes> convert_to_blob(const Conversion& conversion, ByteView file);

}  // namespace weir::git
