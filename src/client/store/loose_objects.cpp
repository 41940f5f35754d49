#include "client/store/loose_objects.h"

#include <algorithm>

#include "client/store/staged_file.h"
#include "git/compression.h"
#include "platform/file_system.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {

LooseObject::LooseObject(const File& file) : file_(file) {
  std::array<char, 32> buffer{};
  ByteView stream = file_.get_data();
  const ByteView prefix(buffer.data(), git::Inflater().inflate(stream, buffer));
  const ByteView header = prefix.substr(0, prefix.find('\0'));
  const size_t space = header.find(' ');
  const auto type = git::parse_object_type(header.substr(0, space));
  const auto size = parse_unsigned(header.substr(space + 1));
  if (!type || !size || header.size() == prefix.size()) {
    throw Error(ErrorCode::invalid_input, "{} has no object header",
                quote_text(file.get_path().string()));
  }
  header_ = {*type, *size};
  header_size_ = header.size() + 1;
}

git::Object LooseObject::read_object() const {
  Bytes data = git::inflate_bytes(file_.get_data(), header_size_ + header_.size);
  data.erase(0, header_size_);
  return {header_.type, std::move(data)};
}

void LooseObject::read_to_sink(Sink& output) const {
  size_t unskipped_size = header_size_;
  CallbackSink content_sink([&](ByteView data) {
    const size_t skipped_size = std::min(unskipped_size, data.size());
    unskipped_size -= skipped_size;
    output.write(data.substr(skipped_size));
  });
  git::inflate_to_sink(file_.get_data(), header_size_ + header_.size, content_sink);
}

std::optional<LooseObject> LooseObjects::open(const git::ObjectId& id) const {
  const auto file = File::open_if_exists(directory_ / id.to_hex().insert(2, "/"), OpenMode::read);
  return file ? std::optional(LooseObject(*file)) : std::nullopt;
}

const std::vector<git::ObjectId>& LooseObjects::list(uint8_t first_byte) const {
  Listing& listing = listings_[first_byte];
  std::call_once(listing.once, [&] {
    const std::string prefix = fmt::format("{:02x}", first_byte);
    for (const Path& path : list_directory(directory_ / prefix)) {
      const auto id = git::ObjectId::try_parse_hex(prefix + path.filename().string());
      if (id && id->get_algorithm() == algorithm_) {
        listing.ids.push_back(*id);
      }
    }
    std::ranges::sort(listing.ids);
  });
  return listing.ids;
}

}  // namespace weir::client
