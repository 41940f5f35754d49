// An empty argument is usually an unset shell variable. CLI11 would take it for an absent option or
// for zero, so `--change "$id"` would act on the newest change.

#pragma once

#include <CLI/App.hpp>
#include <string>

namespace weir::cli {

// Makes an empty value a parse error in `command` and its subcommands, except the hidden ones,
// which other programs call. Call it after the last option is added.
inline void refuse_empty_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() > 0) {
      option->check(
          [](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    if (!subcommand->get_group().empty()) {
      refuse_empty_values(*subcommand);
    }
  }
}

}  // namespace weir::cli
