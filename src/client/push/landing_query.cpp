#include "client/push/landing_query.h"

#include "util/schema.h"
#include "wire/submit.h"
#include "wire/submit.pb.h"

namespace weir::client {

git::ObjectId query_landed_id(Remote& remote, const std::string& branch,
                              const git::ObjectId& submitted_id) {
  proto::LandingQuery query;
  query.set_branch(branch);
  query.set_submitted_id(Bytes(submitted_id.get_bytes()));
  const Bytes body = query.SerializeAsString();
  Bytes buffer;
  proto::Landing landing;
  remote.download({.endpoint = std::string(wire::kLandingEndpoint), .body = body}, buffer,
                  [&](ByteView bytes) {
                    landing = parse_message<proto::Landing>(bytes, ErrorCode::corruption);
                  });
  return landing.landed_id().empty() ? submitted_id
                                     : git::ObjectId::from_bytes(landing.landed_id());
}

void exclude_landed_commits(Remote& remote, const std::string& branch,
                            UnsubmittedCommits& commits) {
  for (auto id = commits.ids.rbegin(); id != commits.ids.rend(); ++id) {
    if (query_landed_id(remote, branch, *id) != *id) {
      commits.base = *id;
      commits.ids.erase(commits.ids.begin(), id.base());
      return;
    }
  }
}

}  // namespace weir::client
