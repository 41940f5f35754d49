#include "git/object_overlay.h"

#include "git/pack_stream.h"

namespace weir::git {
namespace {

// Trees are mostly hashes, which do not compress, and compaction turns them into deltas.
constexpr int kCompressionLevel = 1;

}  // namespace

std::optional<ObjectType> ObjectOverlay::find_type(const ObjectId& id) const {
  const auto object = objects_.find(id);
  return object == objects_.end() ? base_.find_type(id) : object->second.type;
}

std::optional<Object> ObjectOverlay::try_read(const ObjectId& id) const {
  const auto object = objects_.find(id);
  return object == objects_.end() ? base_.try_read(id) : object->second;
}

ObjectId ObjectOverlay::add_object(ObjectType type, Bytes content) {
  const ObjectId id = hash_object(get_algorithm(), type, content);
  size_bytes_ += content.size();
  objects_.try_emplace(id, Object{type, std::move(content)});
  return id;
}

void ObjectOverlay::merge(ObjectOverlay& other) {
  size_bytes_ += std::exchange(other.size_bytes_, 0);
  objects_.merge(other.objects_);
}

Bytes ObjectOverlay::encode_pack() const {
  Bytes pack = encode_pack_header(objects_.size());
  for (const auto& [id, object] : objects_) {
    append_object_entry(pack, object.type, object.data, kCompressionLevel);
  }
  return pack.append(hash_bytes(get_algorithm(), pack).get_bytes());
}

}  // namespace weir::git
