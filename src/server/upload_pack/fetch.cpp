#include "server/upload_pack/fetch.h"

#include <algorithm>

#include "graph/delta_bases.h"
#include "replication/model/refs.h"
#include "server/diff/tree_selection.h"
#include "server/repository/catalog_wait.h"
#include "server/upload_pack/revision.h"
#include "storage/pack/pack_assembler.h"
#include "util/outage.h"

namespace weir::server::upload_pack {
namespace {

using storage::Ordinal;

// A pack within this and get_max_small_pack_bytes() is sent in the admission class of small
// requests.
constexpr uint64_t kMaxSmallPackObjectCount = 1024;

std::optional<Snapshot> read_snapshot_for_names(Exchange& exchange, const FetchRequest& request) {
  const bool has_names = !request.deepen_not.empty() ||
                         (request.filter && !request.filter->sparse_expressions.empty());
  if (!has_names) {
    return std::nullopt;
  }
  return exchange.get_repository().catch_up(exchange.read_refs());
}

[[noreturn]] void refuse_want(const storage::ObjectReader& reader, const git::ObjectId& id) {
  if (reader.get_status(id) == storage::ObjectStatus::expired) {
    throw Error(ErrorCode::expired,
                "object {} has expired: no ref reached it during the retention period", id);
  }
  throw Error(ErrorCode::not_found, "not our ref {}", id);
}

CostClass classify_pack(const storage::ObjectReader& reader, const storage::ObjectSet& objects) {
  if (objects.cardinality() > kMaxSmallPackObjectCount) {
    return CostClass::bulk;
  }
  uint64_t byte_count = 0;
  for (const Ordinal object : objects) {
    byte_count += reader.get_size(object);
  }
  return byte_count > get_max_small_pack_bytes() ? CostClass::bulk : CostClass::small;
}

// Returns the annotated tags that peel to an object that `reader` has and `is_selected` accepts.
std::vector<git::ObjectId> list_tags_of_objects(const RefSnapshot& refs,
                                                const storage::ObjectReader& reader,
                                                absl::FunctionRef<bool(Ordinal)> is_selected) {
  std::vector<git::ObjectId> tag_ids;
  replication::visit_refs(*refs.state, refs.record.id, "refs/tags/",
                          [&](std::string_view /*name*/, const replication::RefRecord& ref) {
                            const std::optional<Ordinal> target =
                                ref.peeled_value ? reader.find(*ref.peeled_value) : std::nullopt;
                            if (target && is_selected(*target)) {
                              tag_ids.push_back(ref.value);
                            }
                          });
  return tag_ids;
}

}  // namespace

Fetch::Fetch(Exchange& exchange, const FetchRequest& request)
    : Fetch(exchange, request, read_snapshot_for_names(exchange, request)) {}

Fetch::Fetch(Exchange& exchange, const FetchRequest& request,
             const std::optional<Snapshot>& snapshot)
    : exchange_(exchange),
      request_(request),
      history_(exchange.get_repository().get_history()),
      reader_(snapshot ? snapshot->objects : exchange.get_repository().open_reader(request.wants)),
      selection_{.filter = request.filter.value_or(git::ObjectFilter())},
      depth_limit_{request.depth, request.is_depth_relative, request.deepen_since} {
  for (const std::optional<Ordinal> want : reader_.find_all(request.wants)) {
    if (!want) {
      refuse_want(reader_, request.wants[selection_.wants.size()]);
    }
    selection_.wants.push_back(*want);
  }
  for (const git::ObjectId& id : request.haves) {
    if (const std::optional<Ordinal> ordinal = reader_.find(id)) {
      selection_.haves.push_back(*ordinal);
      common_ids_.push_back(id);
    }
  }
  for (const git::ObjectId& id : request.shallow_commits) {
    if (const std::optional<Ordinal> ordinal = reader_.find(id)) {
      selection_.shallow_commits.push_back(*ordinal);
    }
  }
  for (const std::string& expression : selection_.filter.sparse_expressions) {
    selection_.sparse_blobs.push_back(resolve_revision(*snapshot, history_, expression));
    // A blob that cannot be sent fails here, where Git shows the message best.
    history_.get_sparse_matcher(reader_, selection_.sparse_blobs.back());
  }
  for (const std::string& name : request.deepen_not) {
    const Ordinal commit = history_.get_tags().peel(reader_, resolve_name(*snapshot, name));
    depth_limit_.excluded.push_back(history_.get_positions(reader_, std::array{commit}).front());
  }
  if (request.includes_tags) {
    load_tags_before_response();
  }
}

bool Fetch::is_ready() const {
  if (common_ids_.empty()) {
    return false;
  }
  const graph::CommitGraph& graph = history_.get_graph();
  graph::CommitSet common;
  for (const graph::CommitPosition position :
       graph::peel_to_commits(reader_, history_, selection_.haves)) {
    const auto parents = graph.get_record(position).parents;
    common.insert(position);
    common.insert(parents.begin(), parents.end());
  }
  return graph::do_all_extend(graph, graph::peel_to_commits(reader_, history_, selection_.wants),
                              common);
}

void Fetch::update_shallow_boundary() {
  if (!depth_limit_.is_given()) {
    return;
  }
  const graph::CommitGraph& graph = history_.get_graph();
  const graph::CommitList client_shallow =
      history_.get_positions(reader_, selection_.shallow_commits);
  graph::ShallowUpdate update = graph::compute_shallow_update(
      graph, graph::peel_to_commits(reader_, history_, selection_.wants),
      {client_shallow.begin(), client_shallow.end()}, depth_limit_);
  // Positions differ between nodes, and an edge may continue this response from another voter.
  for (auto* positions : {&update.shallow, &update.unshallow}) {
    std::ranges::sort(*positions, {}, [&](graph::CommitPosition position) {
      return reader_.get_id(graph.get_record(position).commit);
    });
  }
  for (const graph::CommitPosition position : update.shallow) {
    const Ordinal commit = graph.get_record(position).commit;
    exchange_.write_bare_line(fmt::format("shallow {}", reader_.get_id(commit)));
    selection_.shallow_commits.push_back(commit);
  }
  if (update.shallow.size() == 1) {
    boundary_commit_ = graph.get_record(update.shallow.front()).commit;
  }
  // Such a commit stays in `shallow_commits`, because the client's haves still end at it.
  for (const graph::CommitPosition position : update.unshallow) {
    const graph::CommitRecord& record = graph.get_record(position);
    exchange_.write_bare_line(fmt::format("unshallow {}", reader_.get_id(record.commit)));
    selection_.haves.push_back(record.commit);
    // Its ancestors added most of its files, which would otherwise be sent again.
    selection_.haves.push_back(record.tree);
    for (const graph::CommitPosition parent : record.parents) {
      selection_.wants.push_back(graph.get_record(parent).commit);
    }
  }
}

// Even the selection for such a request can cost as much as the whole history. Git's lazy fetch of
// one missing commit is an example.
bool Fetch::is_clone() const {
  return common_ids_.empty() && std::ranges::any_of(selection_.wants, [&](Ordinal want) {
           return reader_.get_type(want) != git::ObjectType::blob;
         });
}

storage::ObjectSet Fetch::select_objects() const {
  const TreeEncoder encoder(exchange_.get_tree_cache(), exchange_.get_repository().get_id(),
                            reader_);
  return select_objects_with_cut(
      encoder, history_, selection_,
      boundary_commit_ ? find_boundary_move(reader_, history_, *boundary_commit_, selection_)
                       : std::nullopt);
}

// An edge can pass a request to a voter only before the response starts, and add_tags() runs later.
// The pack's objects are not known yet, so this waits for any tag that the pack could include.
void Fetch::load_tags_before_response() {
  Repository& repository = exchange_.get_repository();
  if (!CatalogWaitLimit::is_active() ||
      repository.has_catalog(replication::get_repository(*repository.get_replica().get_state(),
                                                         repository.get_id()))) {
    return;
  }
  const RefSnapshot& refs = tag_refs_.emplace(exchange_.read_refs());
  const std::vector<git::ObjectId> tag_ids =
      list_tags_of_objects(refs, reader_, [](Ordinal /*target*/) { return true; });
  if (std::ranges::any_of(tag_ids, [&](const git::ObjectId& id) { return !reader_.find(id); })) {
    repository.catch_up(refs);
  }
}

// A single-branch clone does not ask again for a listed tag that its pack lacks. So the refs are
// current, and the fetch waits for a tag that this node has yet to load.
void Fetch::add_tags(storage::ObjectSet& objects) {
  Repository& repository = exchange_.get_repository();
  const RefSnapshot refs =
      tag_refs_ ? *std::exchange(tag_refs_, std::nullopt) : repository.read_refs();
  graph::TagIndex& tags = history_.get_tags();
  if (repository.has_catalog(refs.record)) {
    tags.update(reader_);
    if (!tags.is_any_tagged(objects)) {
      return;
    }
  }
  const std::vector<git::ObjectId> tag_ids =
      list_tags_of_objects(refs, reader_, [&](Ordinal target) { return objects.contains(target); });
  std::vector<Ordinal> included_tags;
  for (const git::ObjectId& id : tag_ids) {
    if (!reader_.find(id)) {
      repository.catch_up(refs);  // `reader_` sees the segments that this adds.
    }
    // Only a tag that has been deleted and has expired meanwhile is still absent.
    if (const std::optional<Ordinal> tag = reader_.find(id)) {
      tags.peel(reader_, *tag, &included_tags);
    }
  }
  objects.addMany(included_tags.size(), included_tags.data());
}

void Fetch::write_pack(const storage::ObjectSet& objects, Sink& output) const {
  storage::PackOptions options{.allow_offset_deltas = request_.allows_offset_deltas};
  if (request_.allows_thin_pack) {
    options.thin_bases = graph::find_delta_bases(reader_, history_, selection_, objects);
  }
  if (EdgeCache* edge_cache = exchange_.get_edge_cache()) {
    std::vector<storage::EntryLocation> entries;
    const auto add_entry = [&](Ordinal object) {
      if (const storage::EntryLocation entry = reader_.locate(object);
          !entry.segment->is_local(entry.index)) {
        entries.push_back(entry);
      }
    };
    std::for_each(objects.begin(), objects.end(), add_entry);
    edge_cache->prefetch_entries(exchange_.get_repository().get_id(), entries);
    entries.clear();
    for (const auto& [object, base] : options.thin_bases) {
      add_entry(base);
    }
    // The prefetch above covers only a part of a large pack, and may be evicted before its use.
    options.prefetch_entries = [this, edge_cache](std::span<const storage::EntryLocation> next) {
      skip_if_unreadable(
          [&] { edge_cache->prefetch_entries(exchange_.get_repository().get_id(), next); });
    };
    // An object whose base is unreadable is sent whole.
    options.prefetch_entries(entries);
  }
  OutageWait& outage_wait = AdmissionController::RequestScope::get_outage_wait();
  uint64_t written_bytes = 0;
  CallbackSink observed_output([&](ByteView data) {
    written_bytes += data.size();
    if (written_bytes > git::kPackHeaderSize) {
      outage_wait.start_payload();
    }
    output.write(data);
  });
  storage::PackAssembler(reader_, objects, std::move(options)).write_pack(observed_output);
}

void Fetch::send_pack(size_t band_data_size) {
  exchange_.begin_pack(band_data_size);
  if (is_clone()) {
    exchange_.admit(CostClass::bulk);
  }
  storage::ObjectSet objects = select_objects();
  if (request_.includes_tags) {
    add_tags(objects);
  }
  if (classify_pack(reader_, objects) == CostClass::bulk) {
    exchange_.admit(CostClass::bulk);
  }

  if (band_data_size == 0) {
    write_pack(objects, exchange_.get_output());
    return;
  }
  git::SidebandSink band(exchange_.get_output(), git::Band::data, band_data_size);
  CallbackSink output([&](ByteView data) {
    band.write(data);
    exchange_.allow_keepalives();
  });
  write_pack(objects, output);
  band.flush();
  exchange_.write_flush_packet();
}

}  // namespace weir::server::upload_pack
