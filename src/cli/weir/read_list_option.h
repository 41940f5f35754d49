#pragma once

#include <CLI/App.hpp>

#include "client/commands/read_list.h"

namespace weir::cli {

// Adds --read-list to `command`. `source` receives its value, and must outlive `command`.
inline void add_read_list_option(CLI::App& command, std::optional<std::string>& source) {
  command
      .add_option("--read-list", source,
                  "A mount fetches the paths of FILE, from 'weir read-list', beside the job; "
                  ":PATH names a file of the commit")
      ->type_name("FILE");
}

}  // namespace weir::cli
