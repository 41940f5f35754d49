#include "server/native/request_objects.h"

#include "util/text.h"
#include "wire/protocol.h"

namespace weir::server {

Bytes read_key_parameter(const net::Request& request) {
  const std::string& hex = request.get_parameter("key");
  std::optional<Bytes> key = decode_hex(hex);
  if (!key || key->size() > wire::kMaxSliceKeyBytes) {
    throw Error(ErrorCode::invalid_input, "slice key {} is not hex of at most {} bytes",
                quote_text(hex), wire::kMaxSliceKeyBytes);
  }
  return std::move(*key);
}

storage::ObjectReader open_reader_with_objects(Repository& repository,
                                               std::span<const git::ObjectId> ids) {
  storage::ObjectReader reader = repository.open_reader(ids);
  for (const git::ObjectId& id : ids) {
    reader.get_ordinal(id);
  }
  return reader;
}

storage::ObjectReader open_checkout_reader(Repository& repository,
                                           const wire::CheckoutRequest& query) {
  repository.check_algorithm(query.target_tree.get_algorithm());
  const std::array trees = {query.target_tree, query.base_tree.value_or(query.target_tree)};
  return open_reader_with_objects(repository, trees);
}

git::SparseProfile make_profile(const wire::CheckoutRequest& query) {
  return query.cone_directories ? git::SparseProfile::from_directories(*query.cone_directories)
                                : git::SparseProfile();
}

}  // namespace weir::server
