// The private certificate authority of a cluster. Keys are ECDSA P-256, and files are PEM.

#pragma once

#include <memory>
#include <vector>

#include "net/tls_credentials.h"

namespace weir::net {

struct SelfSignedIdentity {
  TlsCredentials files;
  Bytes key_digest;  // As ClientRequest::server_key_digest.
};

// Writes a new key and its certificate into `directory`, without syncing them.
SelfSignedIdentity create_self_signed_identity(const Path& directory);

// The organizational unit of an edge's certificate is this, and then the edge's name. A unit has at
// most 64 characters, and a name 63.
inline constexpr std::string_view kEdgeUnitPrefix = "@";

class CertificateAuthority {
 public:
  // Reads ca.pem and ca-key.pem in `directory`, after creating both if both are absent. Throws
  // invalid_input if only one exists, or if they do not match.
  explicit CertificateAuthority(const Path& directory);
  ~CertificateAuthority();

  // Returns the paths of node.pem, node-key.pem and ca.pem in `directory`.
  static TlsCredentials get_node_files(const Path& directory);

  // Writes the files of get_node_files(`directory`). The certificate is valid
  // as a server and as a client, for `hosts` (DNS names or IP addresses) and for loopback.
  TlsCredentials issue_node_certificate(const std::vector<std::string>& hosts,
                                        const Path& directory) const;

  // The same for an edge. Its certificate is valid only as a server, so etcd refuses it.
  TlsCredentials issue_edge_certificate(const std::string& name,
                                        const std::vector<std::string>& hosts,
                                        const Path& directory) const;

 private:
  TlsCredentials issue_certificate(const std::string& unit, const std::string& purposes,
                                   const std::vector<std::string>& hosts,
                                   const Path& directory) const;

  friend SelfSignedIdentity create_self_signed_identity(const Path& directory);

  struct Identity;
  std::unique_ptr<Identity> identity_;
};

}  // namespace weir::net
