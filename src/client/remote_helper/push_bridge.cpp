#include "client/remote_helper/push_bridge.h"

#include "client/push/released_locks.h"
#include "client/remote_helper/messages.h"
#include "client/store/git_command.h"
#include "git/object_walk.h"
#include "util/text.h"

namespace weir::client {
namespace {

// The reasons are those that Git knows, so it prints its usual advice.
std::optional<std::string> find_rejection(const ObjectStore& objects, const RefPush& update) {
  if (update.old_id.is_zero() || update.new_id.is_zero()) {
    return std::nullopt;
  }
  if (update.name.starts_with(kTagPrefix)) {
    return "already exists";
  }
  if (!objects.try_read_header(update.old_id)) {
    return "fetch first";
  }
  const git::PeeledObject old_object = git::peel_tags(objects, update.old_id);
  const git::PeeledObject new_object = git::peel_tags(objects, update.new_id);
  if (old_object.type != git::ObjectType::commit || new_object.type != git::ObjectType::commit) {
    return "needs force";
  }
  if (!git::is_ancestor(objects, old_object.id, new_object.id)) {
    return "non-fast forward";
  }
  return std::nullopt;
}

}  // namespace

bool PushBridge::set_option(std::string_view name, std::string_view value) {
  if (name == "dry-run") {
    is_dry_run_ = value == "true";
  } else if (name == "atomic") {
    options_.is_atomic = value == "true";
  } else if (name == "push-option") {
    options_.server_options.push_back(unquote_c_string(value));
  } else if (name == "cas") {
    leased_refs_.emplace(split_word(unquote_c_string(value), ':').first);
  } else if (name == "object-format") {
    lists_object_format_ = true;
  } else {
    return name == "force-if-includes" || (name == "pushcert" && value != "true");
  }
  return true;
}

std::string PushBridge::list_refs() {
  if (reporter_) {
    reporter_->exit_with_command();
  }
  const wire::RefsRequest request{reporter_ ? reporter_->take_ref_prefixes()
                                            : std::vector<std::string>()};
  run_reported([&] {
    fetcher_.get_remote().verify_entry_history();
    listing_ = fetcher_.list_remote_refs(request);
  });
  std::string reply;
  if (lists_object_format_) {
    reply = fmt::format(":object-format {}\n", git::to_string(listing_.algorithm));
  }
  for (const wire::Ref& ref : listing_.refs) {
    fmt::format_to(std::back_inserter(reply), "{} {}\n", ref.id, ref.name);
  }
  return reply;
}

std::string PushBridge::push(const std::vector<std::string>& refspecs) {
  PushResult result;
  for (const std::string& refspec : refspecs) {
    result.refs.push_back(plan_update(refspec));
  }
  options_.shows_messages = !reporter_;
  if (!is_dry_run_) {
    std::set<std::string> held_paths;
    run_reported([&] {
      held_paths = send_pending_refs(repository_, fetcher_, options_, result).held_paths;
    });
    record_released_locks(repository_.get_directory(), fetcher_, options_, held_paths, result.refs);
  }
  if (reporter_) {
    reporter_->add_report({result, fetcher_.get_remote_statistics()});
  }
  std::string reply;
  for (const RefPush& ref : result.refs) {
    reply += ref.status == PushStatus::rejected ? fmt::format("error {} {}\n", ref.name, ref.reason)
                                                : fmt::format("ok {}\n", ref.name);
  }
  return reply;
}

void PushBridge::run_reported(absl::FunctionRef<void()> step) const {
  try {
    step();
  } catch (const Error& error) {
    if (!reporter_) {
      throw;
    }
    reporter_->add_report({.error = error});
    std::_Exit(EXIT_FAILURE);
  }
}

RefPush PushBridge::plan_update(std::string_view refspec) const {
  const bool is_forced = refspec.starts_with('+');
  refspec.remove_prefix(is_forced ? 1 : 0);
  const size_t colon = refspec.rfind(':');
  if (colon == std::string_view::npos) {
    throw Error(ErrorCode::invalid_input, "refspec {} has no destination", quote_text(refspec));
  }
  RefPush update{.name = std::string(refspec.substr(colon + 1)),
                 .new_id = resolve_source(refspec.substr(0, colon)),
                 .refs_version = listing_.version};
  const wire::Ref* old_ref = listing_.find(update.name);
  update.old_id = old_ref != nullptr ? old_ref->id : git::ObjectId(repository_.get_algorithm());
  if (update.old_id == update.new_id) {
    update.status = PushStatus::up_to_date;
  } else if (!is_forced && !leased_refs_.contains(update.name)) {
    if (std::optional<std::string> reason = find_rejection(repository_.get_objects(), update)) {
      update.reject(std::move(*reason));
    }
  }
  return update;
}

// Git passes a full ref name, or else the expression as the user typed it.
git::ObjectId PushBridge::resolve_source(std::string_view source) const {
  if (source.empty()) {
    return git::ObjectId(repository_.get_algorithm());
  }
  if (source == "HEAD" || source.starts_with("refs/")) {
    if (const std::optional<git::ObjectId> id = repository_.get_refs().resolve(source)) {
      return *id;
    }
  }
  const Bytes output =
      run_git(repository_.get_directory(),
              {{"rev-parse", "--verify", "--end-of-options", std::string(source)}});
  return git::ObjectId::parse_hex(repository_.get_algorithm(), split_word(output, '\n').first);
}

}  // namespace weir::client
