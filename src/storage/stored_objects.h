#pragma once

#include "git/object.h"
#include "storage/object_reader.h"

namespace weir::storage {

// The objects of a reader, for the walks in src/git. Those walks follow references of present
// objects, so an absent object throws expired or not_found.
class StoredObjects final : public git::ObjectSource {
 public:
  explicit StoredObjects(ObjectReader reader) : reader_(std::move(reader)) {}

  git::HashAlgorithm get_algorithm() const override { return reader_.get_algorithm(); }
  std::optional<git::ObjectType> find_type(const git::ObjectId& id) const override {
    return reader_.get_type(reader_.get_ordinal(id));
  }
  std::optional<git::Object> try_read(const git::ObjectId& id) const override {
    const Ordinal ordinal = reader_.get_ordinal(id);
    return git::Object{reader_.get_type(ordinal), Bytes(*reader_.read_content(ordinal))};
  }

  const ObjectReader& get_reader() const { return reader_; }

 private:
  ObjectReader reader_;
};

}  // namespace weir::storage
