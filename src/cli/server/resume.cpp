#include "cli/server/resume.h"

#include "replication/peer/voter_client.h"
#include "server/node/config.h"
#include "util/retry.h"

namespace weir::cli {
namespace {

// The command may follow the start of the node at once.
constexpr std::chrono::seconds kStartTimeout{15};
constexpr std::chrono::seconds kCallTimeout{60};
constexpr Milliseconds kRetryInterval{200};

}  // namespace

void resume_voter(const Path& config_path) {
  const replication::ReplicaOptions options = server::load_node_config(config_path).replica;
  const replication::Member& self = options.self;
  if (self.role != replication::Role::voter) {
    throw Error(ErrorCode::invalid_input, "node {} is an edge; only a voter resumes", self.name);
  }
  const replication::AppliedState empty_state({}, 0);
  replication::VoterClient client(options, empty_state);
  const auto is_transient = [](const Error& error) {
    return error.get_code() == ErrorCode::unavailable;
  };
  try {
    fmt::print("{}\n", retry_on_error({.timeout = kStartTimeout, .first_delay = kRetryInterval},
                                      is_transient, [&] {
                                        return client.call(self,
                                                           replication::ResumeVoterCall{self.name},
                                                           get_deadline_after(kCallTimeout), {});
                                      }));
  } catch (const Error& error) {
    if (!is_transient(error)) {
      throw;
    }
    throw Error(ErrorCode::unavailable, "voter {} must be running, and has not resumed: {}",
                self.name, error.what());
  }
}

}  // namespace weir::cli
