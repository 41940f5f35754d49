#include "cli/weir/admin/object_store.h"

#include "cli/weir/admin/subcommands.h"
#include "util/text.h"

namespace weir::cli {
namespace {

struct ObjectStoreOptions {
  bool is_redundant = false;
};

void configure_tier(AdminClient& client, Console& console, bool is_enabled, bool is_redundant) {
  const nlohmann::json tier = client.call(
      "PUT", "object-store", {{"is_enabled", is_enabled}, {"is_redundant", is_redundant}});
  console.print_result(tier, "Object store: " + format_object_store(tier));
}

void enable_tier(AdminClient& client, Console& console, const ObjectStoreOptions& options) {
  configure_tier(client, console, true, options.is_redundant);
}

void disable_tier(AdminClient& client, Console& console, const ObjectStoreOptions& /*options*/) {
  configure_tier(client, console, false, false);
}

void adopt_objects(AdminClient& client, Console& console, const ObjectStoreOptions& /*options*/) {
  const nlohmann::json tier =
      client.call("POST", "object-store/adoption", nlohmann::json::object());
  console.print_result(tier, "Object store: " + format_object_store(tier));
}

// Empty unless deletion has stopped.
std::string_view describe_stopped_deletion(const nlohmann::json& tier) {
  if (tier.value("has_second_writer", false)) {
    return "; DELETION STOPPED: another cluster uses these objects. Stop it, then run "
           "'weir admin object-store adopt'";
  }
  if (tier.value("has_inherited_objects", false)) {
    return "; objects from before the recovery are kept until 'weir admin object-store adopt'";
  }
  return "";
}

}  // namespace

std::string format_object_store(const nlohmann::json& tier) {
  const uint64_t segment_count = tier.value("segment_count", uint64_t{0});
  std::string content = fmt::format(
      "{} in {} segments", format_byte_count(tier.value("size_bytes", uint64_t{0})), segment_count);
  if (const uint64_t pending_bytes = tier.value("pending_bytes", uint64_t{0})) {
    content += fmt::format(", {} to upload", format_byte_count(pending_bytes));
  }
  if (const uint64_t damaged_count = tier.value("damaged_segment_count", uint64_t{0})) {
    content += fmt::format(", {} DAMAGED", damaged_count);
  }
  content += describe_stopped_deletion(tier);
  if (tier.value("is_enabled", false)) {
    return fmt::format("on, {}; {}",
                       tier.at("is_redundant") ? "redundant" : "voters keep their copies", content);
  }
  if (segment_count > 0) {
    return fmt::format("turning off; still needed for {}", content);
  }
  return tier.value("has_scheduled_deletions", false)
             ? fmt::format("off; its objects are being deleted{}", describe_stopped_deletion(tier))
             : "off";
}

void add_object_store_subcommand(CLI::App& admin, const AdminClientPointer& client,
                                 Console& console) {
  CLI::App* command =
      admin.add_subcommand("object-store", "Turn the object-store tier on or off, online");
  command->require_subcommand(1);
  command->footer(
      "Each voter needs an [object_store] table in its configuration first.\n"
      "'weir admin status' shows the progress.");
  const auto options = std::make_shared<ObjectStoreOptions>();
  const auto add_action = make_action_adder(*command, client, console, options);
  add_action("enable", "Upload large blob segments to the store", enable_tier)
      ->add_flag("--redundant", options->is_redundant,
                 "Declare that the store does not lose data, so voters may evict their copies");
  add_action("disable", "Copy every segment back to the voters, then delete it from the store",
             disable_tier);
  add_action("adopt", "Declare that no other cluster uses the objects, so that deletion resumes",
             adopt_objects);
}

}  // namespace weir::cli
