#include "server/repository/push_cancellation.h"

#include "replication/model/resent_pushes.h"
#include "wire/submit.h"

namespace weir::server {

void cancel_pushes(Repository& repository, const std::string& author,
                   std::span<const uint64_t> nonces) {
  if (nonces.size() > wire::kMaxCancelledPushCount) {
    throw Error(ErrorCode::limit_exceeded, "the request cancels {} pushes, and the limit is {}",
                nonces.size(), wire::kMaxCancelledPushCount);
  }
  auto& replica = repository.get_replica();
  for (const uint64_t nonce : nonces) {
    if (!is_push_finalized(*replica.get_state(), repository.get_id(), {nonce})) {
      replica.submit(replication::FinalizePush{repository.get_id(), {nonce}, author});
    }
  }
}

}  // namespace weir::server
