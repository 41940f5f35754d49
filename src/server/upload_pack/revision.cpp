#include "server/upload_pack/revision.h"

#include <array>
#include <ranges>

#include "git/commit.h"
#include "git/tree.h"
#include "graph/history_index.h"
#include "replication/model/refs.h"
#include "util/text.h"

namespace weir::server::upload_pack {
namespace {

using storage::Ordinal;

// In the order of Git's precedence.
constexpr std::array<std::string_view, 5> kRefPrefixes = {"", "refs/", "refs/tags/", "refs/heads/",
                                                          "refs/remotes/"};

graph::CommitPosition get_commit_position(const storage::ObjectReader& reader,
                                          graph::HistoryIndex& history, Ordinal object) {
  return history.get_positions(reader, std::array{history.get_tags().peel(reader, object)}).front();
}

// The graph may omit repeated parents, so any but the first is read from the commit.
std::optional<Ordinal> find_parent(const storage::ObjectReader& reader,
                                   const graph::CommitGraph& graph, graph::CommitPosition position,
                                   uint64_t parent_index) {
  const graph::CommitRecord& record = graph.get_record(position);
  if (parent_index == 0 && !record.parents.empty()) {
    return graph.get_record(record.parents.front()).commit;
  }
  const storage::ContentPointer content = reader.read_content(record.commit);
  const auto parents = git::parse_commit(reader.get_algorithm(), *content).parents;
  if (parent_index >= parents.size()) {
    return std::nullopt;
  }
  return reader.get_ordinal(parents[parent_index]);
}

// `steps` is a sequence of `~` and `^`, each with an optional number.
Ordinal follow_parents(const storage::ObjectReader& reader, graph::HistoryIndex& history,
                       Ordinal start, std::string_view steps) {
  const graph::CommitGraph& graph = history.get_graph();
  graph::CommitPosition position = get_commit_position(reader, history, start);
  while (!steps.empty()) {
    const std::string_view step = steps.substr(0, steps.find_first_of("~^", 1));
    steps.remove_prefix(step.size());
    const std::optional<uint64_t> number = step.size() == 1 ? 1 : parse_unsigned(step.substr(1));
    if (!number) {
      throw Error(ErrorCode::invalid_input, "revision suffix {} is not supported",
                  quote_text(step));
    }
    const bool is_first_parent_chain = step.front() == '~';
    const uint64_t parent_index = is_first_parent_chain ? 0 : *number - 1;
    const uint64_t count = is_first_parent_chain ? *number : std::min<uint64_t>(*number, 1);
    for (uint64_t done_count = 0; done_count < count; ++done_count) {
      const std::optional<Ordinal> parent = find_parent(reader, graph, position, parent_index);
      if (!parent) {
        throw Error(ErrorCode::invalid_input, "there is no ancestor {}", quote_text(step));
      }
      position = graph.find_position(*parent).value();
    }
  }
  return graph.get_record(position).commit;
}

Ordinal follow_path(const storage::ObjectReader& reader, graph::HistoryIndex& history,
                    Ordinal start, std::string_view path) {
  Ordinal object = history.get_tags().peel(reader, start);
  if (reader.get_type(object) == git::ObjectType::commit) {
    object = history.get_graph().get_record(get_commit_position(reader, history, object)).tree;
  }
  for (const auto component : std::views::split(path, '/')) {
    std::optional<git::TreeEntry> entry;
    if (reader.get_type(object) == git::ObjectType::tree) {
      entry = git::TreeView(reader.get_algorithm(), *reader.read_content(object))
                  .find(std::string_view(component.begin(), component.end()));
    }
    if (!entry || entry->is_gitlink()) {
      throw Error(ErrorCode::invalid_input, "path {} does not exist", quote_text(path));
    }
    object = reader.get_ordinal(entry->id);
  }
  return object;
}

}  // namespace

std::optional<git::ObjectId> find_named_ref(const RefSnapshot& refs, std::string_view name) {
  const std::string suffix = name == "HEAD" || name == "@"
                                 ? replication::get_head_branch(*refs.state, refs.record)
                                 : std::string(name);
  for (const std::string_view prefix : kRefPrefixes) {
    const std::string full_name = std::string(prefix) + suffix;
    if (const auto ref = replication::find_ref(*refs.state, refs.record.id, full_name)) {
      return ref->value;
    }
  }
  return std::nullopt;
}

Ordinal resolve_name(const Snapshot& snapshot, std::string_view name) {
  if (const std::optional<git::ObjectId> id = git::ObjectId::try_parse_hex(name);
      id && id->get_algorithm() == snapshot.record.hash_algorithm) {
    return snapshot.objects.get_ordinal(*id);
  }
  if (const std::optional<git::ObjectId> value = find_named_ref(snapshot, name)) {
    return snapshot.objects.get_ordinal(*value);
  }
  throw Error(ErrorCode::invalid_input, "{} is not a ref", quote_text(name));
}

Ordinal resolve_revision(const Snapshot& snapshot, graph::HistoryIndex& history,
                         std::string_view expression) {
  const std::string_view revision = expression.substr(0, expression.find(':'));
  const std::string_view name = revision.substr(0, revision.find_first_of("~^"));
  try {
    Ordinal object = resolve_name(snapshot, name);
    if (name.size() < revision.size()) {
      object = follow_parents(snapshot.objects, history, object, revision.substr(name.size()));
    }
    if (revision.size() < expression.size()) {
      object =
          follow_path(snapshot.objects, history, object, expression.substr(revision.size() + 1));
    }
    return object;
  } catch (const Error& error) {
    throw Error(error.get_code(), "cannot resolve {}: {}", quote_text(expression), error.what());
  }
}

}  // namespace weir::server::upload_pack
