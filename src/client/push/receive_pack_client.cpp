#include "client/push/receive_pack_client.h"

#include <algorithm>

#include "client/push/push_request.h"
#include "client/push/released_locks.h"
#include "client/push/unanswered_pushes.h"
#include "platform/random.h"
#include "wire/protocol.h"
#include "wire/submit.h"

namespace weir::client {

void send_ref_updates(LocalRepository& repository, ObjectFetcher& fetcher,
                      std::span<RefPush* const> updates, std::span<const OutgoingObject> objects,
                      const PushOptions& options) {
  // Any other push is a compare-and-swap of refs, and changes nothing else.
  const bool is_recorded =
      may_release_locks(options) || (updates.front()->name.starts_with(wire::kSubmitRefPrefix) &&
                                     updates.front()->name != wire::kUploadRef);
  PushOptions sent_options = options;
  const std::vector<uint64_t> cancelled_nonces =
      is_recorded ? list_unanswered_pushes(repository) : std::vector<uint64_t>();
  for (const uint64_t nonce : cancelled_nonces) {
    sent_options.server_options.push_back(fmt::format("{}{}", wire::kCancelOptionPrefix, nonce));
  }
  // The request is kept in a file, so that it can be repeated whatever its size.
  File file = File::create_anonymous(repository.get_directory().git_dir);
  BufferedSink output(file);
  output.write(encode_push_commands(updates, sent_options));
  if (std::ranges::any_of(updates,
                          [](const RefPush* update) { return !update->new_id.is_zero(); })) {
    write_outgoing_pack(repository.get_objects(), objects, output);
  }
  output.flush();

  const MappedFile body(file);
  const uint64_t nonce = generate_nonce();
  const std::optional<File> record =
      is_recorded ? std::optional(record_unanswered_push(repository, nonce)) : std::nullopt;
  const std::optional<std::string> refusal =
      send_push_request(fetcher.get_remote(), {.body = body.get_data()}, nonce, updates, options);
  if (record) {
    erase_unanswered_pushes(repository, {&nonce, 1});
  }
  if (refusal) {
    throw Error(ErrorCode::conflict, "the server did not accept the objects: {}", *refusal);
  }
  erase_unanswered_pushes(repository, cancelled_nonces);
  fetcher.get_progress().add_received(TransferPhase::upload, objects.size(),
                                      body.get_data().size());
}

void send_objects(LocalRepository& repository, ObjectFetcher& fetcher, const RefPush& update,
                  std::span<const OutgoingObject> objects, const PushOptions& options) {
  RefPush upload{.name = std::string(wire::kUploadRef),
                 .old_id = git::ObjectId(repository.get_algorithm()),
                 .new_id = objects.front().id,
                 .refs_version = update.refs_version};
  send_ref_updates(repository, fetcher, {{&upload}}, objects,
                   {.shows_messages = options.shows_messages});
}

}  // namespace weir::client
