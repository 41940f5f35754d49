#pragma once

#include "graph/object_selection.h"
#include "graph/query/shallow.h"
#include "server/upload_pack/exchange.h"
#include "server/upload_pack/fetch_request.h"

namespace weir::server::upload_pack {

// One fetch request, resolved against the repository. It does what both protocol versions share.
// It pins the objects, so garbage collection cannot cut the response.
class Fetch {
 public:
  // Both arguments must outlive it. Throws expired or not_found for a want, and invalid_input for a
  // name that does not resolve. It needs a quorum only for a miss, a name or tags.
  Fetch(Exchange& exchange, const FetchRequest& request);

  // The haves that the repository has too, in the order of the request.
  const std::vector<git::ObjectId>& get_common_ids() const { return common_ids_; }

  // Whether each wanted commit builds on a common one, so that more haves would save little.
  bool is_ready() const;

  // Moves the shallow boundary as the request asks, and writes the shallow and unshallow lines.
  void update_shallow_boundary();

  // Waits for admission, then selects the objects and sends them. See Exchange::begin_pack().
  void send_pack(size_t band_data_size);

 private:
  Fetch(Exchange& exchange, const FetchRequest& request, const std::optional<Snapshot>& snapshot);

  bool is_clone() const;
  storage::ObjectSet select_objects() const;
  void load_tags_before_response();
  void add_tags(storage::ObjectSet& objects);
  void write_pack(const storage::ObjectSet& objects, Sink& output) const;

  Exchange& exchange_;
  const FetchRequest& request_;
  graph::HistoryIndex& history_;
  const storage::ObjectReader reader_;
  graph::SelectionRequest selection_;
  graph::DepthLimit depth_limit_;
  // Set if the pack has exactly one commit that becomes shallow.
  std::optional<storage::Ordinal> boundary_commit_;
  std::vector<git::ObjectId> common_ids_;
  std::optional<RefSnapshot> tag_refs_;  // For add_tags(), if they were read before the response.
};

}  // namespace weir::server::upload_pack
