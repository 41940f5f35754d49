#pragma once

#include "net/address.h"
#include "net/tls_credentials.h"
#include "replication/model/members.h"
#include "util/clock.h"

namespace weir::replication {

// Used by voters only.
struct EtcdOptions {
  Path program = "etcd";  // A bare name is searched for in PATH.
  // Only this node calls etcd's client port, so it listens on 127.0.0.1.
  uint16_t client_port = 0;
  // The IP address on which etcd listens for other members, on the port of Member::etcd_peer_url.
  std::string peer_listen_host = "127.0.0.1";
  // A follower suspects the leader after one to two times this. It must exceed five round trips.
  Milliseconds election_timeout{500};
  // A voter appends nothing while its member's database is larger. The log is kept far below it.
  uint64_t quota_bytes = 8 * kGibibyte;
};

struct ReplicaOptions {
  Member self;
  // For a new cluster: all founding voters, the same list on every node. For a node that joins
  // later: any voters through which to find the rest. The replicated membership supersedes it.
  std::vector<Member> initial_voters;

  // The replica creates state/, etcd/ and etcd.log here. The caller has locked the directory.
  Path data_directory;
  // Holds the continuity marker (docs/internals/replication.md), so it must be outside
  // `data_directory` and must outlive the process. Empty selects /dev/shm/weir-UID.
  Path runtime_directory;
  // Holds a voter's latest membership (rejoin/membership_file.h), so it must be on another disk
  // than `data_directory`. If it is empty, the voter keeps none.
  Path membership_file;

  EtcdOptions etcd;
  // With a certificate, calls to peers present it, and both etcd ports require mutual TLS. It must
  // be valid as a server and as a client, for this node's host and for 127.0.0.1.
  net::TlsCredentials tls;

  // How long superseded ref values and pins are kept. The same on every voter.
  Milliseconds retention = std::chrono::days(14);
  // Log entries kept for nodes that lag. A node that is further behind installs a snapshot.
  uint64_t retained_entry_count = 5'000;
};

inline Path get_state_directory(const ReplicaOptions& options) {
  return options.data_directory / "state";
}

}  // namespace weir::replication
