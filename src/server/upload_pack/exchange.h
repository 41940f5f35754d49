#pragma once

#include "git/pkt_line.h"
#include "net/exchange.h"
#include "server/diff/tree_cache.h"
#include "server/edge/edge_cache.h"
#include "server/http/admission.h"
#include "server/repository/repository.h"

namespace weir::server::upload_pack {

inline constexpr std::string_view kAgent = "agent=weir/" WEIR_VERSION;

// Reads the end of the HTTP body. Until then a chunked request counts as an unfinished upload,
// which gets no keepalive and waits behind every other request.
void read_request_end(Source& input);

// The response to one upload-pack request, and the admission slot under which it is produced.
// The response starts with the first write, so until then a failure can still be an HTTP status.
class Exchange {
 public:
  // `edge_cache` is null on a voter.
  Exchange(RepositoryPointer repository, AdmissionController& admission, EdgeCache* edge_cache,
           TreeCache& trees, net::Response& response, std::string_view content_type);

  Repository& get_repository() const { return *repository_; }
  EdgeCache* get_edge_cache() const { return edge_cache_; }
  TreeCache& get_tree_cache() const { return trees_; }

  // Gives up the current slot and waits for one of `cost_class`, unless it has one. Stock Git
  // cannot retry, so the wait has no deadline.
  void admit(CostClass cost_class);

  // Waits for a small slot for a response that can only continue with the line `section` and a pack
  // in a side band. If it has to wait, it sends that line and keepalives, and returns true.
  bool admit_for_pack(std::string_view section);

  // Takes a read barrier, then a small slot. It holds no slot meanwhile, so that a lost quorum does
  // not stop the requests that need none.
  RefSnapshot read_refs();

  Sink& get_output();
  void write_line(std::string_view line) { git::write_packet_line(get_output(), line); }
  // Without a line feed, which libgit2 refuses after the id of a shallow line.
  void write_bare_line(std::string_view line);
  void write_flush_packet() { get_output().write(git::kFlushPacket); }

  // Declares that only the pack follows, in side-band packets of `band_data_size` bytes or, if that
  // is zero, unframed.
  void begin_pack(size_t band_data_size);
  // Inside the side band, sends keepalives until the next write. Call it between packets.
  void allow_keepalives();

  // Tells the client about `error` in the form that Git shows to its user. Returns false if the
  // caller should rethrow instead, for a retryable HTTP status or to cut an unframed pack.
  // A status shows Git's user no cause, so damage gets one only if `can_client_fail_over`.
  bool try_report_error(const Error& error, bool can_client_fail_over);

 private:
  struct Slot {
    Slot(AdmissionController& admission, CostClass admitted_class, const QueuePolicy& policy)
        : cost_class(admitted_class), ticket(admission.admit(admitted_class, policy)) {}

    CostClass cost_class;
    AdmissionController::Ticket ticket;
  };

  const RepositoryPointer repository_;
  AdmissionController& admission_;
  EdgeCache* const edge_cache_;
  TreeCache& trees_;
  net::Response& response_;
  const std::string_view content_type_;
  Sink* output_ = nullptr;  // Null until the response has started.
  std::optional<Slot> slot_;
  std::optional<size_t> band_data_size_;  // Set by begin_pack().
};

}  // namespace weir::server::upload_pack
