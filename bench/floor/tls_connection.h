#pragma once

#include <string>

#include "net/tls_context.h"
#include "util/stream.h"

namespace weir::bench::floor {

// Uses certificate.pem and key.pem of `directory`. Every server and agent has the same pair, and a
// client trusts only that certificate.
net::TlsContext create_tls_context(const Path& directory);

// A blocking TLS connection with buffers large enough for few system calls. A failure throws
// unavailable. The context must outlive the connection.
class TlsConnection final : public Source, public Sink {
 public:
  // Connects to "HOST:PORT", and requests the stream `stream_name`.
  static TlsConnection request_stream(SSL_CTX* context, const std::string& address,
                                      std::string stream_name);

  // Takes a socket that accept_socket() has returned, and stores the requested name.
  static TlsConnection accept_request(SSL_CTX* context, FileDescriptor socket,
                                      std::string& stream_name);

  size_t read(MutableByteView buffer) override;
  void write(ByteView data) override;
  void flush() override;

 private:
  TlsConnection(SSL_CTX* context, FileDescriptor socket);

  FileDescriptor socket_;
  CPointer<SSL, SSL_free> tls_;
};

// Waits for the next connection to the listening socket `listener`.
FileDescriptor accept_socket(int listener);

}  // namespace weir::bench::floor
