// A push to refs/submit/BRANCH.

#pragma once

#include "server/push/push_reporter.h"
#include "server/push/push_service.h"
#include "server/submit/submit_service.h"

namespace weir::server {

bool is_submit(const PushRequest& request);

// Commits the objects as an upload, so that a slow client holds up no one and a second attempt need
// not send them, and then lands the commits. It has the contract of PushService::execute_push(),
// and gives `reporter` the new ids.
std::vector<replication::RefRejection> execute_submit(PushService& pushes, SubmitService& submits,
                                                      Repository& repository,
                                                      const PushRequest& request,
                                                      PushOutcome& outcome, PushReporter& reporter);

}  // namespace weir::server
